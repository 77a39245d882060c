package fence

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// This file has what a rejoin does with the cluster's stop. The writes that it gives up must stand still while they are saved (S15).

// StopForRejoin stops the writes of a cluster that is to go back to a time, unless a fence has. It returns once no range can commit.
func StopForRejoin(ctx context.Context, db *kv.DB, editPolicy func(context.Context, func(*wire.Policy) error) error, shared hlc.Timestamp) (*api.Rejoin, error) {
	var stop *wire.Stop
	err := editPolicy(ctx, func(p *wire.Policy) error {
		switch {
		case p.Standby != nil && !p.Standby.Ended:
			return api.Errorf(api.Code_ALREADY_EXISTS, "another order has made this cluster a standby meanwhile: see 'waybill standby status'")
		case underWay(p.Stop):
			return api.Errorf(api.Code_REFUSED, "this cluster cannot rejoin yet: %s", Describe(p.Stop))
		case p.Stop.GetPhase() == wire.Stop_LIFTED:
			p.Stop = stopFor(p.Stop, "", &chainpb.Word{Kind: chainpb.Word_FENCE, End: shared}, db.Router().Time())
		}
		stop = p.Stop
		return nil
	})
	if err != nil {
		return nil, err
	}
	last, err := sweep(ctx, db, stop.Since)
	return &api.Rejoin{Shared: shared, Until: last, Stopped: stop.Since}, err
}

// StillStopped reports whether the cluster has taken no write since [StopForRejoin] returned.
func StillStopped(p *wire.Policy, r *api.Rejoin) bool {
	return p.Stop.GetPhase() == wire.Stop_FENCED && p.Stop.Since == r.Stopped
}

// Outdate keeps the writes stopped, but makes [StillStopped] false for good.
func Outdate(p *wire.Policy, r *api.Rejoin) {
	if StillStopped(p, r) {
		p.Stop.Since++
		p.Stop.LastCommit = 0
	}
}

// EndAtRejoin lifts the stop of a cluster whose ranges are all a standby's, so that they take writes once it is promoted.
func EndAtRejoin(p *wire.Policy, now hlc.Timestamp) {
	if p.Stop.GetPhase() != wire.Stop_LIFTED {
		p.Stop = lifted(p.Stop, "the cluster has rejoined as a standby", now)
	}
}

// ForRejoin reports whether a stop is a rejoin's, and no standby has caused it.
func ForRejoin(stop *wire.Stop) bool { return stop.GetPhase() == wire.Stop_FENCED && stop.Url == "" }

// spent reports whether a word stops only a history that the cluster has since given up.
func spent(word *chainpb.Word, p *wire.Policy) bool {
	return forbidsWrites(word) && p.GetStandby().GetRejoin() != nil && word.End < p.Standby.Created
}
