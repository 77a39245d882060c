package waybill

import (
	"context"
	"math"

	"github.com/tallowmere/waybill/api"
)

// Recovery says what [DB.Recover] keeps, and what it gives up. It lists no range if none needs a recovery.
type Recovery = api.Recovery

// OddRows says what a recovery does with the rows of a survivor that a comparison has found to differ from a majority's.
type OddRows = api.RecoverRequest_OddRows

// The choices for odd rows. Dropped ones come from another survivor, or else must be restored.
const (
	RefuseOddRows = api.RecoverRequest_REFUSE
	DropOddRows   = api.RecoverRequest_DROP
	KeepOddRows   = api.RecoverRequest_KEEP
)

// RecoverOptions are for [DB.Recover].
type RecoverOptions struct {
	// KeepPartial gives the lost nodes up, and keeps every write that has survived, though transactions may show in part.
	// Without it nothing is changed.
	KeepPartial bool
	// AllowRepeats goes on though repeats under callers' own IDs could apply twice.
	AllowRepeats bool
	OddRows      OddRows
}

// Recover brings back the ranges that cannot serve without some nodes whose data is gone for good, while all others go on serving.
// A write that only those nodes had is lost, even if it was acknowledged. All other nodes must be running, and be most of the members.
//
// It takes 20 s or more. After [ErrOutcomeUnknown], call it again. A call after its end changes nothing, and gives the same report.
func (db *DB) Recover(ctx context.Context, lost []int, o RecoverOptions) (recovery *Recovery, _ error) {
	req := &api.RecoverRequest{AllowRepeats: o.AllowRepeats, OddRows: o.OddRows}
	for _, node := range lost {
		req.Lost = append(req.Lost, uint32(min(max(node, 0), math.MaxInt32)))
	}
	round, sent := db.router.Round(), false
	retrying, stop := db.router.WhileOpen(ctx)
	defer stop()
	err := whileUnavailable(retrying, func() error {
		conn, err := round.NextWatched(ctx)
		if err != nil {
			return err
		}
		// The preview shows that the node answers. An order to a lost one would leave every later refusal in doubt.
		recoveries := api.NewRecoveriesClient(conn)
		if recovery, err = recoveries.Recover(ctx, req); err != nil || !o.KeepPartial {
			return err
		}
		order := req.CloneVT()
		order.KeepPartial = true
		recovery, err = recoveries.Recover(ctx, order)
		sent = sent || api.HasCode(err, api.Code_UNAVAILABLE)
		return err
	})
	if err != nil && sent {
		return nil, api.Errorf(api.Code_OUTCOME_UNKNOWN, "the recovery may have begun, so repeat it: %v", err)
	}
	return recovery, err
}
