package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// searchTime is how long one call searches before another takes over, since its own request may be what fails.
const searchTime = 500 * time.Millisecond

// failoverTime is how long a range with a majority may be without a holder.
const failoverTime = 3 * time.Second

// holderSearches lets one call at a time look for a range's next holder while the others wait. Without that, the calls
// that pile up during a failover would each poll the nodes that are left.
type holderSearches struct {
	active   atomic.Int64 // the number of searches
	mu       sync.Mutex
	searches map[uint64]*search
}

// search is the calls that wait for one range to have a holder.
type search struct {
	rangeID uint64
	began   time.Time
	missed  wire.StoreID  // the holder that the range last had
	token   chan struct{} // whoever takes it is the searcher
	ended   chan struct{}
	passes  atomic.Int64
	members int
}

// searcher is one call's time at the head of a search.
type searcher struct {
	*search
	timer *time.Timer
	over  atomic.Bool
}

// covers reports whether others are already looking for a better route than this one.
func (s *holderSearches) covers(route *wire.Route) bool {
	if s.active.Load() == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.searches[route.Range.Id]
	return found != nil && (route.Holder == 0 || route.Holder == found.missed)
}

// join waits until the caller is the searcher for the route's range, and must leave. It returns nil if the search or
// ctx has ended first.
func (s *holderSearches) join(ctx context.Context, route *wire.Route) *searcher {
	s.mu.Lock()
	found := s.searches[route.Range.Id]
	if found == nil {
		found = &search{rangeID: route.Range.Id, began: time.Now(), missed: route.Holder, token: make(chan struct{}, 1), ended: make(chan struct{})}
		found.token <- struct{}{}
		s.searches[found.rangeID] = found
		s.active.Add(1)
	}
	found.members++
	s.mu.Unlock()
	select {
	case <-found.token:
		own := &searcher{search: found}
		own.timer = time.AfterFunc(searchTime, own.handOver)
		return own
	case <-found.ended:
	case <-ctx.Done():
	}
	s.drop(found, false)
	return nil
}

func (s *searcher) handOver() {
	if !s.over.Swap(true) {
		s.token <- struct{}{}
	}
}

// leave ends a call's searching. If it has news, all the others go on too.
func (s *holderSearches) leave(own *searcher, news bool) {
	own.timer.Stop()
	s.drop(own.search, news)
	own.handOver()
}

func (s *holderSearches) drop(found *search, end bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found.members--; (end || found.members == 0) && s.searches[found.rangeID] == found {
		delete(s.searches, found.rangeID)
		s.active.Add(-1)
		close(found.ended)
	}
}
