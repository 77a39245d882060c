package route

import (
	"context"
	"errors"
	"sync"
)

var errMissedRecovery = errors.New("it has missed a recovery that this client has seen")

// history is the latest that a client has seen. Each recovery begins another, in which more stores are given up.
// Those may still serve an earlier one (R22).
type history struct {
	mu      sync.Mutex
	givenUp int
	latest  context.Context
	end     context.CancelFunc
}

// see takes a node's count of the stores that were given up. It returns a context that ends when a later history than
// that node's is seen, or nil if one has been.
func (h *history) see(givenUp int) context.Context {
	h.mu.Lock()
	defer h.mu.Unlock()
	if givenUp < h.givenUp {
		return nil
	}
	if h.latest == nil || givenUp > h.givenUp {
		if h.end != nil {
			h.end()
		}
		h.givenUp = givenUp
		h.latest, h.end = context.WithCancel(context.Background())
	}
	return h.latest
}

// CountGivenUp returns the number by which clients tell the node's history from a later one.
func (n *NodeConfig) CountGivenUp() uint32 {
	if n.GivenUp == nil {
		return 0
	}
	return uint32(len(n.GivenUp()))
}
