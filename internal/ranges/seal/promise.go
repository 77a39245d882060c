package seal

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var (
	farewellHeard = probe.New("farewell_heard")
	givenLeave    = probe.New("leave_given")
)

// FarewellTime is how long a store that has stopped stays for its farewell to make seals.
const FarewellTime = 2 * time.Second

// leavesAtOnce bounds the tries at getting leave. They overlap, so that one which waits for a silent store holds up no other.
const leavesAtOnce = 4

// leave paces those tries.
type leave struct {
	running int
	// heard has the promised stores that were so at the last try.
	heard []wire.StoreID
	due   time.Duration
}

// Parting is a store's promise at a clean stop, and the incarnations that will be told of it (R16).
type Parting struct {
	// Promise is nil if none is made.
	Promise *wire.Promise
	to      map[wire.StoreID]uint64
}

// Part is for a store that is about to stop, and has these peers. It promises only those that are there to hear it, since it
// will need their leave, and adds nothing to a promise that still binds it.
func (b *Book) Part(peers []wire.StoreID) Parting {
	if len(peers) < 2 || b.live.Peer(b.self.Store).Promise() != nil {
		return Parting{}
	}
	p := Parting{Promise: &wire.Promise{Promised: slices.Sorted(slices.Values(peers))}, to: map[wire.StoreID]uint64{}}
	for _, peer := range peers {
		p.to[peer] = b.live.Peer(peer).Incarnation()
	}
	return p
}

// SayFarewell tells of a promise that is durable. The store's replicas must have stopped.
func (b *Book) SayFarewell(p Parting) {
	ctx, cancel := context.WithTimeout(context.Background(), FarewellTime)
	defer cancel()
	r, farewell := round{}, &wire.Farewell{Incarnation: b.self.Incarnation, Promised: p.Promise.GetPromised()}
	for store, incarnation := range p.to {
		req := r.ask(store, nil)
		req.Farewell, req.FarewellTo = farewell, incarnation
	}
	b.finish(ctx, r)
}

func (b *Book) hearFarewell(from wire.StoreID, f *wire.Farewell) {
	if f.Incarnation < max(b.farewells[from].GetIncarnation(), b.returned[from]) || b.gone(from) {
		return
	}
	var known []wire.StoreID
	if b.farewells[from].GetIncarnation() == f.Incarnation {
		known = b.farewells[from].GetPromised()
	}
	if !includes(known, f.Promised) {
		farewellHeard.Hit()
		promised := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, f.Promised))))
		b.farewells[from] = &wire.Farewell{Incarnation: f.Incarnation, Promised: promised}
		b.parted.Store(true)
		b.replicas.WakeAll()
	}
}

