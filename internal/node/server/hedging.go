package server

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// followHedging keeps the store to the setting hedged_reads, once all nodes know of those, and the router to what the store finds silent.
func (inc *incarnation) followHedging(settings func() *policy.Values) func(context.Context) {
	return func(ctx context.Context) {
		inc.db.Router().HeedSilence(inc.store.StillSilent)
		for {
			changed := inc.members.Changed()
			on := settings().HedgedReads && inc.members.Has(protocol.Hedges)
			inc.store.SetHedging(on)
			inc.hedging.Store(on)
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}
}
