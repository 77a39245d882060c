package holder

import (
	"cmp"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// This file decides whether the range's state lets a read be answered.
//
// A read takes the whole way: admitted for the lease and the times that it names, pick for its own time and its waits, and tell
// for what it may say of absent rows. The two short cuts, Peek and Hedge, keep no list of the state's conditions on that way.
// They serve only keys that are plain, and leave all others to it.

// isPlain reports whether nothing in the state holds back or refuses a read of the present. The span's end is empty for one key.
func (g *gate) isPlain(s span.Span) bool {
	for _, unplain := range g.unplain {
		if unplain.Contains(s.Start) || len(s.End) > 0 && unplain.Overlaps(s) {
			return false
		}
	}
	return true
}

// ofPresent reports whether a read's caller named no time. The request may have one all the same, which an earlier read has chosen.
func ofPresent(req *wire.Request) bool {
	return req.InTxn || req.Scan.GetOfPresent() || req.Get != nil && req.Get.Timestamp == 0 ||
		req.Scan != nil && req.Scan.Timestamp == 0 || req.History != nil && req.History.Timestamp == 0
}

// seesUpTo returns the latest time whose versions a get, scan or history must not miss.
func seesUpTo(req *wire.Request) hlc.Timestamp {
	named := cmp.Or(req.Get.GetTimestamp(), req.Scan.GetTimestamp(), req.History.GetTimestamp())
	if named == 0 {
		return hlc.Max
	}
	return max(named, req.Get.GetUncertainUntil(), req.Scan.GetUncertainUntil())
}

// awaitsImportsUpTo returns the latest vote of a promised import for which a read waits, given that it sees versions up to until.
// A read of the present waits for a restore however late that has voted, since it must not find the target empty meanwhile (I10).
func (h *core) awaitsImportsUpTo(req *wire.Request, s span.Span, until hlc.Timestamp) hlc.Timestamp {
	if !h.promised || !ofPresent(req) || !keys.Users.Contains(s.Start) {
		return until
	}
	upTo := seesUpTo(req)
	if h.state.Undecided(s.Start, s.End, func(imp *command.Import) bool { return imp.Promised() && imp.ReservedBy(upTo) }) != nil {
		return hlc.Max
	}
	return until
}

// tell is finish for a get, scan or history whose response says that some keys have no rows but those that it gives.
func (h *core) tell(c *Call, r reading, of span.Span, response *wire.Response, err error) Wait {
	if err == nil {
		err = checkFilled(r.state, of, seesUpTo(c.Request))
	}
	if err == nil && r.at < r.restored && ofPresent(c.Request) {
		err = checkNotOvertaken(c.Request, r, of)
	}
	return h.finish(c, r, response, err)
}

// checkFilled refuses to tell a reader that keys have no rows while a restore is bringing them (I10). The span's end is
// empty for one key. Once the restore is promised, other ranges may show it, so reads wait for its outcome instead (I2).
func checkFilled(state *command.State, s span.Span, upTo hlc.Timestamp) error {
	imp := state.Undecided(s.Start, s.End, func(imp *command.Import) bool { return !imp.Promised() && imp.ReservedBy(upTo) })
	if imp == nil || !keys.Users.Contains(s.Start) {
		return nil
	}
	return api.Errorf(api.Code_SPAN_BUSY, "job %d, a restore, is still filling the keys that this read covers, from %q on: wait until it has ended", imp.Id, keys.Bare(s.Start))
}

// checkNotOvertaken is checkFilled for a read of the present that took its time during a restore, and is answered after the commit.
// A standby's present is not of its own history, so no restore of its own lies around it.
func checkNotOvertaken(req *wire.Request, r reading, s span.Span) error {
	seen := max(r.at, uncertainUntil(req.Get.GetTimestamp(), req.Get.GetUncertainUntil()), uncertainUntil(req.Scan.GetTimestamp(), req.Scan.GetUncertainUntil()))
	imp := r.state.RestoredOver(s, seen)
	if imp == nil || !keys.Users.Contains(s.Start) || r.state.AsStandby() != nil {
		return nil
	}
	kind := "read"
	if req.Scan != nil {
		kind = "scan"
	}
	return api.Errorf(api.Code_SPAN_BUSY, "job %d, a restore, was filling the keys from %q on when this %s began: %[3]s again", imp.Id, keys.Bare(s.Start), kind)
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
