package holder

import "github.com/tallowmere/waybill/internal/ranges/command"

// recordLoss makes a range whose disks were all put back count as recovered (F4), and reports whether that is still to apply.
// A lease's first Tick comes before its first request, so nothing is served in between.
func (h *core) recordLoss() (unrecorded bool) {
	if h.env.LostUntil == nil {
		return false
	}
	until := h.env.LostUntil(h.state.Range)
	if until <= h.state.KnownFrom {
		return false
	}
	// A frozen range's state is on its way to its neighbour, which has the same stores.
	if h.pause == nil && !h.frozen {
		state := h.state.CloneVT()
		state.KnownFrom = until
		h.change(&command.Command{State: state})
	}
	return true
}
