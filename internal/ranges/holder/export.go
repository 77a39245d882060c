package holder

import (
	"cmp"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	exportMetClear   = probe.New("export_waited_for_clear")
	exportIdle       = probe.New("export_skipped_idle_range")
	exportIntroduced = probe.New("export_introduced_cleared_span")
)

// export reads one page for a backup or a change feed. It is a read at its end (B1, F1).
//
// A clear is stamped above the high-water mark and an export waits for one at or below its end. So an export
// either sees the stamp with the cleared rows gone, or ends below the stamp and leaves it to the next
// link (B5).
func (h *reader) export(c *Call) Wait {
	req, export := c.Request, c.Request.Export
	if export.End == 0 || export.Start > export.End || len(req.End) == 0 {
		return c.fail(api.Errorf(api.Code_INVALID, "an export needs a span, and an end at or after its start"))
	}
	var r reading
	var newest hlc.Timestamp
	v := h.admitted(c, func(c *Call, now hlc.Timestamp) (v verdict) {
		if export.Witnessed && !h.state.HasWitnessed(export.End, req.Span().Intersect(h.state.Range.Span())) {
			return respond(&wire.Response{Diverged: true})
		}
		// B6: versions that the link needs may be gone.
		if v = h.reach(c.Request, export.Start, now); v.stops() {
			return v
		}
		if r, v = h.pick(c, now, export.End, 0); v.stops() {
			return v
		}
		if p := h.log.exclusive; p != nil && p.command.Clear != nil && p.command.Timestamp <= export.End {
			exportMetClear.Hit()
			return waitFor(Until(p.ended()))
		}
		newest = h.newest
		return verdict{}
	})
	if v.stops() {
		return c.conclude(v)
	}
	piece, introduce := r.span, export.Introduce
	if !introduce && export.Below == 0 && !export.ChangesOnly {
		if piece, introduce = r.state.ClearedSince(export.Start, r.span); introduce {
			exportIntroduced.Hit()
		}
	}
	onlyWrites := !r.state.LearntSince(export.Start)
	var page mvcc.ExportPage
	var err error
	idle := export.Start == export.End || onlyWrites && newest <= export.Start
	if idle && !introduce {
		exportIdle.Hit()
	} else {
		page, err = h.env.Engine.Export(piece, mvcc.ExportOptions{
			Start: export.Start, End: export.End, Below: export.Below, Introduce: introduce, Authors: export.Authors,
			Outcomes: r.state.Committed, StoredAbove: r.state.StoredAbove(export.Start), OnlyWrites: onlyWrites,
			MaxBytes:   cmp.Or(int(export.MaxBytes), h.env.PageBytes),
			MaxScanned: cmp.Or(int(export.MaxScanned), h.env.PageScanned),
		})
	}
	// A majority had synced each version before it could be read, and said so with their positions (F3).
	var reached []*wire.Reached
	if export.ChangesOnly && h.env.Reached != nil {
		reached = h.env.Reached(r.state.Range)
		now := max(h.env.Clock.Now(), r.at)
		for _, run := range reached {
			run.HeardAt = now
		}
	}
	return h.finish(c, r, &wire.Response{
		Timestamp: r.at, Oldest: r.state.OldestIn(r.span), Block: page.Block, Introduced: introduce,
		Resume: resume(req, piece, page.Resume), ResumeBelow: page.ResumeBelow, Skipped: uint64(page.Scanned), Reached: reached,
	}, err)
}
