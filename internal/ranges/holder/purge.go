package holder

import (
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// calmPages is how many times larger a page may be if no write is likely to wait behind it. It then goes as a file.
const calmPages = 32

// stageDeletions gives an import a hidden deletion for each row of one page that its rule dooms (I11). Like any
// deletion, it goes on for a while when a disk is nearly full.
func (h *importer) stageDeletions(c *Call) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	var bulks uint64
	var newest, lately hlc.Timestamp
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) verdict {
		lately = hlc.Add(now, -time.Second)
		r, bulks, newest = h.begin(req, 0), h.log.bulks, h.newest
		return h.readyToDelete(step, r)
	}); v.stops() {
		return c.conclude(v)
	}
	imp, upTo := r.state.Import(step.Import), hlc.Max
	if imp.OnExisting == wire.ImportStep_PURGE || imp.Guarded() {
		upTo = imp.UnchangedSince
	}
	pageBytes := h.env.Engine.SmallBytes()
	if step.Calm && newest <= imp.Opened {
		pageBytes *= calmPages
	}
	page, err := h.env.Engine.PlanPurge(r.span, mvcc.PurgeOptions{
		Import: imp.Id, Opened: imp.Opened, UpTo: upTo, Outcomes: r.state.Committed, Author: step.Author,
		MaxBytes: pageBytes, MaxScanned: h.env.PageScanned,
	})
	if err == nil && imp.Guarded() {
		err = h.refuseWritten(r, imp, imp.UnchangedSince, page.Later)
	}
	response := &wire.Response{Counted: page.Deletions, AmongLive: newest > max(imp.Opened, lately), Resume: resume(req, r.span, page.Resume)}
	if err != nil || len(page.Block) == 0 {
		return h.finish(c, r, response, err)
	}
	if err := h.env.takeRoom(r.state.Range, len(page.Block), true); err != nil {
		return c.fail(err)
	}
	r.at = imp.Opened
	cmd, err := h.pack(imp.Id, r, page.Block)
	if err != nil {
		return c.fail(err)
	}
	return h.locked(c, func(c *Call, _ hlc.Timestamp) verdict {
		// Another copy of this request may have been answered meanwhile. Its count must stay that of all the page's deletions.
		if h.log.exclusive != nil || h.log.bulks != bulks || h.version.Load() != r.version {
			return waitFor(again)
		}
		return h.proposeBulk(c, cmd, response)
	})
}

// readyToDelete waits until the engine has every version that may commit at or below the import's position.
func (h *importer) readyToDelete(step *wire.ImportStep, r reading) verdict {
	imp := h.state.Import(step.Import)
	switch {
	case imp == nil || imp.Phase != command.Import_OPEN:
		return outOfStep(step, imp)
	case imp.OnExisting != wire.ImportStep_PURGE && imp.OnExisting != wire.ImportStep_REPLACE_SPAN, len(imp.Covered().Gaps(r.span)) > 0:
		return refuse(api.Errorf(api.Code_REFUSED, "job %d has not begun to purge or replace these keys", imp.Id))
	case h.state.Awaits(r.span.Start, r.span.End, imp.Opened):
		return waitFor(soon)
	}
	if v := h.drained(imp); v.stops() {
		return v
	}
	return h.log.awaitExclusive()
}
