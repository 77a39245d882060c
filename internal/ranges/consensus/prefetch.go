package consensus

import "github.com/tallowmere/waybill/internal/base/prefetch"

// Prefetch brings what a steady group works with into the processor's cache.
func (g *Group) Prefetch() {
	prefetch.Struct(g)
	prefetch.Struct(g.log)
	prefetch.Slice(g.mail)
	prefetch.Slice(g.steady.mail)
	prefetch.Slice(g.steady.followers)
	prefetch.Slice(g.steady.tail)
	if tail := g.steady.tail; len(tail) > 0 {
		prefetch.Struct(tail[0])
	}
}
