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
