package server

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/placement/slowness"
)

const (
	// The start waits for briefWarming, in which a small store is done.
	briefWarming = 100 * time.Millisecond
	// mostWarming is enough for the 5 GB that a store of 1 TB needs, on a disk of 100 MB/s.
	mostWarming = time.Minute
)

// warmingVerdict is a probation, so the node still votes, and takes any lease that no other can.
var warmingVerdict = slowness.Verdict{Cause: slowness.Warming, OnProbation: true}

// warmUp reads the store's indexes and filters in the background. Until then a get would take a dozen reads of the disk.
func (inc *incarnation) warmUp() {
	ctx, cancel := context.WithTimeout(context.Background(), mostWarming)
	var reading sync.WaitGroup
	reading.Go(func() {
		defer cancel()
		if err := inc.storage.engine.Warm(ctx); err != nil {
			inc.log.Warn("some indexes could not be read ahead", "error", err)
		}
	})
	inc.onClose(func() {
		cancel()
		reading.Wait()
	})
	inc.warming = ctx
	if pace.Sleep(ctx, briefWarming) {
		inc.log.Info("this node reads its indexes before it takes leases")
		inc.verdict.Store(&warmingVerdict) // before gossip first hears of the node, or it would be sent leases
	}
}
