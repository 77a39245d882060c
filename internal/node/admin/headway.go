package admin

import (
	"sync"
	"time"
)

// headwayTime is how long a node that is leaving may give up no replica before its ranges are asked why.
const headwayTime = 5 * time.Second

// headway follows the replicas of nodes that are being decommissioned. While those dwindle, a node's own count says all
// that there is to say. Asking each of its ranges at every poll would hold up their clients.
type headway struct {
	mu    sync.Mutex
	nodes map[uint32]dwindling
}

type dwindling struct {
	replicas uint32
	fell     time.Time
}

// note takes a node's count, and reports whether that has fallen lately and has further to go.
func (h *headway) note(node, replicas uint32, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.nodes == nil {
		h.nodes = map[uint32]dwindling{}
	}
	last := h.nodes[node]
	if replicas < last.replicas {
		last.fell = now
	}
	h.nodes[node] = dwindling{replicas, last.fell}
	return replicas > 0 && now.Sub(last.fell) < headwayTime
}
