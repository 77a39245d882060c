package lease

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Permit is a store's promise to revoke none of this one's leases (package permit).
type Permit struct {
	// Epoch is that of the support which it goes with.
	Epoch uint64
	// Margin is how long before Until it should be renewed, if it is in use.
	Until, Margin time.Duration
	Ceiling       hlc.Timestamp
}

// Permitter is another store, as the giver of permits.
type Permitter interface {
	Permit() Permit
	// Renew asks for one that reaches ts. It does not block.
	Renew(now time.Duration, ts hlc.Timestamp)
}

// Permits is all of a store's.
type Permits interface {
	From(wire.StoreID) Permitter
	// Arrival returns a channel that closes when a permit has been renewed.
	Arrival() <-chan struct{}
}

// permitting is how a tenure gets its permits.
type permitting struct {
	Permits
	term uint64
	// revoked is the highest term of the range that a follower has revoked.
	revoked *atomic.Uint64
}

// Require has the quorums from now on count a follower only while it also permits, and none once revoked has reached the term.
func (t *Tenure) Require(permits Permits, revoked *atomic.Uint64) {
	t.permitting = &permitting{permits, t.Term, revoked}
}

// Permitted reports whether Require has been called.
func (t *Tenure) Permitted() bool { return t.permitting != nil }

// Quorum returns who backs the tenure now, for use on other goroutines.
func (t *Tenure) Quorum(d *wire.Descriptor) Quorum {
	q := Quorum{backers: make([]backer, len(d.Replicas))}
	if t.Permitted() {
		q.permitting = *t.permitting
	}
	for i, r := range d.Replicas {
		if epoch := t.epochs[r.Store]; epoch != 0 {
			q.backers[i] = backer{peer: t.peers(r.Store), epoch: epoch}
			if t.Permitted() && r.Store != t.Holder {
				q.backers[i].permitter = t.permitting.From(r.Store)
			}
		}
		q.backers[i].role = r.Role
	}
	return q
}

// Quorum is an unchanging list of a tenure's backers.
//
// A range that is read looks at it once for each permit, when none of it is in the processor's cache. So it has its own copy
// of what it needs of the descriptor and the tenure.
type Quorum struct {
	// backers are in the order of the descriptor's replicas.
	backers []backer
	// permitting is zero unless the tenure needs permits.
	permitting permitting
}

// backer has only the role of a replica that is none.
type backer struct {
	role  wire.Replica_Role
	peer  Peer
	epoch uint64
	// permitter is nil if its support is enough.
	permitter Permitter
}

// support counts only under the epoch in which the store backed the tenure (L3, L4).
func (b backer) support() Cover {
	if b.peer == nil {
		return Cover{}
	}
	if grant := b.peer.Grant(); grant.Epoch == b.epoch {
		return Cover{Until: grant.Until, Ceiling: grant.Ceiling}
	}
	return Cover{}
}

// cover is as much of that as the store's permit allows (L11).
func (b backer) cover() Cover {
	support := b.support()
	if b.permitter == nil {
		return support
	}
	permit := b.permitter.Permit()
	if permit.Epoch != b.epoch {
		return Cover{Margin: permit.Margin}
	}
	return Cover{Until: min(support.Until, permit.Until), Ceiling: min(support.Ceiling, permit.Ceiling), Margin: permit.Margin}
}

// Cover is what a holder may do: serve until a monotonic time, at timestamps up to a ceiling.
type Cover struct {
	Until   time.Duration
	Ceiling hlc.Timestamp
	// Margin is how long before Until a holder that serves should call Renew. It is zero unless the cover rests on permits.
	Margin time.Duration
}

// Allows reports whether the holder may serve at timestamp ts, at the monotonic time now.
func (c Cover) Allows(now time.Duration, ts hlc.Timestamp) bool {
	return now < c.Until && ts <= c.Ceiling
}

