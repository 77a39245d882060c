package holder

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// checkFilled refuses to tell a reader that keys have no rows while a restore is bringing them (I10). The span's end is
// empty for one key. Once the restore is promised, other ranges may show it, so reads wait for its outcome instead (I2).
func (h *core) checkFilled(state *command.State, s span.Span, upTo hlc.Timestamp) error {
	imp := state.Undecided(s.Start, s.End, func(imp *command.Import) bool { return imp.Reserves() && !imp.Promised() && imp.Opened <= upTo })
	if imp == nil || !keys.Users.Contains(s.Start) {
		return nil
	}
	return api.Errorf(api.Code_SPAN_BUSY, "job %d, a restore, is still filling the keys that this read covers, from %q on: wait until it has ended", imp.Id, keys.Bare(s.Start))
}

// checkNotOvertaken is checkFilled for a scan of the present that began during a restore, and has come to its keys only after the commit.
func checkNotOvertaken(state *command.State, s span.Span, began hlc.Timestamp) error {
	imp := state.RestoredOver(s, began)
	if imp == nil || !keys.Users.Contains(s.Start) {
		return nil
	}
	return api.Errorf(api.Code_SPAN_BUSY, "job %d, a restore, was filling the keys from %q on when this scan began: scan again", imp.Id, keys.Bare(s.Start))
}

// seesUpTo returns the latest time whose versions a read must not miss.
func seesUpTo(ts, uncertainUntil hlc.Timestamp) hlc.Timestamp {
	if ts == 0 {
		return hlc.Max
	}
	return max(ts, uncertainUntil)
}

// toldOf returns the keys of a page of which it tells its reader: one that has reached its limit says nothing beyond its last row.
// But the limit of a long scan's page may be the node's own, and its reader then goes on.
func toldOf(page span.Span, scan *wire.Scan, found []*wire.Row) span.Span {
	if scan.Limit == 0 || scan.Long || len(found) < int(scan.Limit) {
		return page
	}
	return pageSpan(page, scan.Reverse, found[len(found)-1].Key)
}

func absent(v rows.Entry) bool { return v.Timestamp == 0 || v.Deleted }
