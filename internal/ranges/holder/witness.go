package holder

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// witness records a link in the log, behind every version up to the link's end. It is a read at that end,
// and raises the floor to it. So a replica that has the record has exactly the history that the link gets,
// whatever became of the disks and clocks since (B10).
func (h *reader) witness(c *Call, now hlc.Timestamp) verdict {
	req, link := c.Request, c.Request.Witness
	if link.End == 0 || len(req.End) == 0 {
		return refuse(api.Errorf(api.Code_INVALID, "a link to witness needs a span and an end"))
	}
	// The record needs no history, and that of the cluster's own tables may be shorter than a backup takes.
	r, v := h.pick(c, now, max(link.End, h.state.Oldest), 0)
	if v.stops() {
		return v
	}
	if v := h.log.awaitExclusive(); v.stops() {
		return v
	}
	response := &wire.Response{Resume: resume(req, r.span, nil), Diverged: link.Parent != 0 && !h.state.HasWitnessed(link.Parent, r.span)}
	response.Recovered, response.SharedUntil = h.state.RecoveredIn(r.span), h.sharedUntil(r.span)
	if h.env.Reached != nil {
		response.Reached = h.env.Reached(h.state.Range)
	}
	cmd := &command.Command{Timestamp: link.End}
	if link.LossFound {
		cmd.State = h.state.CloneVT()
		cmd.State.LossFound = max(cmd.State.LossFound, link.End)
	} else {
		cmd.State = h.state.WithWitnessed(link, r.span)
	}
	h.log.exclusive = &proposal{command: cmd, call: c, response: response}
	return h.propose(h.log.exclusive)
}
