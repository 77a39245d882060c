package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

// queue times a scan for one row behind no deleted row and behind all but one of the bulk rows, before and after
// every node is killed. Imported rows lie in many ranges, and written ones in few.
func (b *bench) queue(ctx context.Context) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	if err := loadRows(ctx, w.Store(), slices.Collect(b.bulkRows("written/"))); err != nil {
		return err
	}
	for _, prefix := range []string{"live/", "imported/"} {
		if _, err := b.importCSV(ctx, w, "import", prefix, false); err != nil {
			return err
		}
	}
	if err := errors.Join(deleteRows(ctx, w.DB, "written/", b.rows-1), deleteRows(ctx, w.DB, "imported/", b.rows-1)); err != nil {
		return err
	}
	if err := b.scanHeads(ctx, w, ""); err != nil {
		return err
	}
	for _, node := range w.Cluster.Nodes {
		node.Kill()
	}
	for _, node := range w.Cluster.Nodes {
		err = errors.Join(err, node.Start())
	}
	for _, node := range w.Cluster.Nodes {
		err = errors.Join(err, node.AwaitReady(ctx))
	}
	if err != nil {
		return err
	}
	return b.scanHeads(ctx, w, "-restarted")
}

// deleteRows deletes the first n bulk rows, key by key.
func deleteRows(ctx context.Context, db *waybill.DB, prefix string, n int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for from := 0; from < n; from += batchRows {
		group.Go(func() error {
			return errorOf(db.Update(ctx, func(tx *waybill.Tx) (err error) {
				for i := from; i < min(from+batchRows, n) && err == nil; i++ {
					err = tx.Delete(bulkKey(prefix, i))
				}
				return err
			}))
		})
	}
	return group.Wait()
}

func (b *bench) scanHeads(ctx context.Context, w *system.Waybill, when string) error {
	const scans = 200
	for _, c := range []struct {
		name, prefix string
		head         int
	}{{"none", "live/", 0}, {"written", "written/", b.rows - 1}, {"imported", "imported/", b.rows - 1}} {
		// These wait for the leases, and teach the client its routes.
		for i := 0; i < b.rows; i += b.rows / scans {
			if _, err := w.DB.GetMany(ctx, [][]byte{bulkKey(c.prefix, i)}); err != nil {
				return err
			}
		}
		var took loadgen.Latencies
		for range scans {
			started, head := time.Now(), []byte(nil)
			for row, err := range w.DB.Scan(ctx, waybill.Prefix(c.prefix), waybill.Limit(1)) {
				if head = row.Key; err != nil {
					return err
				}
			}
			if took = append(took, time.Since(started)); !bytes.Equal(head, bulkKey(c.prefix, c.head)) {
				return fmt.Errorf("the first row of %s is %q, so no figure counts", c.prefix, head)
			}
		}
		ranges := 0
		for _, err := range w.DB.Ranges(ctx, waybill.Between([]byte(c.prefix), append(bulkKey(c.prefix, c.head), 0))) {
			ranges++
			if err != nil {
				return err
			}
		}
		report("waybill", "ranges-behind-"+c.name+when, float64(ranges), "")
		report("waybill", "first-behind-"+c.name+when, ms(took[0]), "ms")
		report("waybill", "p50-behind-"+c.name+when, ms(took.Percentile(50)), "ms")
	}
	return nil
}
