package member

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// Stores that a recovery has given up may still run, and have an operator abandon the survivors. Were each side to believe
// the other, no store would be left. So the recovery stands, and nothing that such a store says counts (R22).

// Union returns the stores of both lists, in order.
func Union(a, b []wire.StoreID) []wire.StoreID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Among reports whether a list has a store, or a later life of its node.
func Among(stores []wire.StoreID, store wire.StoreID) bool {
	return slices.ContainsFunc(stores, func(s wire.StoreID) bool { return wire.NodeOf(s) == wire.NodeOf(store) && s >= store })
}

// Rival gives a store that a recovery here has given up, and whose own recovery has given this one up. It is meant for one receiver.
func (t *Table) Rival() <-chan wire.StoreID { return t.rival }

// Disowns reports whether news comes from a store that a recovery has given up.
func (t *Table) Disowns(news *wire.Gossip) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.disowns(news)
}

func (t *Table) disowns(news *wire.Gossip) bool {
	// Only a program from before protocol 6 passes on nodes' own records without naming its store, and no survivor runs one.
	earlier := news.GetFrom() == 0 && slices.ContainsFunc(news.GetMembers(), func(m *wire.Member) bool { return m.Version != 0 })
	return Among(t.givenUp, news.GetFrom()) || earlier && len(t.givenUp) > 0
}

// heeds acts on the recoveries that news tells of, and reports whether the rest of it counts.
func (t *Table) heeds(news *wire.Gossip) bool {
	switch disowned, ended := t.disowns(news), Among(news.GivenUp, t.self); {
	case disowned && ended:
		select {
		case t.rival <- news.From:
		default:
		}
	case ended:
		t.retire()
	case !disowned:
		if !slices.Equal(t.givenUp, news.GivenUp) {
			t.givenUp = Union(t.givenUp, news.GivenUp)
		}
		return true
	}
	return false
}
