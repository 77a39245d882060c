package holder

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// idle is [Holder.Idle].
func (h *reader) idle(s span.Span, since, until hlc.Timestamp) (idle span.Span) {
	c := &Call{Request: &wire.Request{Key: s.Start, End: s.End, Export: &wire.Export{Start: since, End: until, ChangesOnly: true}}}
	h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		if h.newest > since || h.state.LearntSince(since) || h.reach(c.Request, since, now).stops() {
			return verdict{}
		}
		if r, v := h.pick(c, now, until, 0); !v.stops() {
			idle = r.span
		}
		return verdict{}
	})
	return idle
}
