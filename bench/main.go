// Command bench measures Waybill against its targets, in turn with PostgreSQL and etcd on the same
// cores. It needs Linux and about 32 GiB of memory.
//
// docs/reference/performance.md has the commands and the figures.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/bench/chains"
	"github.com/tallowmere/waybill/bench/system"
)

// bench is the settings that all measurements share.
type bench struct {
	system.Config
	systems  []string
	rows     int
	seed     uint64
	duration time.Duration
	// rates are in requests a second.
	rates []float64
	// importRates are values of the setting import_rate.
	importRates []string
	// endpoints name a running cluster, for the measurements that need not start one.
	endpoints []string
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == system.EtcdCommand {
		system.ServeEtcd(os.Args[1:])
		return
	}
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	b := &bench{}
	root := &cobra.Command{
		Use: "bench", Short: "Measure Waybill, and compare it with PostgreSQL and etcd", SilenceUsage: true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		PersistentPreRunE: func(*cobra.Command, []string) error {
			log.Printf("seed %d", b.seed)
			return b.validate()
		},
	}
	flags := root.PersistentFlags()
	flags.StringVar(&b.Waybill, "waybill", "waybill", "the waybill `program`, built from the same commit as this one")
	flags.StringVar(&b.Cache, "cache", "", "each Waybill node's cache `size` (default the node's own)")
	flags.StringVar(&b.Postgres, "postgres", "", "the `directory` with initdb and postgres (default on the PATH)")
	flags.StringVar(&b.CPUs, "cpus", "0-11", "the servers' `cores`; start this program on the others, with taskset")
	flags.IntVar(&b.Port, "port", 29500, "the first of a hundred loopback ports for the peers")
	flags.StringSliceVar(&b.systems, "systems", system.Names(), "what to compare")
	flags.IntVar(&b.rows, "rows", 1_000_000, "how many shipments or rows to load")
	flags.Uint64Var(&b.seed, "seed", uint64(rand.Uint32()), "decides the data and the requests")
	flags.DurationVar(&b.duration, "duration", time.Minute, "the length of each timed run")
	flags.IntVar(&b.Handles, "handles", 1, "how many client handles send Waybill's traffic")
	flags.Float64SliceVar(&b.rates, "rates", nil, "requests a second (default: traffic searches, and the others send 50000)")
	flags.StringSliceVar(&b.importRates, "import-rates", []string{"default"}, "for merge: the values of import_rate, with a file for each")
	flags.StringSliceVar(&b.endpoints, "endpoints", nil, "for hot and contended: a running cluster to use; they leave keys under hot/")
	for _, c := range []struct {
		name, short string
		run         func(context.Context) error
	}{
		{"traffic", "The simple mix on each system: its highest rate within the latency limits", b.traffic},
		{"bulk", "Import, backup and restore, against COPY, pg_dump and etcd's restore", b.bulk},
		{"merge", "A file of updates and cancellations beside the ledger mix, against MERGE", b.merge},
		{"purge", "A purge against the import of its rows: time and memory", b.purge},
		{"index", "Lookups, and what an index adds to writes and imports", b.index},
		{"indeximport", "Only the imports and lookups of that", b.indexImport},
		{"indexbeside", "What an index costs the writes of other keys", b.indexBeside},
		{"chain", "Incremental backups, and the restore of a long chain against that of a full backup", b.chain},
		{"queue", "A scan for one row behind deleted ones, before and after a restart", b.queue},
		{"hot", "Commits a second to one key, on each system", b.hot},
		{"contended", "Commits a second as ever more callers contend for a few rows", b.contended},
		{"handover", "The CPU time of a hand-over, against that of a post", b.handover},
		{"handoff", "The latency of requests that meet a lease handoff", b.handoff},
		{"lone", "One client's latency through the Go client, plain gRPC and the command line", b.lone},
		{"tail", "The ledger mix alone, during backups and during imports", b.tail},
		{"follow", "The delay and the CPU time of following all changes, under the ledger mix and with no writes", b.follow},
		{"followers", "The cost of 10,000 followers of one key each, and of one follower of them all", b.followers},
		{"faults", "The simple mix while a node is killed, paused and cut off", b.faults},
		{"recovery", "How soon the ledger mix's transactions are timely again after a node is killed", b.recovery},
		{"repair", "How fast a node that lost its disk is rebuilt, and what that costs the ledger mix", b.repair},
		{"overload", "Timely answers and refusals at the highest rate, and at twice that", b.overload},
		{"idle", "The CPU and memory of idle nodes with 1,500 replicas", b.idle},
	} {
		root.AddCommand(&cobra.Command{
			Use: c.name, Short: c.short, Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error { return c.run(cmd.Context()) },
		})
	}
	root.AddCommand(
		b.callersCommand(),
		b.paymentsCommand(),
		b.standbyCommand(),
		b.slowCommand(),
		terabyteCommand(),
		b.fullNodeCommand(),
		b.chainCommand("longchain", "Restores of a chain with deletions and imports, checked at random times", chains.Long, chains.Options{Links: 170, Times: 200, Repeats: 5}),
		b.chainCommand("heavychain", "Backup, restore, verification and expiry of a chain on storage as slow as S3, with their requests", chains.Heavy, chains.Options{Links: 170, Times: 1, Repeats: 3}),
		b.chainCommand("widechain", "The start and the gets of 'backup serve', on hollow chains of up to 60,000 ranges", chains.Wide, chains.Options{Links: 170, Repeats: 3}),
		b.chainCommand("weekchain", "Restores of a week of continuous backup, against those of 170 links", chains.Week, chains.Options{Links: 60_480, Times: 50, Repeats: 7}),
	)
	root.AddCommand(b.neighboursCommands()...)
	return root
}

