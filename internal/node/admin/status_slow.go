package admin

import (
	"cmp"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/placement/slowness"
)

// slowParts names the part of a node that each cause lies in.
var slowParts = map[slowness.Cause]string{slowness.CPU: "CPU", slowness.Writes: "disk", slowness.Reads: "disk", slowness.Link: "network", slowness.Stalls: "network"}

// slowPart takes a node that names no cause to have a slow disk, as one with a faulty disk does.
func slowPart(cause string) string { return slowParts[cmp.Or(slowness.Cause(cause), slowness.Writes)] }

// judgeSlow names a slow node. It is a problem while it is slow, since its ranges would be too if another node were taken away.
func (f findings) judgeSlow(r report, n *api.Node) {
	switch {
	case slowness.Cause(n.SlowCause) == slowness.Relapses:
		r.note("Node %d keeps failing, so it counts as slow, and gets no leases until it has stayed up for a while. See its log and its machine's.", n.Id)
	case slowness.Cause(n.SlowCause) == slowness.Silences:
		r.note("Node %d has kept falling silent for moments, so it gets no leases for a while. Check its network, and whether its host freezes it.", n.Id)
	case slowness.Cause(n.SlowCause) == slowness.Warming:
		r.note("Node %d has started, and takes its share of the leases once it has read its indexes. That takes a minute at most.", n.Id)
	case n.OnProbation:
		r.note("Node %d's %s was slow a moment ago. It takes leases again once it has stayed well for a while.", n.Id, slowPart(n.SlowCause))
	case slowness.Cause(n.SlowCause) == slowness.Stalls:
		r.problem("Node %d has given its leases away, since its heartbeats reached other nodes but its writes did not. "+
			"Check that they can open connections to it, and that large packets pass.", n.Id)
	case f.farZone(n.Zone):
		r.note("Node %d counts as slow and holds no leases, since all of zone %q is much further from the others than they are from each other.", n.Id, n.Zone)
	default:
		r.problem("Node %d is slow: its %s is much slower than the others'. It gives its leases away until that has passed.", n.Id, slowPart(n.SlowCause))
	}
}

// farZone reports whether a zone has several nodes, all with slow links. That may be where it was built, and never pass.
func (f findings) farZone(zone string) bool {
	far := 0
	for _, n := range f.nodes {
		if n.Zone != zone {
			continue
		}
		if slowness.Cause(n.SlowCause) != slowness.Link {
			return false
		}
		far++
	}
	return far > 1
}
