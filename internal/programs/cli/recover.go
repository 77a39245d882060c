package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
)

func recoverCommands(a *app) []*cobra.Command {
	group := &cobra.Command{
		Use:   "recover",
		Short: "Go on from the surviving replicas, after most were lost for good",
		Long: `Go on from the surviving replicas of ranges that have lost their majority for good.

This is a last resort: a write that only the lost nodes had is gone, even if it was acknowledged.
If a lost node's disk can be started again, do that instead. Otherwise use 'run', during which all other
ranges serve. If half of the nodes are lost, or to revert all keys to a time at which every transaction
is whole, stop every surviving node, 'survey' each, 'apply' all the surveys to each, and start them again.`,
	}
	group.AddCommand(recoverRunCommand(a), surveyCommand(a), recoverApplyCommand(a))
	return []*cobra.Command{group}
}

// recoverFlags are those of both ways to recover.
type recoverFlags struct {
	lost             []uint
	partial, repeats bool
	odd              string
}

func addRecoverFlags(cmd *cobra.Command) *recoverFlags {
	f := &recoverFlags{}
	cmd.Flags().UintSliceVar(&f.lost, "lost", nil, "the numbers `N,...` of the nodes whose data is gone for good")
	cmd.Flags().BoolVar(&f.partial, "keep-partial", false, "keep every write that has survived, though transactions may show in part")
	cmd.Flags().BoolVar(&f.repeats, "allow-repeats", false, "go on though repeats under callers' own IDs could apply twice")
	cmd.Flags().StringVar(&f.odd, "odd-rows", "", "`drop` or keep the rows of a survivor that a comparison has found to differ from a majority's")
	return f
}

func (f *recoverFlags) oddRows() (waybill.OddRows, error) {
	choice, known := map[string]waybill.OddRows{"": waybill.RefuseOddRows, "drop": waybill.DropOddRows, "keep": waybill.KeepOddRows}[f.odd]
	if !known {
		return choice, usagef("--odd-rows takes drop or keep, not %q", f.odd)
	}
	return choice, nil
}

func surveyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "survey --store D",
		Short:   "Describe a stopped node's replicas, as JSON for 'recover apply'",
		Example: "  waybill recover survey --store ./n1 > n1.survey",
		Args:    cobra.NoArgs,
	}
	store := cmd.Flags().String("store", "", "the node's directory `D`")
	cobra.CheckErr(cmd.MarkFlagRequired("store"))
	cmd.RunE = func(*cobra.Command, []string) error {
		survey, err := server.Survey(vfs.Default, *store)
		if err != nil {
			return err
		}
		return apijson.Write(a.stdout, survey)
	}
	return cmd
}

func recoverApplyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply SURVEY... --store D --lost N,...",
		Short: "Make a stopped node's store serve without the lost nodes",
		Long: `List the ranges that cannot serve without the lost nodes, and what each will go on from.
With --yes, leave that plan in this store. Give every surviving node the same surveys, and start them all.
They compare their plans, and change their data only if all have the same one. Until then another can replace it.
It refuses while any node, lost or not, answers at its address with a store.

The loss can leave transactions in part, and revive some that were reported as aborted. So --yes needs
a choice, the same on every node. With --whole, the nodes revert all keys to a time before that, and only
then serve: all later writes are given up. With --keep-partial, they serve all that has survived.

If most members survive, they wait at their start until lost nodes that are only cut off have stopped serving.
Otherwise --yes needs --lost-are-off, and the survivors become a new cluster, with a new ID.`,
		Example: "  waybill recover apply *.survey --store ./n1 --lost 2,3 --lost-are-off --yes --whole",
		Args:    cobra.MinimumNArgs(1),
	}
	store := cmd.Flags().String("store", "", "the node's directory `D`")
	flags := addRecoverFlags(cmd)
	lostAt := cmd.Flags().StringToString("lost-at", nil, "where lost nodes last listened, as `N=HOST:PORT,...`, if no survivor knows")
	yes := cmd.Flags().Bool("yes", false, "leave the plan in the store, and do not only preview")
	whole := cmd.Flags().Bool("whole", false, "revert to a time at which every transaction is whole, before anything is served")
	lostOff := cmd.Flags().Bool("lost-are-off", false, "give your word that the lost nodes are off, which is needed unless most members survive")
	cmd.MarkFlagsMutuallyExclusive("whole", "keep-partial")
	cobra.CheckErr(cmd.MarkFlagRequired("store"))
	cmd.RunE = a.local(func(ctx context.Context, files []string) error {
		if *yes && !*whole && !flags.partial {
			return usagef("--yes needs a choice: --whole gives up all writes after a time at which every transaction is whole, " +
				"and --keep-partial keeps all that have survived, though transactions may show in part")
		}
		oddRows, err := flags.oddRows()
		if err != nil {
			return err
		}
		plan, err := readPlan(files, flags.lost, *lostAt)
		if err == nil {
			err = plan.ChooseOddRows(oddRows)
		}
		if err == nil && (*whole || flags.partial) && !flags.repeats {
			err = plan.CheckOlderCommits()
		}
		if err == nil && *whole {
			err = plan.ChooseWhole()
		} else if err == nil && flags.partial {
			err = plan.ChoosePartial(flags.repeats)
		}
		if err != nil {
			return err
		}
		if *lostOff {
			plan.TakeLostForOff()
		}
		unproven := plan.CheckLostNodesStop()
		if a.certsDir != "" {
			certs, err := auth.Load(a.certsDir, auth.NodeName)
			if err != nil {
				return err
			}
			plan.RPC.TLS = certs.Client()
		}
		if *yes && unproven == nil {
			err = server.Apply(ctx, plan, vfs.Default, *store)
		} else if err = plan.CheckStopped(ctx); *yes {
			err = cmp.Or(err, unproven)
		}
		if err != nil {
			return err
		}
		done := fmt.Sprintf("this store is done, with plan %016x; start the nodes once all survivors have that plan, or an only survivor without --join", plan.ID())
		defer a.logf("%s", either(*yes, done, "nothing was changed: add --yes, and --whole or --keep-partial"))
		if id := plan.NewCluster(); id != 0 && *yes {
			defer a.logf("the survivors become cluster %s: give that to --cluster, start the clients again, and back up to a new URL", clusterid.Name(id))
		} else if unproven != nil {
			defer a.logf("%s", api.AsError(unproven).Message)
		}
		if plan.Upgrades() {
			defer a.logf("this also ends the upgrade: start every node with this program, since an older one is refused")
		}
		return a.printRecovery(plan.Report())
	})
	return cmd
}

