package route

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// Calls for a range that stays lost would come to hold every place of DB.Go, and so stop those for all other ranges.
// So once it has none left, they fail. A failover takes less than failoverTime, and fails none.

// fewestEvicted is how many places they must hold. A program that always keeps DB.Go full gains nothing from fewer.
// It is low, since more such calls may still wait for credit at the range's other nodes.
const fewestEvicted = admission.MaxStarted / 16

var (
	probeEvicted = probe.New("call_for_lost_range_gave_up_its_place")
	errEvicted   = errors.New("evicted")
)

// joinSearch makes the call its range's searcher, unless the search or ctx ends first, or the call must give up its place.
// A commit that may have applied keeps that, since only the next holder can tell.
func (c *call) joinSearch(ctx context.Context) (evicted bool) {
	var evict context.CancelCauseFunc
	if stageOf(ctx) == admission.Paced && !c.req.Urgent && (!c.doubt || c.req.Commit == nil) {
		ctx, evict = context.WithCancelCause(ctx)
		defer evict(nil)
	}
	c.searcher = c.router.searches.join(ctx, c.route, evict)
	if c.searcher != nil || !errors.Is(context.Cause(ctx), errEvicted) {
		return false
	}
	probeEvicted.Hit()
	c.cause = api.Errorf(api.Code_OVERLOADED, "range %d has no holder, and the calls that wait for such ranges have left DB.Go no place for others", c.route.Range.Id)
	return true
}

func (s *holderSearches) forget(found *search, evict *context.CancelCauseFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(found.placed, evict)
}

// evictFromLost is told that DB.Go has no place left.
func (s *holderSearches) evictFromLost() {
	s.mu.Lock()
	defer s.mu.Unlock()
	var lost []*search
	places := 0
	for _, found := range s.searches {
		if time.Since(found.began) > failoverTime {
			lost, places = append(lost, found), places+len(found.placed)
		}
	}
	if places < fewestEvicted {
		return
	}
	for _, found := range lost {
		for evict := range found.placed {
			(*evict)(errEvicted)
		}
	}
}
