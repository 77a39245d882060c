package cli

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

func workloadCommands(a *app) []*cobra.Command {
	group := &cobra.Command{Use: "workload", Short: "Load a cluster, measure it and check its answers"}
	group.AddCommand(ledgerCommand(a), checkRestoreCommand(a), workloadClientCommand(a))
	return []*cobra.Command{demoCommand(a), group}
}

func demoCommand(a *app) *cobra.Command {
	config := workload.Demo()
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run the ledger workload at laptop size, with faults and restores, in about a minute",
		Long: `Run the ledger workload at laptop size, in about a minute.

It starts three nodes and a blob server in a temporary directory, and checks every answer while
leases move, imports abort and commit, backups run, and nodes are killed and cut off. It then restores
several moments, compares every row with the clients' record, and cleans up.`,
		Example: "  waybill demo",
		Args:    cobra.NoArgs,
		RunE: a.local(func(ctx context.Context, _ []string) error {
			return runWorkload(ctx, a, dev.Config{Nodes: 3}, config)
		}),
	}
	addSeedFlag(cmd, &config.Seed)
	return cmd
}

func ledgerCommand(a *app) *cobra.Command {
	var config workload.Config
	var nodes dev.Config
	var mix, rate, client string
	cmd := &cobra.Command{
		Use:   "ledger",
		Short: "Run shipment traffic with lease moves, imports and backups, then check restores",
		Long: `Run shipment traffic against a cluster, and check every answer against the clients' record.

Unless --quiet, leases move, one import aborts and one commits, old events are purged and backups are
taken, and several moments are then restored and compared row by row. With --nodes the workload starts
its own cluster, and also kills one node and cuts one off.

It writes only under ledger-XXXXX/ and restored-N/ledger-XXXXX/, and leaves those rows behind. A run
with a wrong answer reports no speed and exits 1.

To spread the run over several machines, give the same command on each, with --meet and its own --client.`,
		Example: `  waybill workload ledger --endpoints 127.0.0.1:7400 --duration 30s
  waybill workload ledger --nodes 3 --shipments 1000000 --mix simple --quiet --rate max
  waybill workload ledger --endpoints n1:7400 --quiet --rate 400000 --client 0/4 --meet c0:7500 --insecure`,
		Args: cobra.NoArgs,
	}
	cmd.RunE = a.local(func(ctx context.Context, _ []string) (err error) {
		if config.Mix, err = parseMix(mix); err != nil {
			return err
		}
		if config.Rate, config.Then, err = parseRates(rate); err != nil {
			return err
		}
		if err := parseClient(client, &config.Team); err != nil {
			return err
		}
		if config.Quiet && !cmd.Flags().Changed("lease-moves") {
			config.LeaseMoves = 0
		}
		if !cmd.Flags().Changed("ranges") {
			config.Ranges = workload.DefaultRanges(config.Shipments)
		}
		if err := checkColdFlags(nodes); err != nil {
			return err
		}
		switch {
		case nodes.Nodes == 0 && nodes != dev.Config{}:
			return usagef("--dir, --node-cpus and --node-cache need --nodes")
		case nodes.Nodes == 0 && config.Processes > 1:
			return usagef("--processes needs --nodes; with --endpoints, start each process yourself with --client")
		case nodes.Nodes != 0 && cmd.Flags().Changed("endpoints"):
			return usagef("--nodes starts a new cluster, so it cannot go with --endpoints")
		case nodes.Nodes != 0 && (client != "" || config.Record != ""):
			return usagef("--nodes starts a cluster for one client and one run, so it cannot go with --client or --record")
		}
		return runWorkload(ctx, a, nodes, config)
	})
	flags := cmd.Flags()
	flags.StringVar(&mix, "mix", ledger.Mixes()[0].Name, "the requests to send: `ledger|simple`")
	flags.IntVar(&config.Shipments, "shipments", 100_000, "how many shipments to load")
	flags.IntVar(&config.Ranges, "ranges", 0, "how many ranges to split them into (default one for 1000 shipments, from 24 to 240)")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "how long to send traffic; longer if the imports, backups and faults need it")
	flags.StringVar(&rate, "rate", "2000", "requests a second as `R|max`, where max finds the highest within the latency limits; with --quiet also a list")
	flags.IntVar(&config.Handles, "handles", 16, "how many client handles to send through; each request takes any one")
	flags.IntVar(&config.Processes, "processes", 1, "with --nodes, deal the handles out to this many client processes")
	flags.BoolVar(&config.Quiet, "quiet", false, "send only traffic: no imports, purge, backups, faults or restores, and lease moves only if asked for")
	flags.StringSliceVar(&config.Skip, "skip", nil, "leave out some `steps` of abort, purge, commit and restores")
	flags.IntVar(&config.Backups, "backups", workload.DefaultBackups, "how many backups to spread over the duration")
	flags.IntVar(&config.Purgers, "purgers", 1, "how many of the purge's transactions each client has under way")
	flags.BoolVar(&config.LoadByImport, "load-by-import", false, "load the shipments by imports instead of transactions")
	flags.StringVar(&config.Record, "record", "", "save this client's record in this `file`, and go on from it if it exists")
	addTeamFlags(cmd, &client, &config.Team)
	flags.Float64Var(&config.LeaseMoves, "lease-moves", 500, "lease moves a second")
	flags.Float64Var(&config.Probes, "probes", 0, "writes a second to random ranges, apart from the traffic, that measure how long ranges are away")
	flags.DurationVar(&config.Reopen, "reopen-at", 0, "replace all client handles with new ones at this `time` into the traffic, as a restart of all clients would")
	flags.StringVar(&config.BackupURL, "backup-url", "", "the `URL` to keep the run's backups under (default a temporary blob server)")
	flags.IntVar(&nodes.Nodes, "nodes", 0, "start this many nodes instead of using --endpoints")
	flags.StringVar(&nodes.Dir, "dir", "", "keep the stores and logs of --nodes in this `directory` (default a temporary one)")
	addNodeTuningFlags(cmd, &nodes)
	addColdFlags(cmd, &nodes)
	addSeedFlag(cmd, &config.Seed)
	return cmd
}

func workloadClientCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     workload.ClientCommand + " ORDERS",
		Short:   "Be one of the processes that 'workload ledger --processes' starts",
		Hidden:  true,
		Example: "  waybill workload client ORDERS",
		Args:    cobra.ExactArgs(1),
		RunE:    a.local(func(ctx context.Context, args []string) error { return workload.RunClient(ctx, args[0], a.logf) }),
	}
}

func checkRestoreCommand(a *app) *cobra.Command {
	var config workload.Config
	var client string
	var check workload.RestoreCheck
	cmd := &cobra.Command{
		Use:   "restore --record FILE",
		Short: "Restore a moment of an earlier run into any cluster, and compare every row with its record",
		Long: `Restore a moment of an earlier 'workload ledger --record' under restored-N/, and compare every row with
the record. The cluster that made the backups may be gone. A run of several clients takes as many here.`,
		Example: "  waybill workload restore --endpoints new1:7400 --record ledger.record --moment 1",
		Args:    cobra.NoArgs,
		RunE: a.local(func(ctx context.Context, _ []string) error {
			if err := parseClient(client, &config.Team); err != nil {
				return err
			}
			db, err := a.open(ctx)
			if err != nil {
				return err
			}
			defer db.Close()
			config.Logf = a.logf
			report, err := workload.CheckRestore(ctx, db, config, check)
			return printReport(ctx, a, report, err)
		}),
	}
	cmd.Flags().StringVar(&config.Record, "record", "", "the `file` with this client's record")
	cmd.Flags().IntVar(&check.Moment, "moment", 0, "which of the run's moments, where 1 is inside the aborted import (default the end)")
	cmd.Flags().BoolVar(&check.ImportsOnly, "imports-only", false, "restore and compare only the shipments that the imports land among")
	cmd.Flags().BoolVar(&check.CompareOnly, "compare-only", false, "compare the rows that an earlier call restored")
	cobra.CheckErr(cmd.MarkFlagRequired("record"))
	addTeamFlags(cmd, &client, &config.Team)
	return cmd
}

