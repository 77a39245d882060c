package server

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/internal/placement/slowness"
)

// mostWarming is enough for the 5 GB that a store of 1 TB needs, on a disk of 100 MB/s.
const mostWarming = time.Minute

// warmingVerdict is a probation, so the node still votes, and takes any lease that no other can.
var warmingVerdict = slowness.Verdict{Cause: slowness.Warming, OnProbation: true}

// warmUp reads the store's indexes and filters in the background. Until then a get would take a dozen reads of the disk.
func (inc *incarnation) warmUp(ctx context.Context) (warming func() bool, stop func()) {
	ctx, cancel := context.WithTimeout(ctx, mostWarming)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer cancel()
		if err := inc.storage.engine.Warm(ctx); err != nil {
			inc.log.Warn("some indexes could not be read ahead", "error", err)
		}
	}()
	return func() bool { return ctx.Err() == nil }, func() {
		cancel()
		<-ended
	}
}
