package holder

import (
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// sweep counts, or physically removes, one page of a decided import's rows that will never show (I1). It also
// counts those of an undecided one (I8).
func (h *importer) sweep(c *Call) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	var searched mvcc.Searched
	if v := h.admitted(c, func(*Call, hlc.Timestamp) verdict {
		imp := h.state.Import(step.Import)
		if imp != nil && imp.Undecided() && step.Step == wire.ImportStep_CLEAR {
			return outOfStep(step, imp)
		}
		r, searched = h.begin(req, 0), h.searched[step.Import]
		covered := imp.Covered()
		if i := slices.IndexFunc(covered, r.span.Overlaps); i >= 0 {
			r.span = r.span.Intersect(covered[i])
			return h.log.awaitExclusive()
		}
		return h.stepDone(c, 0)
	}); v.stops() {
		return c.conclude(v)
	}
	imp := r.state.Import(step.Import)
	if imp.Undecided() {
		count, end, err := h.env.Engine.CountStaged(r.span, imp.Id, imp.Opened)
		if end == nil && err == nil {
			count, end, err = h.env.Engine.CountRows(r.span, undecided(imp), h.env.PageScanned, breaksFor(step))
		}
		return h.finish(c, r, &wire.Response{Skipped: count, Resume: resume(req, span.Span{Start: r.span.Start, End: end}, nil)}, err)
	}
	options := mvcc.LeftoverOptions{
		Import: imp.Id, StoredAbove: max(imp.Opened, 1) - 1, Outcomes: r.state.Committed,
		MaxScanned: h.env.PageScanned, Searched: searched,
	}
	// A purge's deletion moves up when it becomes dormant, so those that stayed need not be read.
	if imp.OnExisting == wire.ImportStep_PURGE && imp.Phase == command.Import_COMMITTED {
		options.StoredAbove, options.OnlyAbove = imp.Opened, true
	}
	left, err := h.env.Engine.Leftovers(r.span, options)
	if api.HasCode(err, api.Code_DAMAGED) && !options.OnlyAbove {
		// The older rows are read only to be measured, and no sound copy of them may ever come.
		options.OnlyAbove = true
		left, err = h.env.Engine.Leftovers(r.span, options)
	}
	if err == nil && h.noteSearched(imp.Id, left.Searched) {
		return h.finish(c, r, &wire.Response{AmongLive: true, Resume: req.Key}, nil)
	}
	page := span.Span{Start: r.span.Start, End: left.End}
	response := &wire.Response{Skipped: left.Rows, AmongLive: left.Keys != nil, Resume: resume(req, page, nil)}
	committed := r.state.Committed(step.Import) != 0
	if err != nil || step.Step == wire.ImportStep_COUNT || committed && left.Rows == 0 {
		return h.finish(c, r, response, err)
	}
	return h.locked(c, func(c *Call, now hlc.Timestamp) verdict {
		if h.log.exclusive != nil || h.version.Load() != r.version {
			return waitFor(again)
		}
		cmd := &command.Command{Timestamp: h.highWater.Next(now), Fresh: true, Clear: &command.Clear{
			Import: step.Import, Span: wire.NewSpan(page), Keys: left.Keys, Search: left.Rows > 0 && left.Keys == nil,
		}}
		if !committed {
			cmd.State = h.state.WithImport(step.Import, func(imp *command.Import) {
				imp.Uncover(page)
				if cheapToIntroduce(left) {
					imp.Stamp(page, cmd.Timestamp)
				}
			})
		}
		return h.proposeBulk(c, cmd, response)
	})
}

// noteSearched keeps how far a key's long history has been searched for an import's row, and reports whether more is left.
// No change of state makes that untrue, since an import that is swept gets no more rows.
func (h *importer) noteSearched(id uint64, searched mvcc.Searched) (more bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if searched.Key == nil {
		delete(h.searched, id)
		return false
	}
	if h.searched == nil {
		h.searched = map[uint64]mvcc.Searched{}
	}
	h.searched[id] = searched
	return true
}

// cheapToIntroduce reports whether an aborted import's page should be copied to the chain again (B5). No link
// holds the cleared rows, so that is a further guard, and may cost at most half of what was imported.
func cheapToIntroduce(left mvcc.Leftovers) bool { return left.LiveBytes <= left.Bytes/2 }
