package holder

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// This file has the steps by which a range that has rows becomes a standby's (S14, S15).

// checkReaches fails unless the range can still tell its state at a time from all that came later.
func (h *importer) checkReaches(at hlc.Timestamp) error {
	switch lost := max(h.state.LostUntil, h.state.LossFound); {
	case at < h.state.Oldest:
		return api.Errorf(api.Code_REFUSED, "its history begins at %s, after the shared time %s", showTime(h.state.Oldest), showTime(at))
	case lost > at:
		return api.Errorf(api.Code_REFUSED, "it was recovered, or found its disks put back, at %s", showTime(lost))
	}
	return nil
}

func (h *importer) prove(c *Call, _ hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	if err := h.checkReaches(step.Timestamp); err != nil {
		return refuse(err)
	}
	if !h.state.Shares(step.Timestamp, step.LinkEnds, c.Request.Span().Intersect(h.state.Range.Span())) {
		return refuse(api.Errorf(api.Code_REFUSED, "range %d has no proof of its history up to %s, as when its disks were put back",
			h.state.Range.Id, showTime(step.Timestamp)))
	}
	return h.stepTaken(c)
}

// giveUp ends the range's own history, so that its versions after the shared time can be removed. The stop in its log shows that
// this is the range which was proved, and whose writes were saved.
func (h *importer) giveUp(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	switch s := h.standing(step); {
	case s.GetGivingUp():
		return verdict{}
	case s != nil:
		return h.stepTaken(c) // Later versions are the chain's.
	case h.standby != nil || h.state.Standby.GetCreated() > step.Created || h.state.Stopped < step.Stopped || h.checkReaches(step.Timestamp) != nil:
		return h.refuseStep(step)
	}
	if imp := h.state.Undecided(h.bounds.Start, h.bounds.End, func(*command.Import) bool { return true }); imp != nil {
		return refuse(api.Errorf(api.Code_SPAN_BUSY, "job %d has yet to be undone", imp.Id))
	}
	if in := h.txns.Intents.Find(func(*txn.Intent) bool { return true }); in != nil {
		return await(in.Gone())
	}
	// The chain's tables may survive a crash that loses the state before them (R2), so this one is flushed.
	return h.change(&command.Command{State: h.state.Rejoined(step.Import, step.Created, step.Timestamp, h.highWater.Present(now)), Flush: true})
}

// rejoin lets the chain's versions in. Its empty clear has the caches forget the rows of the imports that were given up.
func (h *importer) rejoin(c *Call, _ hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	switch s := h.standing(step); {
	case s == nil:
		return h.refuseStep(step)
	case !s.GivingUp:
		return h.stepTaken(c)
	}
	forget := &command.Clear{Import: step.Import, Span: wire.NewSpan(h.state.Range.Span()), Mirrored: true}
	return h.change(&command.Command{State: h.state.WithStandby(func(s *command.Standby) { s.GivingUp = false }), Clear: forget})
}
