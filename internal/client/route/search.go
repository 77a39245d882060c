package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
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
	missed  wire.StoreID // the holder that the range last had
	queue   *pace.Queue  // whoever has the turn is the searcher
	ended   chan struct{}
	members int
	passes  int
	// due is when the pause before the next pass ends, once that has begun.
	due time.Time
	// placed has what fails each of the members that wait in a place of DB.Go.
	placed map[*context.CancelCauseFunc]bool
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

// Absent reports whether calls have been looking for the holder of a key's range for longer than a lease takes to move.
func (r *Router) Absent(key []byte) bool {
	s := &r.searches
	if s.active.Load() == 0 {
		return false
	}
	route := r.table.Find(key, false)
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.searches[route.GetRange().GetId()]
	return found != nil && time.Since(found.began) > searchTime
}

// join waits until the caller is the searcher for the route's range, and must leave. It returns nil if the search or
// ctx has ended first. Unless evict is nil, it ends ctx, and evictFromLost may call it meanwhile.
func (s *holderSearches) join(ctx context.Context, route *wire.Route, evict context.CancelCauseFunc) *searcher {
	s.mu.Lock()
	found := s.searches[route.Range.Id]
	if found == nil {
		found = &search{rangeID: route.Range.Id, began: time.Now(), missed: route.Holder, queue: pace.NewQueue(1), ended: make(chan struct{})}
		found.placed = map[*context.CancelCauseFunc]bool{}
		s.searches[found.rangeID] = found
		s.active.Add(1)
	}
	found.members++
	if evict != nil {
		found.placed[&evict] = true
		defer s.forget(found, &evict)
	}
	s.mu.Unlock()
	if !found.queue.Enter(ctx, found.ended) {
		s.drop(found, false)
		return nil
	}
	own := &searcher{search: found}
	own.timer = time.AfterFunc(searchTime, func() { own.handOver(false) })
	return own
}

// pause returns how long a searcher waits before the next pass. One that takes over waits only for the rest, since each
// call may have less time than a whole pause takes.
func (s *holderSearches) pause(own *searcher, policy retry.Policy) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if own.due.IsZero() {
		own.passes++
		own.due = time.Now().Add(policy.Delay(own.passes))
	}
	return time.Until(own.due)
}

// beginPass ends the pause.
func (s *holderSearches) beginPass(own *searcher) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own.due = time.Time{}
}

func (s *searcher) handOver(gaveUp bool) {
	if !s.over.Swap(true) {
		s.queue.Leave(gaveUp)
	}
}

// leave ends a call's searching. If it has news, all the others go on too.
func (s *holderSearches) leave(own *searcher, news bool) {
	own.timer.Stop()
	s.drop(own.search, news)
	own.handOver(!news)
}

func (s *holderSearches) drop(found *search, end bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found.members--
	if (end || found.members == 0) && s.searches[found.rangeID] == found {
		delete(s.searches, found.rangeID)
		s.active.Add(-1)
		close(found.ended)
	}
}
