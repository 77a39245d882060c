package holder

import (
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// This file has what a range does once its cluster stops its writes for a standby (S13). What has been decided still applies.

// checkStopped is for a request that may lead to a new commit. It runs under mu.
func (h *core) checkStopped(c *Call) (wait bool, refusal error) {
	req := c.Request
	// Only a recovery anchors users' keys in the cluster's own tables, and nothing can be read until that is done.
	if h.env.Writable == nil || !keys.BackedUp.Contains(req.Key) || req.Prepare != nil && keys.Systems.Contains(req.Prepare.Id.Anchor) {
		return false, nil
	}
	return h.env.Writable(h.state.Stopped)
}

// unlessStopped is checkStopped for an import's next phase.
func (h *core) unlessStopped(c *Call, enter func() verdict) verdict {
	if wait, refusal := h.checkStopped(c); wait {
		return waitFor(soon)
	} else if refusal != nil {
		return refuse(refusal)
	}
	return enter()
}

// stopWrites stores a stop, and then reads the present. That waits for the range's parts and promised imports.
func (h *reader) stopWrites(c *Call) Wait {
	since := c.Request.StopWrites.Since
	if v := h.admitted(c, func(*Call, hlc.Timestamp) verdict {
		if h.state.Stopped >= since {
			return verdict{}
		}
		state := h.state.CloneVT()
		state.Stopped = since
		return h.change(&command.Command{State: state})
	}); v.stops() {
		return c.conclude(v)
	}
	return h.observe(c)
}
