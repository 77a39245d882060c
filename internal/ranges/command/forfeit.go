package command

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

var (
	errUndone  = api.Errorf(api.Code_ABORTED, "a recovery has undone the transaction")
	errInDoubt = api.Errorf(api.Code_TOO_OLD, "the transaction had committed, but a recovery may have lost some of its writes: check the keys' history")
)

// JoinForfeits returns the periods of both lists, in the order of their recoveries.
func JoinForfeits(a, b []*wire.Forfeit) []*wire.Forfeit {
	all := slices.Concat(a, b)
	slices.SortStableFunc(all, func(a, b *wire.Forfeit) int { return cmp.Compare(a.Until, b.Until) })
	return slices.CompactFunc(all, func(a, b *wire.Forfeit) bool { return a.Until == b.Until })
}

// AfterRecoveries returns a stored outcome as it stands now (X7). The last recovery that concerns a commit decides,
// since it may have lost a part of an earlier one's revert.
func (s *State) AfterRecoveries(stored *Outcome) *Outcome {
	if stored == nil || stored.Refusal != nil {
		return stored
	}
	if s.gaveUp(stored.Timestamp) {
		return &Outcome{Timestamp: stored.Timestamp, Digest: stored.Digest, Refusal: errGivenUp}
	}
	for _, f := range slices.Backward(s.Forfeits) {
		if f.After < stored.Timestamp && stored.Timestamp <= f.Until {
			refusal := errInDoubt
			if f.Undone {
				refusal = errUndone
			}
			return &Outcome{Timestamp: stored.Timestamp, Digest: stored.Digest, Refusal: refusal}
		}
	}
	return stored
}
