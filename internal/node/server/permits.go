package server

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// followPermits keeps the store to the setting quick_failover, once all nodes know of permits.
func (inc *incarnation) followPermits(settings func() *policy.Values) func(context.Context) {
	return func(ctx context.Context) {
		for {
			changed := inc.members.Changed()
			inc.store.SetPermits(settings().QuickFailover && inc.members.Has(protocol.Permits))
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}
}
