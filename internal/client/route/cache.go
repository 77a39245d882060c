package route

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/tallowmere/waybill/api/wire"
)

// cache holds routes that do not overlap. Readers take no lock: they search a copy-on-write snapshot
// of the tree, and a lease move swaps one pointer without touching the tree.
type cache struct {
	snapshot atomic.Pointer[routeTree]

	mu   sync.Mutex
	tree routeTree
	byID map[uint64]*slot
}

// routeTree is ordered by the ranges' start keys.
type routeTree = btree.Map[string, *slot]

// slot holds the route of a range with fixed bounds. Routes are never changed, only replaced.
type slot = atomic.Pointer[wire.Route]

func newCache() *cache {
	c := &cache{byID: map[uint64]*slot{}}
	c.snapshot.Store(c.tree.Copy())
	return c
}

// holds reports whether the range holds key or, in reverse, the keys just below it.
func holds(d *wire.Descriptor, key []byte, reverse bool) bool {
	if reverse {
		return bytes.Compare(d.GetStart(), key) < 0 && bytes.Compare(key, d.GetEnd()) <= 0
	}
	return bytes.Compare(d.GetStart(), key) <= 0 && bytes.Compare(key, d.GetEnd()) < 0
}

func (c *cache) find(key []byte, reverse bool) (found *wire.Route) {
	c.snapshot.Load().Descend(string(key), func(start string, s *slot) bool {
		if reverse && start == string(key) {
			return true
		}
		if route := s.Load(); holds(route.Range, key, reverse) {
			found = route
		}
		return false
	})
	return found
}

// around returns the last route that starts at or below key, and the first that starts at or above it.
func (c *cache) around(key []byte) (routes []*wire.Route) {
	tree := c.snapshot.Load()
	first := func(_ string, s *slot) bool {
		routes = append(routes, s.Load())
		return false
	}
	tree.Descend(string(key), first)
	tree.Ascend(string(key), first)
	return routes
}

// newest combines two routes that overlap: the higher generation wins and, within a range, the
// higher term. It returns known itself if heard adds nothing.
func newest(known, heard *wire.Route) *wire.Route {
	described, leased := known, known
	if heard.Range.Generation > known.Range.Generation {
		described = heard
	}
	if heard.Range.Id != known.Range.Id {
		return described
	}
	if heard.Term > known.Term || heard.Term == known.Term && heard.Holder != 0 && heard.Holder != known.Holder {
		leased = heard
	}
	if described == leased {
		return described
	}
	return &wire.Route{Range: described.Range, Holder: leased.Holder, Term: leased.Term}
}

func (c *cache) learn(routes ...*wire.Route) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reshaped := false
	for _, route := range routes {
		if route.GetRange() != nil && !route.Range.Span().Empty() && c.insert(route) {
			reshaped = true
		}
	}
	if reshaped {
		c.snapshot.Store(c.tree.Copy())
	}
}

// insert reports whether it changed the tree.
func (c *cache) insert(route *wire.Route) bool {
	if s := c.byID[route.Range.Id]; s != nil {
		known := s.Load()
		if route = newest(known, route); route.Range.Span().Equal(known.Range.Span()) {
			s.Store(route)
			return false
		}
	}
	overlapped := c.overlapping(route.Range)
	for _, d := range overlapped {
		if d.Generation >= route.Range.Generation {
			return false
		}
	}
	for _, d := range overlapped {
		c.tree.Delete(string(d.Start))
		delete(c.byID, d.Id)
	}
	s := new(slot)
	s.Store(route)
	c.tree.Set(string(route.Range.Start), s)
	c.byID[route.Range.Id] = s
	return true
}

func (c *cache) overlapping(d *wire.Descriptor) (found []*wire.Descriptor) {
	c.tree.Descend(string(d.End), func(_ string, s *slot) bool {
		other := s.Load().Range
		if other.Span().Overlaps(d.Span()) {
			found = append(found, other)
		}
		return bytes.Compare(other.Start, d.Start) > 0
	})
	return found
}

func (c *cache) move(moves []*wire.Move) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range moves {
		if s := c.byID[m.Range]; s != nil {
			known := s.Load()
			s.Store(newest(known, &wire.Route{Range: known.Range, Holder: m.Holder, Term: m.Term}))
		}
	}
}