// Cover returns what a majority has granted so far.
func (q Quorum) Cover() Cover { return q.granted(backer.cover) }

// Support returns what Cover could come to if all permits were renewed. It allows nothing by itself.
func (q Quorum) Support() Cover { return q.granted(backer.support) }

// Vouches reports whether the lease is in force, by stores whose support lasts beyond a time.
func (q Quorum) Vouches(now, beyond time.Duration) bool {
	return q.granted(func(b backer) Cover {
		if b.support().Until <= beyond {
			return Cover{}
		}
		return b.cover()
	}).Allows(now, 0)
}

func (q Quorum) granted(by func(backer) Cover) (c Cover) {
	covers := make([]Cover, 0, 8)
	for _, b := range q.backers {
		covers = append(covers, by(b))
	}
	// This comes second, since a revocation takes effect before the permit that it comes with (L13).
	if p := q.permitting; p.Permits != nil && p.revoked.Load() >= p.term {
		return Cover{}
	}
	role := func(i int) wire.Replica_Role { return q.backers[i].role }
	c.Until = time.Duration(reachedAmong(len(covers), role, func(i int) int64 { return int64(covers[i].Until) }))
	c.Ceiling = hlc.Timestamp(reachedAmong(len(covers), role, func(i int) int64 { return int64(covers[i].Ceiling) }))
	for _, other := range covers {
		if other.Until == c.Until {
			c.Margin = max(c.Margin, other.Margin)
		}
	}
	return c
}

// Renew asks for the permits that a cover, which is about to end, rests on. Once half its margin is gone it asks all followers.
func (q Quorum) Renew(c Cover, now time.Duration, ts hlc.Timestamp) {
	pressing := !c.Allows(now+c.Margin/2, ts)
	for _, b := range q.backers {
		if b.permitter == nil || !b.support().Allows(now, ts) {
			continue
		}
		permit := b.permitter.Permit()
		ends := permit.Epoch != b.epoch || permit.Until <= now+permit.Margin || permit.Ceiling < ts
		if ends && (pressing || permit.Until >= c.Until) {
			b.permitter.Renew(now, ts)
		}
	}
}

// Arrival returns what a request can wait for if only permits are lacking, or else nil.
func (q Quorum) Arrival(now time.Duration, ts hlc.Timestamp) <-chan struct{} {
	if q.permitting.Permits == nil || !q.Support().Allows(now, ts) {
		return nil
	}
	return q.permitting.Arrival()
}

// Majority reports whether the stores for which has is true include a majority of the range.
func Majority(d *wire.Descriptor, has func(wire.StoreID) bool) bool {
	return reached(d, func(i int) int64 {
		if has(d.Replicas[i].Store) {
			return 1
		}
		return 0
	}) == 1
}

// Needed returns how long it takes for a majority of the range to have answered, if each store takes some time.
func Needed(d *wire.Descriptor, takes func(wire.StoreID) time.Duration) time.Duration {
	return -time.Duration(reached(d, func(i int) int64 { return -int64(takes(d.Replicas[i].Store)) }))
}

// reached returns the highest value that a majority of voters reach: both majorities while joint. It gives value a replica's index.
func reached(d *wire.Descriptor, value func(int) int64) int64 {
	return reachedAmong(len(d.Replicas), func(i int) wire.Replica_Role { return d.Replicas[i].Role }, value)
}

func reachedAmong(replicas int, role func(int) wire.Replica_Role, value func(int) int64) int64 {
	joint := false
	half := func(own wire.Replica_Role) int64 {
		values := make([]int64, 0, 7)
		for i := range replicas {
			r := role(i)
			if r == wire.Replica_VOTER || r == own {
				values = append(values, value(i))
			}
			joint = joint || r == wire.Replica_INCOMING || r == wire.Replica_OUTGOING
		}
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	incoming := half(wire.Replica_INCOMING)
	if !joint {
		return incoming
	}
	return min(incoming, half(wire.Replica_OUTGOING))
}
