package backup

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/pace"
	feedcursor "github.com/tallowmere/waybill/internal/client/cursor"
)

// gossipTime is how long a link waits to hear of restarts that its ranges have named. A store may have died before it told of one.
const gossipTime = 3 * time.Second

// runEnds returns where the runs of a draft's stores have ended since its parent was made. A cursor that goes
// further in one of those runs is from history that the link lacks (F6).
func (r *run) runEnds(ctx context.Context, catalog chain.Part, draft *chainpb.Manifest) (ends []*chainpb.RunEnd) {
	from := map[wire.StoreID]uint64{}
	if draft.Link > 0 {
		parent, _ := feedcursor.DecodeProof(catalog.Find(draft.Chain).Last().CursorProof) // The link of an earlier release has none.
		for _, at := range slices.Backward(parent) {
			from[at.Store] = feedcursor.Starts(at.Incarnation)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, gossipTime)
	defer cancel()
	for i, now := range r.reached {
		isLatest := i+1 == len(r.reached) || r.reached[i+1].Store != now.Store
		if !isLatest || feedcursor.Starts(now.Incarnation) == max(from[now.Store], 1) {
			continue
		}
		for _, end := range r.runsBefore(ctx, now) {
			if feedcursor.Starts(end.Incarnation) >= from[now.Store] {
				ends = append(ends, &chainpb.RunEnd{Store: now.Store, Incarnation: end.Incarnation, Position: end.Position})
			}
		}
	}
	return ends
}

// runsBefore returns the runs that led to one, once gossip has told of it.
func (r *run) runsBefore(ctx context.Context, now *wire.Reached) []*wire.LogPosition {
	for {
		runs := r.Runs(now.Store)
		if i := slices.IndexFunc(runs, func(at *wire.LogPosition) bool { return at.Incarnation == now.Incarnation }); i >= 0 {
			return runs[:i]
		}
		if !pace.Sleep(ctx, 20*time.Millisecond) {
			return nil
		}
	}
}
