package backup

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

const (
	// maxCatchUps bounds the backups that come before a wider one. Each is shorter than the one before.
	maxCatchUps  = 3
	catchUpEvery = 100 * time.Millisecond
	// never is the FullEvery of a backup that catches up. Like a schedule's, it starts a new chain if the last cannot go on.
	never = math.MaxInt64
)

func (r *run) catchesUp() bool { return r.req.FullEvery == never }

// catchUp comes before a link that has more keys than the chain. A link has one start, and the cluster holds history
// only for the chain's keys. If the others do not reach as far back, another job first backs up what is held, and this
// one starts over (B8).
func (r *run) catchUp(ctx context.Context, draft *chainpb.Manifest) error {
	scope := chainpb.Set(draft.Scope)
	added := chain.Minus(scope, chainpb.Set(r.published.GetScope()))
	kept := chain.Minus(scope, added)
	if len(added) == 0 || len(kept) == 0 || r.saved.Publishing || r.req.Chain != 0 || r.catchesUp() || r.catchUps == maxCatchUps {
		return nil
	}
	held := max(draft.Start, r.published.End)
	if oldest, err := Oldest(ctx, r.DB, added); err != nil || oldest <= held {
		return err
	}
	if oldest, err := Oldest(ctx, r.DB, kept); err != nil || oldest > held {
		return err
	}
	r.catchUps++
	r.handle.Report("backing up the chain's own keys first", 0, 0, "")
	first, err := r.backUpFirst(ctx, r.catchUps)
	if err == nil && first.Error != nil {
		err = fmt.Errorf("job %d had to back up the history that is held for the chain's keys first, unless `waybill backup release` gives that up: %w",
			first.Id, first.Error)
	}
	if err != nil {
		return err
	}
	r.saved.Draft, r.saved.Renew, r.saved.Reason = draft, false, ""
	return api.Errorf(api.Code_ALREADY_EXISTS, "another backup extended the chain first")
}
