package rescue

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

// Releases before protocol 5 stored no receipts, so nothing names the commits of theirs whose outcomes a survivor lacks. Nor does anything
// say whether there are any: a range of own IDs that was idle looks like one that lagged. So a recovery neither guesses a whole time
// from that range, nor goes on unasked (X7).

// repeatTime is how long an outcome under an own ID answers repeats.
const repeatTime = wire.OwnIDTime + time.Hour

// olderUntil returns a time by which a store's cluster had left such releases behind, hlc.Max if it may not have, or zero.
// Release c0f6c2cb noted that only in the policy's row, whose past the store may not have. So its stores count as older too.
func olderUntil(store share.Store, heard *wire.Policy) (hlc.Timestamp, error) {
	if heard.GetClusterVersion() < protocol.V6 {
		return hlc.Max, nil
	}
	if store.Identity.ReceiptsFrom != 0 {
		return store.Identity.ReceiptsFrom, nil
	}
	next := hlc.Max
	for below := hlc.Max; below != 0; {
		rows, resume, err := store.Engine.History(policy.Key(), 0, hlc.Max, below, 0, func(uint64) hlc.Timestamp { return 0 })
		if err != nil {
			return 0, err
		}
		for _, row := range rows {
			stored := &wire.Policy{}
			if err := stored.UnmarshalVT(row.Value); err != nil {
				return 0, err
			}
			if stored.ClusterVersion < protocol.V5 {
				return next, nil
			}
			next = row.Timestamp
		}
		below = resume
	}
	return 0, nil
}

// CheckOlderCommits refuses a plan, whole or partial, after which a repeat of such a release's commit could apply twice.
func (p *Plan) CheckOlderCommits() error {
	var until, now hlc.Timestamp = 0, hlc.Max
	for _, s := range p.surveys {
		until, now = max(until, s.OlderUntil), min(now, s.Taken)
	}
	if until < hlc.Add(now, -repeatTime) {
		return nil
	}
	for _, c := range p.Admitted() {
		if c.From != nil && c.Span.Overlaps(keys.Txns) && c.From.Floor < until {
			return refuse("the cluster has lately run a release before %s, so nothing tells whether commits under callers' own IDs have lost "+
				"their outcomes, and repeats could apply twice: add --allow-repeats if no caller will repeat an ID from before the loss, "+
				"or restore a backup into a new cluster", protocol.OldestRelease)
		}
	}
	return nil
}
