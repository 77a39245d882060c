package cli

import (
	"context"
	"math"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
)

func recoverRunCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --lost N,...",
		Short: "Recover the ranges that need the lost nodes, while all others serve",
		Long: `List the ranges that cannot serve without the lost nodes, and what each will go on from.
With --yes and --keep-partial, give those nodes up for good, and bring the ranges back. All other ranges
serve meanwhile. Transactions from the last moments before the loss may then show in part.

All other nodes must be running, and be more than half of the members. It takes 20 s or more, since lost nodes
that are only cut off must first stop serving. If it fails or is interrupted, repeat it.
A repeat after its end changes nothing, and prints what was given up.`,
		Example: "  waybill recover run --lost 7,12\n  waybill recover run --lost 7,12 --yes --keep-partial",
		Args:    cobra.NoArgs,
	}
	flags := addRecoverFlags(cmd)
	yes := cmd.Flags().Bool("yes", false, "recover, and do not only preview")
	cobra.CheckErr(cmd.MarkFlagRequired("lost"))
	run := a.job(func(ctx context.Context, db *waybill.DB, _ []string) error {
		var lost []int
		for _, node := range flags.lost {
			lost = append(lost, int(min(node, math.MaxInt32)))
		}
		oddRows, _ := flags.oddRows() // It has been checked.
		recovery, err := db.Recover(ctx, lost, waybill.RecoverOptions{KeepPartial: *yes, AllowRepeats: flags.repeats, OddRows: oddRows})
		if err != nil {
			return err
		}
		defer a.explainRecovery(recovery)
		return a.printRecovery(recovery)
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := flags.oddRows(); err != nil {
			return err
		} else if *yes && !flags.partial {
			return usagef("--yes needs --keep-partial, which keeps all writes that have survived, though transactions may show in part. " +
				"To revert all keys instead, see 'waybill recover apply --help'")
		}
		return run(cmd, args)
	}
	return cmd
}

func (a *app) explainRecovery(r *waybill.Recovery) {
	if r.Whole != 0 && r.DoubtUntil != 0 {
		a.logf("no transaction after %s is in doubt", showTime(waybill.Timestamp(r.DoubtUntil)))
	}
	switch {
	case len(r.Ranges) == 0 && r.Done:
		a.logf("these nodes are given up, and no range has needed a recovery after all")
	case len(r.Ranges) == 0:
		a.logf("no range needs a recovery without these nodes, so nothing was changed: replace them, or see 'waybill node decommission --help'")
	case r.Done:
		a.logf("these ranges are recovered: start the lost nodes with empty stores, or decommission them")
	default:
		a.logf("nothing was changed: add --yes and --keep-partial")
	}
}
