package holder

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// recordLoss makes a range whose disks were all put back count as recovered (F4), and reports whether that is still to apply.
// A lease's first Tick comes before its first request, so nothing is served in between.
func (h *core) recordLoss() (unrecorded bool) {
	if h.env.LostUntil == nil {
		return false
	}
	until := h.env.LostUntil(h.state.Range)
	if h.state.HasNotedLoss(until) {
		return false
	}
	// A frozen range's state is on its way to its neighbour, which has the same stores.
	if h.pause == nil && !h.frozen {
		state := h.state.CloneVT()
		state.WentBack(until)
		h.change(&command.Command{State: state})
	}
	return true
}

// Outrank takes the range into an era after that of a lost generation, unless it has changed from d or is about to.
func (h *Holder) Outrank(d *wire.Descriptor, lost uint64) {
	c := &h.core
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped || c.frozen || c.state.Merge != nil || c.state.Range.Generation != d.Generation {
		return
	}
	state := c.state.CloneVT()
	state.Range.Generation = lost + wire.Era
	c.change(&command.Command{State: state})
}

// noteRestore has the range's next state say that its rows up to a time came from another cluster.
func noteRestore(next *command.State, until hlc.Timestamp) {
	next.RestoredUntil = max(next.RestoredUntil, until)
}
