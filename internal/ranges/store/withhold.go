package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// A recovery changes some replicas of a running store with the code that is meant for a stopped one (R23).

// Activity says what the replicas are doing, by range.
type Activity struct {
	// Led has those that seem to have a holder, and Serving those that are one.
	Led, Serving map[uint64]bool
}

// Activity also brings the replicas' states in the engine up to date.
func (s *Store) Activity() (Activity, error) {
	if !s.enter() {
		return Activity{}, errClosed
	}
	defer s.leave()
	a := Activity{map[uint64]bool{}, map[uint64]bool{}}
	for _, r := range s.index.all() {
		a.Led[r.ID().Range], a.Serving[r.ID().Range] = r.Route().Holder != 0, serves(r)
	}
	if s.saveApplied() == nil {
		return a, errClosed
	}
	return a, nil
}

// OddKeys returns the keys in which a majority has agreed against this store's rows.
func (s *Store) OddKeys() *replica.OddKeys { return &s.env.OddKeys }

// Withheld is some keys of which the store runs no replica and takes no copy. Their data and logs are the caller's.
type Withheld struct {
	store *Store
	keys  span.Set
	ended []*replica.Replica
}

// Withhold fails if a replica of those keys reaches beyond them, leads or is busy. Only one call may hold keys at a time.
func (s *Store) Withhold(ctx context.Context, keys span.Set) (*Withheld, error) {
	if !s.enter() {
		return nil, errClosed
	}
	defer s.leave()
	if !s.index.keepOut(keys) {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "a copy of some of those keys is arriving")
	}
	w := &Withheld{store: s, keys: keys}
	for _, held := range keys {
		// A replica may split just before it ends.
		for left := (host{s}).Overlapping(held); len(left) > 0; left = (host{s}).Overlapping(held) {
			if err := w.withdraw(ctx, left[0], held); err != nil {
				return nil, errors.Join(err, w.Return())
			}
		}
	}
	return w, nil
}

func (w *Withheld) withdraw(ctx context.Context, r *replica.Replica, within span.Span) error {
	s := w.store
	var settled atomic.Bool
	ended := make(chan bool, 1)
	host{s}.Post(r, func() {
		r.Withdraw(func(could bool) bool {
			late := settled.Swap(true)
			if could = could && !late && within.Covers(r.Route().Range.Span()); !could {
				ended <- false
			}
			return could
		}, func() {
			s.index.remove(r)
			ended <- true
		})
	})
	ctx, cancel := context.WithTimeout(ctx, restPatience)
	defer cancel()
	var withdrawn bool
	select {
	case withdrawn = <-ended:
	case <-ctx.Done():
		withdrawn = settled.Swap(true) && <-ended
	}
	if !withdrawn {
		return api.Errorf(api.Code_UNAVAILABLE, "the replica of range %d is in use", r.ID().Range)
	}
	w.ended = append(w.ended, r)
	return nil
}

// Return has the replicas go on as they were. The caller must have changed nothing.
func (w *Withheld) Return() error { return w.release(w.resume) }

// Restart starts the replicas that the engine has of the keys now.
func (w *Withheld) Restart() error { return w.release(w.start) }

// release stops the store if it fails.
func (w *Withheld) release(run func() error) error {
	s := w.store
	if !s.enter() {
		return errClosed
	}
	defer s.leave()
	err := run()
	if err != nil {
		s.fatal(err)
	}
	s.index.letIn(w.keys)
	return err
}

func (w *Withheld) resume() (err error) {
	returned := make(chan error, 1)
	for i := 0; i < len(w.ended) && err == nil; i++ {
		r := w.ended[i]
		host{w.store}.Post(r, func() { returned <- r.Return() })
		select {
		case err = <-returned:
		case <-w.store.ctx.Done():
			err = errClosed
		}
	}
	return err
}

func (w *Withheld) start() error {
	s := w.store
	for _, r := range w.ended {
		if removed, err := replica.HasTombstone(s.cfg.Engine, r.ID()); err != nil {
			return err
		} else if removed {
			s.dropLog(r.ID())
		}
	}
	ids, err := replica.Stored(s.cfg.Engine)
	if err != nil {
		return err
	}
	for _, id := range slices.DeleteFunc(ids, func(id uint64) bool { return s.index.get(id) != nil }) {
		// A replica of other keys may be coming or going.
		m, err := replica.Load(s.cfg.Engine.Local, id)
		if api.HasCode(err, api.Code_DAMAGED) || err == nil && !slices.ContainsFunc(w.keys, m.State.Range.Span().Overlaps) {
			continue
		}
		if err == nil {
			err = s.loadReplica(id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepOut reserves keys as a snapshot does, under IDs that no range has.
func (x *index) keepOut(keys span.Set) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, s := range x.arriving {
		if slices.ContainsFunc(keys, s.Overlaps) {
			return false
		}
	}
	for i, s := range keys {
		x.arriving[math.MaxUint64-uint64(i)] = s
	}
	return true
}

func (x *index) letIn(keys span.Set) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := range keys {
		delete(x.arriving, math.MaxUint64-uint64(i))
	}
}
