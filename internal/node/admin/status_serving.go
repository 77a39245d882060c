package admin

import (
	"maps"
	"slices"

	"github.com/tallowmere/waybill/internal/placement/balance"
)

// judgeServing says what the nodes that serve no keys wait for, and warns before absent members cost all nodes their lease (M1).
func (f findings) judgeServing(r report) {
	waiting := map[string][]uint32{}
	for _, n := range f.nodes {
		if n.Live && n.NotServing != "" {
			waiting[n.NotServing] = append(waiting[n.NotServing], n.Id)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(waiting)) {
		if nodes := waiting[reason]; len(nodes) == 1 {
			r.problem("Node %d serves no keys: %s.", nodes[0], reason)
		} else {
			r.problem("%d nodes serve no keys. Node %d says: %s.", len(nodes), nodes[0], reason)
		}
	}
	// In a smaller cluster, the ranges stop first.
	if absent := f.members - f.heard; f.members > balance.Replicas && 4*absent >= f.members {
		r.problem("No news comes from %d of the %d members, and no node serves once that is more than half. "+
			"Start them, or remove those that are gone for good with 'waybill node decommission'.", absent, f.members)
	}
}
