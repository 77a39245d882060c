// Longchain builds a long backup chain on real processes, restores it at random times against its own
// record of what it wrote, and times its restore against that of one full backup of the same state.
//
//	go run ./test/longchain --rows 1000000 --dry-run
//
// It does both before and after a compaction.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/cli"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

type options struct {
	rows, links, times, repeats, port int
	churn                             float64
	seed                              uint64
	dryRun                            bool
	dir                               string
}

func main() {
	os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") { // started by itself, as waybill
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	var o options
	flag.IntVar(&o.rows, "rows", 50_000, "how many rows the full backup has")
	flag.IntVar(&o.links, "links", 170, "the chain's length")
	flag.Float64Var(&o.churn, "churn", 1.5, "how many writes all the increments hold, for each of those rows")
	flag.IntVar(&o.times, "times", 200, "how many random times to restore")
	flag.BoolVar(&o.dryRun, "dry-run", false, "check those by the fingerprints of dry runs, and not row by row")
	flag.IntVar(&o.repeats, "repeats", 5, "how often to time each restore")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64(), "picks the writes and the times")
	flag.IntVar(&o.port, "port", 0, "use 200 ports from this one up (default free ones)")
	flag.StringVar(&o.dir, "dir", "", "where to make the temporary directory")
	flag.Parse()
	err := run(ctx, o)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "failed:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) (err error) {
	fmt.Println("seed", o.seed)
	if o.dir, err = os.MkdirTemp(o.dir, "longchain"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	return o.inCluster(ctx, "source", o.port, func(db *waybill.DB, url string) error {
		h := newHistory(db, o)
		if err := h.build(ctx, url); err != nil {
			return err
		}
		// A backup of the source would hold its history too. That of a restored copy holds the state alone.
		single := strings.Replace(url, "?", "-single?", 1)
		if err := o.inTarget(ctx, func(db *waybill.DB) error {
			if _, err := db.Restore(ctx, url, waybill.RestoreOptions{AsOf: waybill.Latest}); err != nil {
				return err
			}
			link, err := db.Backup(ctx, single, waybill.BackupOptions{})
			fmt.Printf("one full backup of the last state: %d MB\n", link.Bytes/1e6)
			return err
		}); err != nil {
			return err
		}
		if err := o.examine(ctx, h, url, single); err != nil {
			return err
		}
		began := time.Now()
		c, err := db.CompactBackup(ctx, url)
		if err != nil {
			return err
		}
		fmt.Printf("compaction: %d merged links, %d MB, %.1f s\n", c.Merged, c.Bytes/1e6, time.Since(began).Seconds())
		return o.examine(ctx, h, url, single)
	})
}

// inCluster calls use with a new cluster of three nodes, and removes that afterwards.
func (o options) inCluster(ctx context.Context, name string, port int, use func(db *waybill.DB, backupURL string) error) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	dir := filepath.Join(o.dir, name)
	defer os.RemoveAll(dir)
	cluster, err := dev.Start(ctx, dev.Config{Binary: binary, Dir: dir, Nodes: 3, Port: port})
	if err != nil {
		return err
	}
	defer cluster.Close()
	db, err := cluster.Open(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	return use(db, cluster.BackupURL())
}

func (o options) inTarget(ctx context.Context, use func(*waybill.DB) error) error {
	if o.port != 0 {
		o.port += 100
	}
	return o.inCluster(ctx, "target", o.port, func(db *waybill.DB, _ string) error { return use(db) })
}

func (o options) examine(ctx context.Context, h *history, url, single string) error {
	const restoresPerCluster = 25 // bounds the disk used
	began := time.Now()
	for times := range slices.Chunk(h.randomTimes(o.times), restoresPerCluster) {
		if err := o.inTarget(ctx, func(db *waybill.DB) error { return h.check(ctx, db, url, times) }); err != nil {
			return err
		}
	}
	fmt.Printf("exact at %d random times (%.0f s)\n", o.times, time.Since(began).Seconds())
	return o.compare(ctx, h, url, single)
}

// compare times restores into empty clusters, taking turns so that other load on the machine hits all alike.
func (o options) compare(ctx context.Context, h *history, url, single string) error {
	cases := []struct {
		name, url string
		asOf      waybill.Timestamp
		dry, real []float64
	}{
		{name: "one full backup", url: single, asOf: waybill.Latest},
		{name: "the chain's end", url: url, asOf: waybill.Latest},
		{name: "just before its end", url: url, asOf: h.end - 1},
	}
	want := h.fingerprint(h.end, "")
	for i := range o.repeats * len(cases) {
		c := &cases[i%len(cases)]
		err := o.inTarget(ctx, func(db *waybill.DB) error {
			for _, took := range []*[]float64{&c.dry, &c.real} {
				began := time.Now()
				got, err := db.Restore(ctx, c.url, waybill.RestoreOptions{AsOf: c.asOf, DryRun: took == &c.dry})
				if *took = append(*took, time.Since(began).Seconds()); err != nil {
					return err
				} else if got.Fingerprint != want {
					return fmt.Errorf("%s gave %v, not %v", c.name, got.Fingerprint, want)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, c := range cases[:min(len(cases), o.repeats*len(cases))] {
		fmt.Printf("%-20s restore %s; dry run %s\n", c.name, describe(c.real, cases[0].real), describe(c.dry, cases[0].dry))
	}
	return nil
}

func describe(seconds, baseline []float64) string {
	median := func(all []float64) float64 { return slices.Sorted(slices.Values(all))[len(all)/2] }
	return fmt.Sprintf("%.2f s (%.2f to %.2f), %.2fx", median(seconds), slices.Min(seconds), slices.Max(seconds), median(seconds)/median(baseline))
}
