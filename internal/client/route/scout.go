package route

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// In scoutTime a node has found a holder silent. A scout that takes longer waits for something else, such as a lock.
	scoutTime = (silentTicks + 2) * tickEvery
	// What a node knows of a holder is taken to be out of date once it has been sent nothing for it in scoutedTime.
	scoutedTime = 3 * time.Second
)

// scouts has one call go first when a client asks a node to reach a holder for it. If the holder is paused, that node too takes
// silentTicks to find out. All the holder's calls would use up its credit meanwhile, and so hold up the calls for its own ranges.
type scouts struct {
	mu       sync.Mutex
	byHolder map[wire.StoreID]*scout
}

type scout struct {
	back     <-chan struct{}
	followed time.Time
}

// await returns once a call for the holder may be sent, or ctx has ended. The caller calls done when it has its reply.
func (s *scouts) await(ctx context.Context, holder wire.StoreID) (done func()) {
	back, done := s.join(holder)
	if back != nil {
		select {
		case <-back:
		case <-ctx.Done():
		}
	}
	return done
}

// join returns no channel if the caller is the scout.
func (s *scouts) join(holder wire.StoreID) (back <-chan struct{}, done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if ahead := s.byHolder[holder]; ahead != nil && now.Sub(ahead.followed) < scoutedTime {
		ahead.followed = now
		return ahead.back, func() {}
	}
	if s.byHolder == nil {
		s.byHolder = map[wire.StoreID]*scout{}
	}
	away, cancel := context.WithTimeout(context.Background(), scoutTime)
	s.byHolder[holder] = &scout{back: away.Done(), followed: now}
	return nil, cancel
}