// chainCommand has the flags of a measurement of package chains, with o as their defaults.
func (b *bench) chainCommand(name, short string, run func(context.Context, chains.Options) error, o chains.Options) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.Links < 2 || o.Repeats < 1 || o.Times < 0 || o.Churn*float64(b.rows) < 1 {
				return errors.New("--links must be at least 2, --repeats and --churn positive, and --times not negative")
			}
			if !slices.Contains(chains.Values, o.Values) {
				return fmt.Errorf("--values must be one of %q", chains.Values)
			}
			o.Config, o.Rows, o.Seed = b.Config, b.rows, b.seed
			return run(cmd.Context(), o)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Links, "links", o.Links, "the chain's length")
	flags.Float64Var(&o.Churn, "churn", 1.5, "how many times the full backup all the increments hold")
	flags.StringVar(&o.Values, "values", chains.Values[0], "for heavychain and longchain: twice (random bytes twice over), noise or text")
	flags.IntVar(&o.Times, "times", o.Times, "how many random times to check")
	flags.IntVar(&o.Repeats, "repeats", o.Repeats, "how often to time each step")
	flags.BoolVar(&o.DryRun, "dry-run", false, "check the random times by dry runs, as weekchain always does")
	flags.StringVar(&o.Keep, "keep", "", "for heavychain: build the chain in this `directory` and stop, or restore the one that is there")
	flags.BoolVar(&o.Serve, "serve", false, "for heavychain: time 'backup serve' in place of restores")
	flags.BoolVar(&o.Expire, "expire", false, "with --keep: verify and expire the chain after its restores")
	return cmd
}

func (b *bench) validate() error {
	const minRows, maxRows = 10_000, 100_000_000
	if b.rows < minRows || b.rows > maxRows {
		return fmt.Errorf("--rows must be from %d to %d", minRows, maxRows)
	}
	if b.duration < time.Second {
		return fmt.Errorf("--duration must be at least a second, not %v", b.duration)
	}
	for _, rate := range b.rates {
		if !(rate >= 1 && rate <= 1e8) {
			return fmt.Errorf("--rates must be from 1 to 100000000, not %v", rate)
		}
	}
	return nil
}

// rate is for the measurements that send at only one.
func (b *bench) rate() float64 {
	if len(b.rates) == 0 {
		return 50_000
	}
	return b.rates[0]
}

// each measures the chosen systems in turn, each alone on the cores.
func (b *bench) each(ctx context.Context, measure func(name string, s system.System) error) error {
	for _, name := range b.systems {
		s, err := b.Start(ctx, name)
		if err != nil {
			return err
		}
		err = measure(name, s)
		s.Close()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// report prints one row of a table of figures.
func report(system, measure string, value float64, unit string) {
	fmt.Printf("%-19s %-34s %12.2f %s\n", system, measure, value, unit)
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

// timed reports how long work took, unless it failed.
func timed(system, measure string, work func() error) error {
	started := time.Now()
	if err := work(); err != nil {
		return fmt.Errorf("%s: %w", measure, err)
	}
	report(system, measure, time.Since(started).Seconds(), "s")
	return nil
}
