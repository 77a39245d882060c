package store

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// Judge is the call of that name in wire.Replicas.
func (s *Store) Judge(ctx context.Context, f *wire.Finding) error {
	if !s.enter() {
		return errClosed
	}
	defer s.leave()
	if f = f.CloneVT(); f.Odd == nil {
		s.env.OddKeys.Clear(f.Compared.Span())
	} else {
		s.env.OddKeys.Set(f.Compared.Span(), f.Odd.Span())
	}
	select {
	case <-s.env.OddKeys.Synced():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.stopping.Done():
		return errClosed
	}
}

// Odd reports whether a finding stands against the replica here that holds key.
func (s *Store) Odd(key []byte) bool {
	r := s.index.find(key, false)
	return r != nil && r.Odd()
}

// keepOddAside keeps leases away from odd replicas until the store closes.
func (s *Store) keepOddAside() {
	for s.ctx.Err() == nil {
		odd := s.env.OddKeys.All()
		for _, keys := range odd {
			for _, r := range (host{s}).Overlapping(keys) {
				host{s}.Post(r, r.StandAside)
			}
		}
		if len(odd) > 0 {
			pace.Sleep(s.ctx, askAgain)
			continue
		}
		select {
		case <-s.env.OddKeys.Changed:
		case <-s.ctx.Done():
		}
	}
}
