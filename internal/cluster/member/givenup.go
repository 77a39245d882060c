package member

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Stores that a recovery has given up may still run, and have an operator abandon the survivors. Were each side to believe
// the other, no store would be left. So the recovery stands, and nothing that such a store says counts (R22).
//
// The survivors may never have heard of some of them. So the list of those that were given up marks a history: each survivor gets it
// with its share, and each later store with its first table. A store that lacks it is from before.

// Union returns the stores of both lists, in order.
func Union(a, b []wire.StoreID) []wire.StoreID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Among reports whether a list has a store, or a later life of its node.
func Among(stores []wire.StoreID, store wire.StoreID) bool {
	return slices.ContainsFunc(stores, func(s wire.StoreID) bool { return wire.NodeOf(s) == wire.NodeOf(store) && s >= store })
}

func covers(stores, others []wire.StoreID) bool {
	return !slices.ContainsFunc(others, func(other wire.StoreID) bool { return !Among(stores, other) })
}

// GivenUp returns the stores that recoveries have given up.
func (t *Table) GivenUp() []wire.StoreID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.givenUp
}

// Expect makes this store a survivor of a recovery that may give some others up while it runs. It then follows gossip that has
// done so, where any other store would find that it has missed the recovery.
func (t *Table) Expect(lost []wire.StoreID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expected = Union(t.expected, lost)
}

// GiveUp ends the lives of some stores, which all survivors must have been told to expect.
func (t *Table) GiveUp(lost []wire.StoreID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.giveUp(lost)
}

func (t *Table) giveUp(lost []wire.StoreID) {
	t.givenUp = Union(t.givenUp, lost)
	var records []*wire.Member
	for _, e := range t.ordered {
		records = append(records, e.record)
	}
	putBack := LastPutBack(records)
	for _, store := range lost {
		if m := t.nodes[wire.NodeOf(store)]; m != nil && m.record.Store <= store && m.record.Store != t.self {
			t.put(NextLife(store, m.record, putBack), never)
		}
	}
	t.announce()
}

// NextLife returns the record that ends a lost store's life, as a grant of its next one would. Its node's last record may be nil.
func NextLife(lost wire.StoreID, last *wire.Member, putBack hlc.Timestamp) *wire.Member {
	return &wire.Member{Store: wire.NewStoreID(wire.NodeOf(lost), wire.LifeOf(lost)+1), Address: last.GetAddress(), Zone: last.GetZone(), LostKnowing: putBack}
}

// Rival gives a store that has been through a recovery without this one, which has been through another. It is meant for one receiver.
func (t *Table) Rival() <-chan wire.StoreID { return t.rival }

// Recall is Merge for what the store's own disk has kept.
func (t *Table) Recall(saved *wire.Gossip) {
	t.mu.Lock()
	t.givenUp = Union(t.givenUp, saved.GivenUp)
	saved.GivenUp = t.givenUp
	t.mu.Unlock()
	t.Merge(saved)
}

// Disowns reports whether news comes from a history that a recovery has given up.
func (t *Table) Disowns(news *wire.Gossip) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.disowns(news)
}

func (t *Table) disowns(news *wire.Gossip) bool {
	// The records that this node makes up for others have no version. A program from before protocol 6 does not name its store.
	sent := news.GetFrom() != 0 || slices.ContainsFunc(news.GetMembers(), func(m *wire.Member) bool { return m.Version != 0 })
	return Among(t.givenUp, news.GetFrom()) || sent && !covers(news.GetGivenUp(), t.givenUp)
}

// heeds acts on the recoveries that news tells of, and reports whether the rest of it counts.
func (t *Table) heeds(news *wire.Gossip) bool {
	if !covers(t.givenUp, news.GivenUp) && covers(Union(t.givenUp, t.expected), news.GivenUp) {
		t.giveUp(news.GivenUp)
	}
	disowned, missed := t.disowns(news), !covers(t.givenUp, news.GivenUp)
	switch {
	case disowned && missed:
		select {
		case t.rival <- news.From:
		default:
		}
	case missed || Among(news.GivenUp, t.self):
		t.retire()
	default:
		return !disowned
	}
	return false
}
