package route

import (
	"context"
	"sync"
	"time"
)

// scoutPatience bounds the wait for a scout, whose own request may be a slow one.
const scoutPatience = 500 * time.Millisecond

// scouts lets one call look for a range's next holder while the others wait. Without that, the calls
// that pile up during a failover would each poll the nodes that are left.
type scouts struct {
	mu    sync.Mutex
	found map[uint64]chan struct{}
}

// join returns nil if the caller is now the range's scout, and must leave. Otherwise it returns a
// channel that closes when the scout leaves.
func (s *scouts) join(rangeID uint64) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found, ok := s.found[rangeID]; ok {
		return found
	}
	if s.found == nil {
		s.found = map[uint64]chan struct{}{}
	}
	s.found[rangeID] = make(chan struct{})
	return nil
}

func (s *scouts) leave(rangeID uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.found[rangeID])
	delete(s.found, rangeID)
}

func awaitScout(ctx context.Context, found <-chan struct{}) bool {
	select {
	case <-found:
	case <-time.After(scoutPatience):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