// Stopped reports whether the last that is known of a store is its farewell.
func (b *Book) Stopped(store wire.StoreID) bool {
	if b.Quiet() {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.farewellOf(store) != nil
}

// farewellOf returns a store's farewell if that is the last that is known of it, or else nil.
func (b *Book) farewellOf(store wire.StoreID) *wire.Farewell {
	f := b.farewells[store]
	if f == nil {
		return nil
	}
	// A run with a lower number is from an old disk, which has forgotten the promise.
	if heard := b.live.Peer(store).Incarnation(); heard > f.Incarnation || heard < f.Incarnation && b.heard(store) {
		b.returned[store] = max(b.returned[store], f.Incarnation+1)
	}
	if b.returned[store] > f.Incarnation {
		return nil
	}
	return f
}

// keepsOut reports whether a store has made a promise to two that vote beside it in a range, and have not given leave together.
// Either half of a joint configuration may be the three of a seal. More voters make none, and so need no leave.
func (b *Book) keepsOut(store wire.StoreID, d *wire.Descriptor) bool {
	p := b.live.Peer(store).Promise()
	if p == nil {
		return false
	}
	for _, half := range []wire.Replica_Role{wire.Replica_INCOMING, wire.Replica_OUTGOING} {
		votes, voters, promised := false, 0, make([]wire.StoreID, 0, 4)
		for _, r := range d.Replicas {
			if r.Role != wire.Replica_VOTER && r.Role != half {
				continue
			}
			votes, voters = votes || r.Store == store, voters+1
			if slices.Contains(p.Promised, r.Store) {
				promised = append(promised, r.Store)
			}
		}
		if votes && voters == 3 && len(promised) >= 2 && !gaveLeave(p, promised...) {
			return true
		}
	}
	return false
}

func gaveLeave(p *wire.Promise, stores ...wire.StoreID) bool {
	return slices.ContainsFunc(p.Leaves, func(l *wire.Leave) bool { return includes(l.Stores, stores) })
}

func includes(all, some []wire.StoreID) bool {
	return !slices.ContainsFunc(some, func(store wire.StoreID) bool { return !slices.Contains(all, store) })
}

// askLeave reports whether a promise is left. It asks the promised stores that are heard as soon as those change. Now and then it
// also asks those that only seem to be running, since they may no longer share a range with this one.
func (b *Book) askLeave(ctx context.Context, now time.Duration) (promised bool) {
	p := b.live.Peer(b.self.Store).Promise()
	if p != nil && slices.ContainsFunc(p.Promised, b.gone) {
		p = eased(p, slices.DeleteFunc(slices.Clone(p.Promised), b.gone), nil)
		b.live.EasePromise(p)
	}
	if p == nil {
		return false
	}
	asked := slices.DeleteFunc(slices.Clone(p.Promised), func(store wire.StoreID) bool { return !b.heard(store) })
	if slices.Equal(asked, b.leave.heard) && now < b.leave.due {
		return true
	}
	b.leave.heard, b.leave.due = asked, now+retryTime
	if gaveLeave(p, asked...) || len(asked) < 2 {
		live := b.neighbours.Live()
		asked = slices.DeleteFunc(slices.Clone(p.Promised), func(store wire.StoreID) bool { return !b.heard(store) && !slices.Contains(live, store) })
	}
	if len(asked) >= 2 && !gaveLeave(p, asked...) && b.leave.running < leavesAtOnce {
		b.leave.running++
		b.calls.Go(func() { b.takeLeave(ctx, asked) })
	} else if b.leave.running == leavesAtOnce {
		b.leave.due = now
	}
	return true
}

// takeLeave counts the stores whose same incarnation answers two rounds, one after the other. Between the two there was a
// moment at which none of them believed the farewell, so none can have passed it on to another since.
func (b *Book) takeLeave(ctx context.Context, asked []wire.StoreID) {
	first := b.announceReturn(ctx, asked)
	second := b.announceReturn(ctx, slices.Collect(maps.Keys(first)))
	maps.DeleteFunc(second, func(store wire.StoreID, incarnation uint64) bool { return first[store] != incarnation })
	b.mu.Lock()
	defer b.mu.Unlock()
	b.leave.running--
	if p := b.live.Peer(b.self.Store).Promise(); p != nil && len(second) >= 2 {
		givenLeave.Hit()
		b.live.EasePromise(eased(p, p.Promised, slices.Sorted(maps.Keys(second))))
	}
}

func (b *Book) announceReturn(ctx context.Context, to []wire.StoreID) (answered map[wire.StoreID]uint64) {
	r, answered := round{}, map[wire.StoreID]uint64{}
	for _, store := range to {
		r.ask(store, func(answer *wire.SealAnswer) {
			// One may have endorsed a copy of another, whose original is the one that answers (R6).
			b.live.HeedStarts(answer.Starts)
			answered[store] = answer.Incarnation
		}).Returned = b.self.Incarnation
	}
	b.finish(ctx, r)
	return answered
}

// eased returns what is left of a promise to these stores once some more have given leave together, or nil.
func eased(p *wire.Promise, promised, leave []wire.StoreID) *wire.Promise {
	left := &wire.Promise{Promised: promised, Leaves: slices.Clone(p.Leaves)}
	if len(leave) >= 2 && !gaveLeave(p, leave...) {
		left.Leaves = slices.DeleteFunc(left.Leaves, func(l *wire.Leave) bool { return includes(leave, l.Stores) })
		left.Leaves = append(left.Leaves, &wire.Leave{Stores: leave})
	}
	if len(promised) < 2 || gaveLeave(left, promised...) {
		return nil
	}
	return left
}
