package holder

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// A range of rows takes no put that lacks its entries (N1), and one of entries serves lookups only while their index is whole (N2).

// checkIndexes holds a request against those two rules. It runs under mu.
func (h *core) checkIndexes(req *wire.Request) error {
	switch t := cmp.Or(req.Commit.GetTxn(), req.Prepare.GetTxn()); {
	case h.outdated() != nil && (t != nil || req.Get != nil || req.Scan != nil || req.History != nil || req.Export != nil):
		return api.Errorf(api.Code_UNAVAILABLE, "the range has lost writes, and serves again once lookups in the index %q have stopped", h.outdated().Name)
	case keys.IsEntry(req.Key) && t != nil:
		return h.checkLookups(t.Reads, t.ReadTimestamp)
	case keys.IsEntry(req.Key) && req.Refresh != nil:
		return h.checkLookups([]*wire.Span{{Start: req.Key, End: req.End}}, req.Refresh.From)
	case req.Scan.GetOfIndex():
		_, id, _ := keys.CutIndex(req.Key)
		return cmp.Or(h.checkWhole(id, cmp.Or(req.Scan.Timestamp, hlc.Max)), h.checkRowsFilled(req))
	case req.Scan.GetOfMirror() != 0 && h.state.LostUntil >= req.Scan.OfMirror:
		return api.Errorf(api.Code_REFUSED, "the standby's index may have lost entries, and will be filled again")
	case req.Get != nil || len(h.state.Indexes) == 0 || !keys.IsUser(req.Key):
		return nil
	case t != nil && !req.Recovers():
		return h.checkMarks(t.Indexes, func(x *command.IndexState) bool {
			return slices.ContainsFunc(t.Writes, func(w *wire.Write) bool { return w.Kind == wire.Write_PUT && x.Index.Covers(w.Key) })
		})
	case req.ImportStep != nil:
		return h.checkImportsEntries(req.ImportStep, req.Span().Intersect(h.bounds))
	}
	return nil
}

// outdated is that of the state, for every read. A lookup that finds nothing never comes here, so the rows must wait for it to be refused (N5).
func (h *core) outdated() *wire.Index {
	if len(h.eras) == 0 { // A loss makes one.
		return nil
	}
	return h.state.Outdated()
}

// checkMarks fails if the range has a mark that a request needs and does not list.
func (h *core) checkMarks(listed []uint64, needs func(*command.IndexState) bool) error {
	var lacking wire.LacksEntries
	for _, x := range h.state.Indexes {
		if !slices.Contains(listed, x.Index.Id) && needs(x) {
			lacking = append(lacking, x.Index)
		}
	}
	if len(lacking) > 0 {
		return lacking
	}
	return nil
}

// checkImportsEntries lets an import go without an index's entries only if it had begun before the mark, which then waits for it.
func (h *core) checkImportsEntries(step *wire.ImportStep, s span.Span) error {
	imp := h.state.Import(step.Import)
	switch {
	case step.Step == wire.ImportStep_FOLLOW && h.standby == nil:
		return api.Errorf(api.Code_REFUSED, "a standby has only the indexes of its primary, and this cluster has %q: drop it first", h.state.Indexes[0].Index.Name)
	case step.Step == wire.ImportStep_BEGIN && step.OnExisting != wire.ImportStep_PURGE && imp.GetPhase() == command.Import_OPEN:
		return h.checkMarks(step.Indexes, func(x *command.IndexState) bool {
			rows := s.Intersect(x.Index.Rows())
			return !rows.Empty() && len(imp.Covered().Gaps(rows)) > 0
		})
	case step.Step == wire.ImportStep_INGEST && imp != nil && imp.Phase == command.Import_OPEN && imp.OnExisting != wire.ImportStep_PURGE:
		return h.checkMarks(step.Indexes, func(x *command.IndexState) bool { return imp.Opened > x.Marked && s.Overlaps(x.Index.Rows()) })
	}
	return nil
}

// checkLookups makes a conflict of a transaction's lookup whose index has ended since, as rows may then have come without entries.
func (h *core) checkLookups(reads []*wire.Span, at hlc.Timestamp) error {
	for _, read := range reads {
		if !keys.IsEntry(read.Start) || !h.bounds.Overlaps(read.Span()) {
			continue
		}
		for _, id := range keys.IndexesIn(read.Span().Intersect(h.bounds)) {
			if err := h.checkWhole(id, at); err != nil {
				return api.Errorf(api.Code_CONFLICT, "the transaction's lookup no longer holds: %s", api.AsError(err).Message)
			}
		}
	}
	return nil
}

func (h *core) checkWhole(id uint64, at hlc.Timestamp) error {
	switch x := h.state.Index(id); {
	case x.GetWholeFrom() == 0 || x.Ended != 0, x.WholeFrom <= x.Closed:
		return api.Errorf(api.Code_REFUSED, "the index has been dropped, or is being filled")
	case h.state.LostUntil >= x.Index.Created:
		return api.Errorf(api.Code_REFUSED, "the index %q may have lost entries, and will be filled again", x.Index.Name)
	case at < x.WholeFrom:
		err := api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: the index %q is whole from %s on", showTime(at), x.Index.Name, showTime(x.WholeFrom))
		err.Windows = []*api.Window{{Start: x.WholeFrom, End: max(x.WholeFrom, h.env.Clock.Now())}}
		return err
	}
	return nil
}

