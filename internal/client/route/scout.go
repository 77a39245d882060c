package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// scoutTime is how long one call scouts before another takes over, since its own request may be what fails.
const scoutTime = 500 * time.Millisecond

// scouts lets one call at a time look for a range's next holder while the others wait. Without that, the calls
// that pile up during a failover would each poll the nodes that are left.
type scouts struct {
	active   atomic.Int64 // the number of searches
	mu       sync.Mutex
	searches map[uint64]*search
}

// search is the calls that wait for one range to have a holder.
type search struct {
	rangeID uint64
	missed  wire.StoreID  // the holder that the range last had
	token   chan struct{} // whoever takes it is the scout
	ended   chan struct{}
	rounds  atomic.Int64
	members int
}

// scouting is one call's time as the scout.
type scouting struct {
	*search
	timer *time.Timer
	over  atomic.Bool
}

// covers reports whether others are already looking for a better route than this one.
func (s *scouts) covers(route *wire.Route) bool {
	if s.active.Load() == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.searches[route.Range.Id]
	return found != nil && (route.Holder == 0 || route.Holder == found.missed)
}

// join waits until the caller is the scout for the route's range, and must leave. It returns nil if the search or
// ctx has ended first.
func (s *scouts) join(ctx context.Context, route *wire.Route) *scouting {
	s.mu.Lock()
	found := s.searches[route.Range.Id]
	if found == nil {
		found = &search{rangeID: route.Range.Id, missed: route.Holder, token: make(chan struct{}, 1), ended: make(chan struct{})}
		found.token <- struct{}{}
		s.searches[found.rangeID] = found
		s.active.Add(1)
	}
	found.members++
	s.mu.Unlock()
	select {
	case <-found.token:
		scout := &scouting{search: found}
		scout.timer = time.AfterFunc(scoutTime, scout.handOver)
		return scout
	case <-found.ended:
	case <-ctx.Done():
	}
	s.drop(found, false)
	return nil
}

func (s *scouting) handOver() {
	if !s.over.Swap(true) {
		s.token <- struct{}{}
	}
}

// leave ends a call's scouting. If it has news, all the others go on too.
func (s *scouts) leave(scout *scouting, news bool) {
	scout.timer.Stop()
	s.drop(scout.search, news)
	scout.handOver()
}

func (s *scouts) drop(found *search, end bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found.members--; (end || found.members == 0) && s.searches[found.rangeID] == found {
		delete(s.searches, found.rangeID)
		s.active.Add(-1)
		close(found.ended)
	}
}
