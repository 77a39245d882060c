package chains

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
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
}

// inTarget calls use with a new cluster, and removes that afterwards.
func (o Options) inTarget(ctx context.Context, use func(*waybill.DB) error) error {
	target, err := o.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer target.Close()
	return use(target.DB)
}

func (o Options) examine(ctx context.Context, h *history, url, single string) error {
	const restoresPerCluster = 25 // bounds the disk used
	began := time.Now()
	for times := range slices.Chunk(h.randomTimes(o.Times), restoresPerCluster) {
		if err := o.inTarget(ctx, func(db *waybill.DB) error { return h.check(ctx, db, url, times) }); err != nil {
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
		{name: "just before its end", url: url, asOf: h.end - 1},
	}
	want := h.fingerprint(h.end, "")
	for i := range o.Repeats * len(cases) {
		c := &cases[i%len(cases)]
		err := o.inTarget(ctx, func(db *waybill.DB) error {
			restore := func(dry bool) error {
				got, err := db.Restore(ctx, c.url, waybill.RestoreOptions{AsOf: c.asOf, DryRun: dry})
				if err == nil && got.Fingerprint != want {
					err = fmt.Errorf("%s gave %v, not %v", c.name, got.Fingerprint, want)
				}
				return err
			}
			return errors.Join(timed(&c.dry, func() error { return restore(true) }), timed(&c.real, func() error { return restore(false) }))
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
