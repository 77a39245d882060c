// Package clustertime decides what time a store may go by, given its own clock and those that it hears. It does no I/O.
//
// A store grants ceilings, up to which a leaseholder may serve reads, and keeps one durable bound on them all (L4). After a
// restart, new holders wait until their clocks pass that bound. So a bound in the future stops ranges until that time comes, even
// once every clock is right. No minority of wrong clocks must be able to put it there (T3):
//
//  1. The bound moves on with the monotonic clock, which needs nobody's word.
//  2. It moves faster only as far as a majority of the clocks allows. A majority has a right clock in it, and the lowest decides.
//     A member that is silent, or that only others know of, counts against.
//  3. The stores that share ranges, a store's peers, may be few or none, and a minority of the cluster can be most of them. So the
//     store makes up their number with referees: members that it asks only for the time.
//  4. A minority of a large cluster can be most of such a sample too. So the sample only keeps a time that a majority of all
//     members has shown, and any doubt of that makes them all referees for as long as it lasts.
//  5. Ranges must serve while half of the clocks are away. The rest are then believed once their leap has lasted as long as it
//     is large, so that it can do no more harm than it has done.
//
// Apart from that, a store whose wall clock is surely too far from most of those that it hears does not serve (T1).
//
// The files in testdata play these rules through.
package clustertime

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	// Period is how far a ceiling lies ahead of the clock that allows it, and for how long a reading of a clock counts.
	Period = 1800 * time.Millisecond
	// Slack keeps the bound ahead of requests until the next write has finished.
	Slack = 500 * time.Millisecond
)

// An Instant is a reading of a store's monotonic, wall and hybrid clocks. The first is zero as the store starts.
type Instant struct {
	Mono        time.Duration
	Wall, Clock hlc.Timestamp
}

// Store is what a Keeper needs to know of its store.
type Store interface {
	// PeerCount and PeerAt list the other stores that it has exchanged heartbeats with, or wants to.
	PeerCount() int
	PeerAt(i int) Peer
	// Peer returns one of those, or the zero Peer.
	Peer(wire.StoreID) Peer
	// Solo says that the store is the only voter of some range, and so may have to go by its own clock alone.
	Solo() bool
	// Settled says that it has run for long enough to have heard its peers.
	Settled() bool
}

// Peer is what heartbeats tell of another store's clock.
type Peer struct {
	Store wire.StoreID
	// Wanted says that the two share a range, and Lost that the peer was replaced or abandoned.
	Wanted, Lost bool
	Sample       Sample
	// Request is the latest of the peer's present run, or nil. It came at ReceivedAt.
	Request    *wire.SupportRequest
	ReceivedAt time.Duration
}

// Kept is what must outlast a restart.
type Kept struct {
	Bound hlc.Timestamp
	// Absent are the referees that have been counted out.
	Absent []wire.StoreID
}

// Keeper keeps one store's time. It is not safe for concurrent use.
type Keeper struct {
	self     wire.StoreID
	store    Store
	bound    bound
	referees referees
	clockOK  bool
}

// NewKeeper goes on from what the store's last run kept.
func NewKeeper(self wire.StoreID, store Store, kept Kept) *Keeper {
	k := &Keeper{
		self: self, store: store, clockOK: true,
		bound:    bound{atStart: kept.Bound, durable: kept.Bound, written: kept.Bound, agreed: hlc.Add(kept.Bound, -Slack)},
		referees: referees{absent: map[wire.StoreID]bool{}},
	}
	for _, id := range kept.Absent {
		k.referees.absent[id] = true
	}
	return k
}

// Kept returns what the store is to write.
func (k *Keeper) Kept() Kept {
	return Kept{Bound: k.bound.written, Absent: slices.Sorted(maps.Keys(k.referees.absent))}
}
