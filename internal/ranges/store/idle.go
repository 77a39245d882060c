package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/holder"
)

// Idle returns users' keys in within that the store serves and that have no version in (since, until]. They count
// as read at until. It looks only at memory, waits only briefly for permits, and may leave out any keys.
func (s *Store) Idle(ctx context.Context, within span.Span, since, until hlc.Timestamp) (idle span.Set) {
	within = within.Intersect(keys.Users)
	if within.Empty() || since == 0 || since > until || until > hlc.Add(s.cfg.Clock.Now(), hlc.MaxOffset) || s.cfg.Clock.Await(ctx, until) != nil || !s.enter() {
		return nil
	}
	defer s.leave()
	left := overlapping(s.index.byKey.Load().tree, within)
	for began := s.env.Mono(); ; {
		var lapse holder.Wait
		left = slices.DeleteFunc(left, func(slot *slot) bool {
			h := slot.replica.Holder()
			if h == nil {
				return true
			}
			if wait := h.AwaitPermit(); wait.Pending() {
				lapse = cmp.Or(lapse, wait)
				return false
			}
			if part := h.Idle(within.Intersect(slot.desc.Span()), since, until); !part.Empty() {
				idle = append(idle, part)
			}
			return true
		})
		patience := began + lapse.For - s.env.Mono()
		if patience <= 0 {
			return idle
		}
		select {
		case <-lapse.On:
		case <-time.After(patience):
		}
	}
}