func readPlan(files []string, lost []uint, lostAt map[string]string) (*rescue.Plan, error) {
	surveys := make([]*rescue.Survey, len(files))
	for i, file := range files {
		surveys[i] = &rescue.Survey{}
		text, err := os.ReadFile(file)
		if err == nil {
			err = json.Unmarshal(text, surveys[i])
		}
		if err != nil {
			return nil, api.Errorf(api.Code_INVALID, "%s is not the output of 'waybill recover survey': %v", file, err)
		}
	}
	nodes := make([]uint32, len(lost))
	for i, n := range lost {
		nodes[i] = uint32(min(n, math.MaxUint32))
	}
	plan, err := rescue.NewPlan(surveys, nodes)
	if err != nil {
		return nil, err
	}
	plan.LostAt = map[uint32]string{}
	for number, address := range lostAt {
		node, _ := strconv.ParseUint(number, 10, 32) // No node has the number zero.
		if !isHostPort(address) || !slices.Contains(nodes, uint32(node)) {
			return nil, usagef("--lost-at takes N=HOST:PORT for a node in --lost, not %s=%s", number, address)
		}
		plan.LostAt[uint32(node)] = address
	}
	return plan, nil
}

func (a *app) printRecovery(recovery *waybill.Recovery) error {
	t := a.table("RANGE", "FROM", "TO", "NODE", "KEEPS")
	for _, r := range recovery.Ranges {
		object, from, to := apijson.Object{}.With("id", r.Id), "(system)", ""
		if !r.System {
			object, from, to = append(object, apijson.Span(r.From, r.To)...), strconv.Quote(string(r.From)), strconv.Quote(string(r.To))
		}
		object = object.With("node", r.Node).With("empty", r.Empty)
		keeps := either(recovery.Standby, "nothing: the standby loads these keys again", "nothing: restore these keys from a backup")
		if !r.Empty {
			imports := []waybill.JobID{}
			for _, id := range r.UndecidedImports {
				imports = append(imports, waybill.JobID(id))
			}
			object = object.Time("last_write", r.LastWrite).With("undecided_imports", imports)
			keeps = "writes up to " + showTime(waybill.Timestamp(r.LastWrite)) + either(len(imports) > 0, fmt.Sprint(", and the undecided imports ", imports), "")
		}
		if err := t.row(object, r.Id, from, to, r.Node, keeps); err != nil {
			return err
		}
	}
	if err := t.flush(); err != nil {
		return err
	}
	for _, key := range recovery.DoubtedKeys {
		a.logf("the key %q, of another range, may lose its last write: one of these ranges decided that", key)
	}
	if len(recovery.DoubtedImports) > 0 {
		a.logf("the imports %v may show in part: once these ranges serve, check with 'waybill job show' that each has succeeded", recovery.DoubtedImports)
	}
	for _, line := range recovery.Advice {
		a.logf("%s", line)
	}
	return nil
}
