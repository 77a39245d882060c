package store

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/lsm"
)

const (
	// askAgain separates a replica's requests for a copy.
	askAgain = 500 * time.Millisecond
	// restPatience is far longer than any entry takes to apply.
	restPatience = 10 * time.Second
)

// Mend has each replica that the engine cannot read ask for a copy, and returns their ranges. It must be repeated until the
// damage is over. Their leases go to stores that are sound.
func (s *Store) Mend(sound func(wire.StoreID) bool) (ranges []uint64, err error) {
	if !s.enter() {
		return nil, errClosed
	}
	defer s.leave()
	s.sound.Store(&sound)
	var held []span.Span
	for _, r := range s.index.all() {
		held = append(held, r.Route().Range.Span())
		if r.Unsound() {
			ranges = append(ranges, r.ID().Range)
			host{s}.Post(r, func() { r.Mend(sound, true) })
		}
	}
	// A block that ends one replica's keys and begins another's also spans the keys between them.
	for _, gap := range span.NewSet(held...).Gaps(lsm.Everything) {
		if err == nil && s.cfg.Engine.Unreadable(gap) {
			err = s.clearGap(gap)
		}
	}
	return ranges, err
}

// KeepMending repeats the cheap part of Mend until ctx ends: a copy may have been overtaken by a split, or a lease have come back.
func (s *Store) KeepMending(ctx context.Context, sound func(wire.StoreID) bool) {
	for pace.Sleep(ctx, askAgain) {
		for _, r := range s.index.all() {
			if r.Unsound() {
				host{s}.Post(r, func() { r.Mend(sound, false) })
			}
		}
	}
}

// hasSoundPeer reports whether a range has another voter that Mend would give the lease to. One that is away counts,
// since it may only be restarting.
func (s *Store) hasSoundPeer(d *wire.Descriptor) bool {
	sound := s.sound.Load()
	return sound != nil && slices.ContainsFunc(d.Replicas, func(other *wire.Replica) bool {
		return other.Store != s.cfg.ID && other.Role != wire.Replica_LEARNER && (*sound)(other.Store)
	})
}

func (s *Store) clearGap(gap span.Span) error {
	release, _ := s.index.reserve(&wire.Descriptor{Start: gap.Start, End: gap.End}, nil)
	if release == nil {
		return nil
	}
	defer release()
	return s.cfg.Engine.Remove(gap)
}

// holdLog keeps the log from being cut until release is called. It returns nil if the store stops first.
func (s *Store) holdLog() (release func()) {
	select {
	case s.cutting <- struct{}{}:
		return func() { <-s.cutting }
	case <-s.stopping.Done():
		return nil
	}
}

// Replace returns once a replica has taken a new copy, though nothing but a comparison shows it to be wrong.
func (s *Store) Replace(ctx context.Context, rangeID uint64) error {
	if !s.enter() {
		return errClosed
	}
	defer s.leave()
	r := s.index.get(rangeID)
	if r == nil {
		return nil
	}
	for r.Distrust(); r.Unsound() && s.index.get(rangeID) == r; {
		host{s}.Post(r, func() { r.Mend(func(wire.StoreID) bool { return true }, true) })
		if !pace.Sleep(s.stopping, askAgain) || ctx.Err() != nil {
			return api.Errorf(api.Code_UNAVAILABLE, "no copy of range %d has come yet", rangeID)
		}
	}
	return nil
}

// atRest returns a replica's state at a moment when the engine has just that. If it succeeds, it has called also at that moment.
func (s *Store) atRest(r *replica.Replica, also func()) (command.Machine, error) {
	var taken atomic.Bool
	found := make(chan command.Machine, 1)
	host{s}.Post(r, func() {
		r.AtRest(func(m command.Machine) {
			late := taken.Swap(true)
			if !late && m.State != nil {
				also()
			}
			found <- m
		})
	})
	ctx, cancel := context.WithTimeout(s.stopping, restPatience)
	defer cancel()
	var m command.Machine
	select {
	case m = <-found:
	case <-ctx.Done():
		if taken.Swap(true) {
			m = <-found
		}
	}
	if m.State == nil {
		return m, api.Errorf(api.Code_UNAVAILABLE, "the replica of range %d is busy or gone", r.ID().Range)
	}
	return m, nil
}
