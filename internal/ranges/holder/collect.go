package holder

import (
	"bytes"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// History says how much of a range's past is left. It can have garbage only if Written is above Collected.
type History struct {
	// Oldest is the earliest time at which the range can be read.
	Oldest hlc.Timestamp
	// Collected is what Oldest was when a collection last reached the end of the range.
	Collected hlc.Timestamp
	// Written is at or above the time at which each version appeared.
	Written hlc.Timestamp
	// Importing says that an undecided import may yet add versions.
	Importing bool
}

// History returns how much of the range's past is left.
func (h *Holder) History() History {
	h.mu.Lock()
	defer h.mu.Unlock()
	history := History{Oldest: h.state.Oldest, Collected: h.state.Collected, Written: h.newest}
	for _, imp := range h.state.Imports {
		history.Written = max(history.Written, h.state.Committed(imp.Id))
		history.Importing = history.Importing || imp.Undecided()
	}
	return history
}

// collect raises the oldest readable time in one command and removes versions in later ones, so that a
// read under way notices the first before it can be harmed by the others.
func (h *Holder) collect(c *Call) Wait {
	req, oldest := c.Request, c.Request.Collect.Oldest
	var r reading
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) verdict {
		if len(req.End) == 0 || oldest > now {
			return refuse(api.Errorf(api.Code_INVALID, "a collection needs a span, and a time in the past"))
		}
		if oldest > h.state.Oldest || len(h.state.Deeper) > 0 {
			// The caller has asked what the backups need, but only of the keys and the time that it names (B8).
			if oldest < h.state.Oldest || h.state.Merged != 0 && !req.Span().Covers(h.state.Range.Span()) {
				return refuse(api.Errorf(api.Code_REFUSED, "range %d has merged since the collection was planned", h.state.Range.Id))
			}
			return h.change(&command.Command{State: withOldest(h.state, oldest)})
		}
		r = h.begin(req, 0)
		return h.turn()
	}); v.stops() {
		return c.conclude(v)
	}
	end, err := h.env.Engine.PageEnd(r.span, h.env.PageScanned)
	if err != nil {
		return h.finish(c, r, nil, err)
	}
	page := span.Span{Start: r.span.Start, End: end}
	return h.locked(c, func(c *Call, _ hlc.Timestamp) verdict {
		if h.log.exclusive != nil || h.version.Load() != r.version {
			return waitFor(again)
		}
		cmd := &command.Command{Collect: wire.NewSpan(page)}
		if bytes.Equal(page.End, h.state.Range.End) {
			cmd.State = h.state.CloneVT()
			cmd.State.Collected = cmd.State.Oldest
		}
		return h.proposeBulk(c, cmd, &wire.Response{Oldest: h.state.Oldest, Resume: resume(req, page, nil)})
	})
}

// withOldest also forgets the aborted imports that no export can be asked about any more.
func withOldest(state *command.State, oldest hlc.Timestamp) *command.State {
	next := state.CloneVT()
	next.Oldest, next.Deeper = oldest, nil
	next.Forget(func(imp *command.Import) bool {
		return imp.Phase == command.Import_FENCED && len(imp.Spans) == 0 && max(imp.Timestamp, imp.Cleared) < oldest
	})
	return next
}