// checkRowsFilled is checkFilled and checkNotOvertaken for a lookup, which asks no range of rows unless it finds an entry (I10).
// Unlike a scan it is refused until the outcome is known.
func (h *core) checkRowsFilled(req *wire.Request) error {
	seen, own := seesUpTo(req), req.Scan.OfRows
	fills := func(imp *command.Import) bool {
		if imp.Fills == nil || imp.Opened > seen {
			return false
		}
		return len(own) == 0 || slices.ContainsFunc(own, func(rows *wire.Span) bool { return rows.Span().Overlaps(imp.Fills.Span()) })
	}
	if imp := h.state.Undecided(req.Key, req.End, fills); imp != nil {
		return api.Errorf(api.Code_SPAN_BUSY, "job %d, a restore, is still filling keys that this lookup covers: wait until it has ended", imp.Id)
	}
	if imp := h.state.CommittedAfter(req.Span(), seen, fills); imp != nil && ofPresent(req) {
		return api.Errorf(api.Code_SPAN_BUSY, "job %d, a restore, was filling keys that this lookup covers when it took its time: read again", imp.Id)
	}
	return nil
}

func (h *importer) indexStep(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.IndexStep
	if v := h.adopt(step.Timestamp); v.stops() {
		return v
	}
	ts := max(h.highWater.Next(now), step.Timestamp)
	change := func(edit func(*command.IndexState)) verdict {
		return h.change(&command.Command{Timestamp: ts, State: h.state.WithIndex(step.Index, edit)})
	}
	switch x := h.state.Index(step.Index.Id); {
	case step.Step == wire.IndexStep_MARK && x == nil:
		return change(func(x *command.IndexState) { x.Marked = ts })
	case step.Step == wire.IndexStep_MARK:
		rows := step.Index.Rows()
		if imp := h.state.Undecided(rows.Start, rows.End, func(imp *command.Import) bool { return imp.Opened <= x.Marked }); imp != nil {
			return refuse(api.Errorf(api.Code_SPAN_BUSY, "waiting for job %d", imp.Id))
		}
	// A range forgets an end that has left its history, so an OPEN from before then may come after one.
	case step.Step == wire.IndexStep_OPEN && (x.GetEnded() != 0 || step.Timestamp <= x.GetClosed() || x.GetWholeFrom() == 0 && step.Timestamp < h.state.Oldest):
		return refuse(api.Errorf(api.Code_CONFLICT, "the index %q may have been dropped", step.Index.Name))
	case step.Step == wire.IndexStep_OPEN && x.GetWholeFrom() <= x.GetClosed():
		return change(func(x *command.IndexState) { x.WholeFrom = step.Timestamp })
	case step.Step == wire.IndexStep_CLOSE && x.GetClosed() < step.Timestamp:
		return change(func(x *command.IndexState) { x.Closed = step.Timestamp })
	case step.Step == wire.IndexStep_END && x.GetEnded() == 0:
		return change(func(x *command.IndexState) { x.Ended = ts })
	case step.Step == wire.IndexStep_UNMARK && x != nil:
		return h.change(&command.Command{Timestamp: ts, State: h.state.WithoutIndex(step.Index.Id)})
	}
	if v := h.awaitEarlier(c); v.stops() {
		return v
	}
	// Through the log, since a holder that has been replaced unawares does not know the range's latest commits.
	return h.confirm(c, &wire.Response{Timestamp: ts, Resume: resume(c.Request, h.state.Range.Span(), nil)})
}

// awaitEarlier waits for the parts that were prepared before the call got this far. They may commit at any later time.
func (h *importer) awaitEarlier(c *Call) verdict {
	if c.merged != h.merged {
		c.merged, c.arrival = h.merged, 0
	}
	arrival := h.arrived(c)
	if in := h.txns.Intents.Find(func(in *txn.Intent) bool {
		return in.Part != nil && in.Part.Vote <= arrival && holdsUp(in.Part, c.Request.IndexStep)
	}); in != nil {
		return await(in.Gone())
	}
	return verdict{}
}

// holdsUp reports whether a step depends on an earlier part. Rows that went back wait for END and UNMARK (N5), and their writers'
// other parts wait for those rows. Such parts keep coming, so the two steps would never end if they waited for all.
func holdsUp(part *command.Part, step *wire.IndexStep) bool {
	switch step.Step {
	case wire.IndexStep_END:
		entries := step.Index.Entries()
		return slices.ContainsFunc(part.Reads, func(read *wire.Span) bool { return entries.Overlaps(read.Span()) })
	case wire.IndexStep_UNMARK:
		return false
	default:
		return true
	}
}
