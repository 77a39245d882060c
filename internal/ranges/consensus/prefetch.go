package consensus

import "github.com/tallowmere/waybill/internal/base/prefetch"

// Prefetch brings a steady group into the processor's cache.
func (g *Group) Prefetch() { prefetch.Between(&g.node, &g.state) }

// PrefetchLog follows Prefetch, for what the group points to.
func (g *Group) PrefetchLog() {
	prefetch.Struct(g.log)
	prefetch.Room(g.steady.tail, 1)
	if tail := g.steady.tail; len(tail) > 0 && g.steady.role == leading {
		prefetch.Slice(tail[0].Data)
	}
}
