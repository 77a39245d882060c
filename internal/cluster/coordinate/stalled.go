package coordinate

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// An attempt is stalled while it waits for a range that has no holder. More time does not help it, and the range may
// never be back, so it keeps nothing that others wait for.

var probeHandedBack = probe.New("stalled_commit_gave_up_its_room")

func (c *Coordinator) stalled(w *wait) bool { return slices.ContainsFunc(w.keys, c.router.Absent) }

// Stalled reports whether an attempt is being made here, and is stalled.
func (c *Coordinator) Stalled(attempt *wire.Attempt) bool {
	c.callers.mu.Lock()
	defer c.callers.mu.Unlock()
	return slices.ContainsFunc(c.callers.waiting[attempt.GetNonce()], c.stalled)
}

// MakeRoom hands the large transactions that are stalled back to their clients, which send them again.
func (c *Coordinator) MakeRoom() {
	c.callers.mu.Lock()
	defer c.callers.mu.Unlock()
	for _, waits := range c.callers.waiting {
		for _, w := range waits {
			if !w.small && c.stalled(w) {
				probeHandedBack.Hit()
				w.cancel()
			}
		}
	}
}
