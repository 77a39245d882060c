package store

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// index finds a store's replicas, whose spans never overlap. Lookups by key take no lock.
type index struct {
	self wire.StoreID
	// onPeers is told which stores share ranges with this one, and whether it is the only voter of any.
	onPeers func(peers []wire.StoreID, solo bool)
	byKey   atomic.Pointer[keyMap]
	// peers is the length of shared.
	peers atomic.Int64

	mu   sync.RWMutex
	tree *slots
	byID map[uint64]slot
	// arriving holds the spans of snapshots that are being received.
	arriving map[uint64]span.Span
	// shared counts the ranges that each other store has in common with this one.
	shared map[wire.StoreID]int
	// solo counts the ranges that have no voter on another store.
	solo int
}

// slots is keyed by the start of their ranges.
type slots = btree.Map[string, *slot]

type slot struct {
	desc    *wire.Descriptor
	replica *replica.Replica
}

func (x *index) init(self wire.StoreID, onPeers func([]wire.StoreID, bool)) {
	x.self, x.onPeers = self, onPeers
	x.tree = &slots{}
	x.byID, x.arriving, x.shared = map[uint64]slot{}, map[uint64]span.Span{}, map[wire.StoreID]int{}
	x.byKey.Store(&keyMap{tree: x.tree.Copy()})
}

func (x *index) find(key []byte, reverse bool) *replica.Replica {
	return x.byKey.Load().find(key, reverse)
}

func (x *index) get(id uint64) *replica.Replica {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.byID[id].replica
}

// addressees fills in the replicas, where there are any, of the ranges that some messages are for.
func (x *index) addressees(messages []*wire.RangeMessage, replicas []*replica.Replica) []*replica.Replica {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for i, m := range messages {
		replicas[i] = x.byID[m.Range].replica
	}
	for _, r := range replicas {
		if r != nil {
			r.PrefetchFront()
		}
	}
	return replicas
}

func (x *index) all() []*replica.Replica {
	tree := x.byKey.Load().tree
	replicas := make([]*replica.Replica, 0, tree.Len())
	tree.Scan(func(_ string, s *slot) bool {
		replicas = append(replicas, s.replica)
		return true
	})
	return replicas
}

func overlapping(tree *slots, keys span.Span) (found []*slot) {
	tree.Descend(string(keys.End), func(_ string, s *slot) bool {
		if s.desc.Span().Overlaps(keys) {
			found = append(found, s)
		}
		return bytes.Compare(s.desc.Start, keys.Start) > 0
	})
	return found
}

// put files replicas, all at once, under their present descriptors. It returns those that it displaced.
func (x *index) put(replicas ...*replica.Replica) (displaced []*replica.Replica) {
	x.change(func() (peersChanged bool) {
		for _, r := range replicas {
			d := r.Route().Range
			peersChanged = x.count(d, 1) || peersChanged
			for _, old := range overlapping(x.tree, d.Span()) {
				peersChanged = x.drop(*old) || peersChanged
				if old.replica != r {
					displaced = append(displaced, old.replica)
				}
			}
			s := &slot{desc: d, replica: r}
			x.byID[d.Id] = *s
			x.tree.Set(string(d.Start), s)
		}
		return peersChanged
	})
	return displaced
}

func (x *index) remove(r *replica.Replica) {
	x.change(func() bool { return x.drop(x.byID[r.ID().Range]) })
}

func (x *index) drop(s slot) (peersChanged bool) {
	delete(x.byID, s.desc.Id)
	x.tree.Delete(string(s.desc.Start))
	return x.count(s.desc, -1)
}

func (x *index) want() { x.change(func() bool { return true }) }

func (x *index) change(edit func() (peersChanged bool)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if edit() {
		x.peers.Store(int64(len(x.shared)))
		x.onPeers(slices.Sorted(maps.Keys(x.shared)), x.solo > 0)
	}
	x.byKey.Store(&keyMap{tree: x.tree.Copy()})
}

func (x *index) count(d *wire.Descriptor, delta int) (peersChanged bool) {
	if !slices.ContainsFunc(d.Replicas, func(r *wire.Replica) bool { return r.Store != x.self && r.Role != wire.Replica_LEARNER }) {
		x.solo += delta
		peersChanged = x.solo == 0 || x.solo == delta
	}
	for _, r := range d.Replicas {
		if r.Store == x.self {
			continue
		}
		x.shared[r.Store] += delta
		n := x.shared[r.Store]
		if n == 0 {
			delete(x.shared, r.Store)
		}
		peersChanged = peersChanged || n == 0 || n == delta
	}
	return peersChanged
}

// reserve keeps a snapshot's span for it until release is called. If something is in the way it fails,
// and returns the replicas that are.
//
// A snapshot for an existing replica, own, may cover older replicas that start within it. Ranges keep
// their starts for life, so those have been merged away.
func (x *index) reserve(d *wire.Descriptor, own *replica.Replica) (release func(), obstacles []*replica.Replica) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, s := range overlapping(x.tree, d.Span()) {
		absorbed := own != nil && bytes.Compare(s.desc.Start, d.Start) > 0 && s.desc.Generation < d.Generation
		if s.replica != own && !absorbed {
			obstacles = append(obstacles, s.replica)
		}
	}
	if len(obstacles) > 0 {
		return nil, obstacles
	}
	for _, s := range x.arriving {
		if s.Overlaps(d.Span()) {
			return nil, nil
		}
	}
	x.arriving[d.Id] = d.Span()
	return func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		delete(x.arriving, d.Id)
	}, nil
}
