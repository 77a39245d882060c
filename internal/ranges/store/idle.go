package store

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Idle returns users' keys in within that the store serves and that have no version in (since, until]. They count
// as read at until. It looks only at memory, and may leave out any keys.
func (s *Store) Idle(ctx context.Context, within span.Span, since, until hlc.Timestamp) (idle span.Set) {
	within = within.Intersect(keys.Users)
	if within.Empty() || since == 0 || since > until || until > hlc.Add(s.cfg.Clock.Now(), hlc.MaxOffset) || s.cfg.Clock.Await(ctx, until) != nil || !s.enter() {
		return nil
	}
	defer s.leave()
	for _, slot := range overlapping(s.index.byKey.Load().tree, within) {
		if h := slot.replica.Holder(); h != nil {
			if part := h.Idle(within.Intersect(slot.desc.Span()), since, until); !part.Empty() {
				idle = append(idle, part)
			}
		}
	}
	return idle
}
