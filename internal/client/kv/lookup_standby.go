package kv

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// A lookup waits so long for a standby's index to catch up with its rows.
const mirrorWait, mirrorPoll = 5 * time.Second, 20 * time.Millisecond

var errMirrorEnded = api.Errorf(api.Code_REFUSED, "the index is being taken over from the standby, or made anew: try again")

// onStandby sets the times of a page in a standby. That writes its entries after their rows, but deletes none. So its latest entries
// are a superset for any time that it has caught up with (N6).
func (p *pager) onStandby(ctx context.Context, record *wire.IndexRecord) (err error) {
	if p.certain = true; p.at == 0 {
		if err := p.moveUpFor(ctx, p.rows...); err != nil {
			return err
		}
	}
	for began := time.Now(); p.at > record.Mirror.Through && time.Since(began) < mirrorWait && pace.Sleep(ctx, mirrorPoll); {
		if record, err = p.Indexes.Whole(ctx, p.index.Name); err != nil {
			return err
		}
		if record.Mirror == nil || record.Index.Id != p.index.Id {
			return errMirrorEnded
		}
	}
	m := record.Mirror
	if p.entriesAt = m.EntriesAt; m.From <= p.at && p.at <= m.Through {
		return nil
	}
	refusal := api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: the standby's index %q covers %s to %s",
		hlc.Format(p.at), p.index.Name, hlc.Format(m.From), hlc.Format(m.Through))
	refusal.Windows = []*api.Window{{Start: m.From, End: m.Through}}
	return refusal
}
