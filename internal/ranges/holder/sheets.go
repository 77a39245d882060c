package holder

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// ingestSheets is ingest for a restore into empty keys, where no row needs a decision of its own. It takes all the
// sheets or none. ready has let the step in, as r.
func (h *importer) ingestSheets(c *Call, r reading, ready func(*Call, hlc.Timestamp) verdict) Wait {
	req, step := c.Request, c.Request.ImportStep
	imp := r.state.Import(step.Import)
	if !imp.Reserves() || imp.Guarded() || !r.span.Equal(req.Span()) || !keys.Users.Covers(r.span) || len(imp.Covered().Gaps(r.span)) > 0 {
		return h.finish(c, r, &wire.Response{Resume: req.Key}, nil)
	}
	if err := h.env.takeRoom(r.state.Range, len(step.Block), true); err != nil {
		return c.fail(err)
	}
	// The command's other fields are its span and some numbers.
	const numbersBytes = 256
	head := make([]byte, len(r.span.Start)+len(r.span.End)+numbersBytes)
	room, err := h.env.Engine.TableOfSheets(head, step.Block, r.span, r.at, step.Import)
	if err != nil {
		return c.fail(err)
	}
	cmd := &command.Command{Timestamp: r.at, Ingest: &command.Ingest{Import: step.Import, Span: wire.NewSpan(r.span)}, Table: room[len(head):]}
	return h.locked(c, func(c *Call, now hlc.Timestamp) verdict {
		if v := ready(c, now); v.stops() {
			return v
		}
		if h.version.Load() != r.version {
			return waitFor(again)
		}
		if v := h.log.room(); v.stops() {
			return v
		}
		return h.propose(&proposal{command: cmd, encoded: room, call: c, response: &wire.Response{}})
	})
}
