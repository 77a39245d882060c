package admin

import (
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// judgeClocks names what no node can judge alone: clocks that differ with no majority against either, and a time in the
// future that they all once showed (T3).
func (f findings) judgeClocks(r report) {
	passes := func(id uint32) bool {
		return slices.ContainsFunc(f.nodes, func(n *api.Node) bool { return n.Id == id && n.Live && !n.ClockBad })
	}
	var away []uint32
	for _, n := range f.nodes {
		if !n.Live {
			away = append(away, n.Id)
		}
	}
	orAbandon := sync.OnceValue(func() string { return f.orAbandon(away...) })
	var promised hlc.Timestamp
	named := false
	for _, n := range f.nodes {
		if n.ClockBad {
			continue
		}
		if waitsForClocks(n) && len(away) > 0 || n.ClockUnconfirmed && len(n.UnheardNodes) > 0 {
			r.problem("Node %d's clock is not confirmed, since half of the nodes that it compares with are away. It serves once it has waited "+
				"for as long as it was down, or as its clock has jumped. To end the wait, start those nodes%s.", n.Id, orAbandon())
		}
		promised = max(promised, n.WaitsForTime)
		if i := slices.IndexFunc(n.DisagreeingNodes, passes); i >= 0 && !named {
			r.problem("The clocks of nodes %d and %d are more than %v apart. Check the time on all nodes.", n.Id, n.DisagreeingNodes[i], hlc.MaxOffset)
			named = true
		}
	}
	if promised != 0 {
		r.problem("The nodes' clocks once agreed on %s, and have been set back. Ranges may not be served until then, since reads up to that time "+
			"must keep their answers. If that is too long, restore a backup into a new cluster.", hlc.Format(promised))
	}
}

// waitsForClocks reports whether a node's ranges wait for more clocks to confirm its own. Any absent member's may be one of those.
func waitsForClocks(n *api.Node) bool {
	return n.Live && n.ClockUnconfirmed && !n.ClockBad && n.Replicas > 0
}
