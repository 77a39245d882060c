package chains

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

// Long builds a chain with overwrites, deletions and imports, of which every other aborts. It restores that at
// random times, and times its restore against that of one full backup of the same state. It does both before and
// after a compaction.
func Long(ctx context.Context, o Options) error {
	source, err := o.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer source.Close()
	db, url := source.DB, source.Cluster.BackupURL()
	h := newHistory(o)
	if err := h.load(ctx, db); err != nil {
		return err
	}
	full, err := db.Backup(ctx, url, waybill.BackupOptions{})
	if err != nil {
		return err
	}
	fmt.Printf("the full backup: %d MB\n", full.Bytes/1e6)
	if err := h.extend(ctx, db, url); err != nil {
		return err
	}
	single := strings.Replace(url, "?", "-single?", 1)
	if err := o.backUpLastState(ctx, url, single); err != nil {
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
}

func (o Options) examine(ctx context.Context, h *history, url, single string) error {
	const restoresPerCluster = 25 // bounds the disk used
	began := time.Now()
	for times := range slices.Chunk(h.randomTimes(o.Times, rand.Uint64()), restoresPerCluster) {
		if err := o.inCluster(ctx, func(target *system.Waybill) error {
			return inParallel(ctx, len(times), 3, func(ctx context.Context, i int) error {
				prefix := fmt.Sprintf("%03d/", i)
				got, err := target.DB.Restore(ctx, url, waybill.RestoreOptions{AsOf: times[i], IntoPrefix: []byte(prefix), DryRun: o.DryRun})
				if err == nil {
					_, err = h.check(ctx, o.rowsIn(target.DB), times[i], prefix, got.Fingerprint)
				}
				return err
			})
		}); err != nil {
			return err
		}
	}
	fmt.Printf("exact at %d random times (%.0f s)\n", o.Times, time.Since(began).Seconds())
	return o.compare(ctx, h, url, single)
}

// compare times restores into empty clusters, alternately, so that other load on the machine hits all alike.
func (o Options) compare(ctx context.Context, h *history, url, single string) error {
	cases := []struct {
		name, url string
		asOf      waybill.Timestamp
		dry, real loadgen.Latencies
	}{
		{name: "one full backup", url: single, asOf: waybill.Latest},
		{name: "the chain's end", url: url, asOf: waybill.Latest},
		{name: "just before its end", url: url, asOf: h.End - 1},
	}
	for i := range o.Repeats * len(cases) {
		c := &cases[i%len(cases)]
		err := o.inCluster(ctx, func(target *system.Waybill) error {
			restore := func(took *loadgen.Latencies, dry bool) error {
				var got waybill.Restored
				err := timed(took, func() (err error) {
					got, err = target.DB.Restore(ctx, c.url, waybill.RestoreOptions{AsOf: c.asOf, DryRun: dry})
					return err
				})
				if err == nil {
					_, err = h.check(ctx, nil, h.End, "", got.Fingerprint)
				}
				return err
			}
			return errors.Join(restore(&c.dry, true), restore(&c.real, false))
		})
		if err != nil {
			return err
		}
	}
	for _, c := range cases {
		fmt.Printf("%-20s restore %s; dry run %s\n", c.name, describe(c.real, cases[0].real), describe(c.dry, cases[0].dry))
	}
	return nil
}
