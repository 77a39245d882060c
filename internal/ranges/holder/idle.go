package holder

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// idle is [Holder.Idle].
func (h *reader) idle(s span.Span, since, until hlc.Timestamp) (idle span.Span) {
	c := &Call{Request: &wire.Request{Key: s.Start, End: s.End}}
	h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		if h.newest > since || h.state.Refuses(command.FollowFrom, since, s) != command.Own || h.state.LearntSince(since) || h.reach(c.Request, since, now).stops() {
			return verdict{}
		}
		if r, v := h.pick(c, now, until, 0); !v.stops() {
			idle = r.span
		}
		return verdict{}
	})
	return idle
}