func addTeamFlags(cmd *cobra.Command, client *string, config *team.Config) {
	cmd.Flags().StringVar(client, "client", "", "be client `I/N` of a run spread over N processes, counting from 0")
	cmd.Flags().StringVar(&config.Address, "meet", "", "the `HOST:PORT` at which client 0 listens for the others")
	cmd.Flags().BoolVar(&config.Insecure, "insecure", false, "let --meet be beyond loopback, with no TLS and no authentication")
}

func parseClient(text string, config *team.Config) error {
	if text == "" && config.Address == "" {
		return nil
	}
	index, size, _ := strings.Cut(text, "/")
	var indexErr, sizeErr error
	config.Index, indexErr = strconv.Atoi(index)
	config.Size, sizeErr = strconv.Atoi(size)
	if indexErr != nil || sizeErr != nil || config.Index < 0 || config.Index >= config.Size || config.Size > 1000 || !isHostPort(config.Address) {
		return usagef("several clients take --client I/N, with I from 0 to N-1 and N up to 1000, and --meet HOST:PORT")
	}
	return nil
}

func addSeedFlag(cmd *cobra.Command, seed *uint64) {
	cmd.Flags().Uint64Var(seed, "seed", 0, "repeat an earlier run's data and requests (default a new seed)")
	cmd.PreRun = func(cmd *cobra.Command, _ []string) {
		if !cmd.Flags().Changed("seed") {
			*seed = uint64(rand.Uint32())
		}
	}
}

func parseMix(name string) (ledger.Mix, error) {
	mixes := ledger.Mixes()
	i := slices.IndexFunc(mixes, func(m ledger.Mix) bool { return m.Name == name })
	if i < 0 {
		return ledger.Mix{}, usagef("--mix must be ledger or simple, not %q", name)
	}
	return mixes[i], nil
}

// parseRates gives zero for "max".
func parseRates(text string) (first float64, rest []float64, err error) {
	if text == "max" {
		return 0, nil, nil
	}
	var rates []float64
	for part := range strings.SplitSeq(text, ",") {
		rate, err := strconv.ParseFloat(part, 64)
		if err != nil || !(rate >= 1 && rate <= 1e8) {
			return 0, nil, usagef("--rate must be max, or from 1 to 100000000 requests a second, not %q", text)
		}
		rates = append(rates, rate)
	}
	return rates[0], rates[1:], nil
}

func runWorkload(ctx context.Context, a *app, nodes dev.Config, config workload.Config) error {
	if err := config.Validate(); err != nil {
		return usagef("%v", err)
	}
	nodes.CertsDir, config.CertsDir = a.certsDir, a.certsDir
	var logging sync.Mutex
	config.Logf = func(format string, args ...any) {
		logging.Lock()
		defer logging.Unlock()
		a.logf(format, args...)
	}
	report, err := startWorkload(ctx, a, nodes, config)
	return printReport(ctx, a, report, err)
}

func printReport(ctx context.Context, a *app, report workload.Report, err error) error {
	// Wrong answers and latencies are shown even if the run then broke off, since they may tell why. A person who
	// interrupts it knows why.
	if err == nil || report.Violations > 0 || report.Unchecked != nil && (ctx.Err() == nil || a.json) {
		err = errors.Join(a.print(report, "%v", report), err)
	}
	switch {
	case report.Violations > 0:
		return failure{errors.Join(api.Errorf(api.Code_DAMAGED, "%d wrong answers with seed %d", report.Violations, report.Seed), err)}
	case err != nil && ctx.Err() != nil:
		return api.Errorf(api.Code_ABORTED, "the run was stopped early (%v)", context.Cause(ctx))
	case err != nil:
		return failure{err}
	}
	return nil
}

func startWorkload(ctx context.Context, a *app, nodes dev.Config, config workload.Config) (_ workload.Report, err error) {
	if nodes.Nodes == 0 {
		return workload.Run(ctx, a.open, config)
	}
	if err := nodes.Validate(); err != nil {
		return workload.Report{}, usagef("%v", err)
	}
	if nodes.Binary, err = os.Executable(); err != nil {
		return workload.Report{}, err
	}
	return workload.RunLocal(ctx, nodes, config)
}
