package route

import (
	"cmp"

	"github.com/tallowmere/waybill/api/wire"
)

// defaultDirectPeers is how many others a node talks to directly.
const defaultDirectPeers = 255

// grid bounds a node's connections in a large cluster, where transactions across ranges would otherwise join
// every node to every other. The nodes stand in rows by their numbers. Each talks directly to those in its own
// row and column, and reaches any other through the node at a corner between them: 62 peers among 1,024.
//
// A grid is made for one node, and maps the stores that it does not talk to directly to their corners.
type grid map[wire.StoreID][2]wire.StoreID

func newGrid(self wire.StoreID, others []wire.StoreID) grid {
	stores, highest := map[uint32]wire.StoreID{}, wire.NodeOf(self)
	for _, store := range others {
		stores[wire.NodeOf(store)], highest = store, max(highest, wire.NodeOf(store))
	}
	// A power of two seldom changes, so nodes whose views differ still agree on it.
	width := uint32(2)
	for width*width < highest {
		width *= 2
	}
	g, own := grid{}, wire.NodeOf(self)-1
	for number, store := range stores {
		if other := number - 1; other/width != own/width && other%width != own%width {
			g[store] = [2]wire.StoreID{stores[own/width*width+other%width+1], stores[other/width*width+own%width+1]}
		}
	}
	return g
}

// SetPeers tells a node's router which other stores are live.
func (r *Router) SetPeers(others []wire.StoreID) {
	if len(others) > cmp.Or(r.node.DirectPeers, defaultDirectPeers) {
		r.grid.Store(new(newGrid(r.node.Self, others)))
	} else {
		r.grid.Store(nil)
	}
}

// via returns the store that is to pass a request on to its holder, or zero if it goes there directly. Bulk does,
// and so does a request whose corners are both away.
func (r *Router) via(holder wire.StoreID, req *wire.Request) wire.StoreID {
	if g := r.grid.Load(); g != nil && !req.Bulk() {
		for _, corner := range (*g)[holder] {
			if corner != 0 && r.reachable(corner) {
				return corner
			}
		}
	}
	return 0
}
