package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// repairRanges is few, so that a range's copy is large, as on a full node.
const repairRanges = 60

// repair empties one node's disk under the ledger mix, and times the copies that the other two send it.
func (b *bench) repair(ctx context.Context) error {
	w, l, err := b.startLoaded(ctx, false, ledger.Config{Mix: mix("ledger"), Ranges: repairRanges})
	if err != nil {
		return err
	}
	defer w.Close()
	lost := w.Cluster.Nodes[2]
	lost.Kill()
	if err := os.RemoveAll(lost.Store); err != nil {
		return err
	}
	l.Run(ctx, b.rate(), 3*calmTime) // lets the leases fail over
	for _, work := range []call{
		{"before", func() error { return pace.Wait(ctx, 2*calmTime) }},
		{"in-repair", func() error { return rebuild(ctx, w, lost, w.Cluster.Nodes[:2]) }},
	} {
		traffic := l.Start(ctx, b.rate())
		err := work.do()
		tally := traffic.Stop().Calm
		if err != nil {
			return err
		}
		report("waybill", "read-p99-"+work.name, ms(tally.Read(99)), "ms")
		report("waybill", "txn-p99-"+work.name, ms(tally.Txn(99)), "ms")
	}
	return audit(ctx, l)
}

func rebuild(ctx context.Context, w *system.Waybill, lost *dev.Node, senders []*dev.Node) error {
	if err := lost.Start(); err != nil {
		return err
	}
	// The clock starts with the first copy.
	const underWay = 1 << 20
	began := time.Now()
	for healthy := false; !healthy; {
		status, err := w.DB.Status(ctx)
		if err = errors.Join(err, pace.Wait(ctx, 50*time.Millisecond)); err != nil {
			return err
		}
		if tableBytes(lost) < underWay {
			began = time.Now()
		} else {
			healthy = status.Healthy
		}
	}
	report("waybill", "rebuilt", float64(tableBytes(lost))/1e6, "MB")
	report("waybill", "from-each-sender", float64(tableBytes(lost))/1e6/time.Since(began).Seconds()/float64(len(senders)), "MB/s")
	return nil
}

// tableBytes leaves out the files that go while it counts.
func tableBytes(n *dev.Node) (size int64) {
	_ = filepath.Walk(n.Store, func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) == ".table" {
			size += info.Size()
		}
		return nil
	})
	return size
}
