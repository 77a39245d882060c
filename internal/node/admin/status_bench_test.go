package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// BenchmarkStatusOfAThousandNodes times what the node that is asked does with the others' answers. It has no network.
func BenchmarkStatusOfAThousandNodes(b *testing.B) {
	const nodes, leases = 1006, 500
	var f findings
	var answers []*wire.ServedResponse
	var directory []*wire.Descriptor
	for node := range uint32(nodes) {
		f.nodes = append(f.nodes, &api.Node{Id: node + 1, Live: true, Zone: string(rune('a' + node%3))})
		group, first := &wire.ServedResponse_Group{}, min(node, nodes-3)
		for i := range uint32(3) {
			group.Current = append(group.Current, wire.NewStoreID(first+i+1, 0))
		}
		for range leases {
			d := &wire.Descriptor{Id: uint64(len(directory) + 1)}
			for _, store := range group.Current {
				d.Replicas = append(d.Replicas, &wire.Replica{Store: store})
			}
			directory, group.Ids, group.Generations = append(directory, d), append(group.Ids, d.Id), append(group.Generations, 0)
		}
		answers = append(answers, &wire.ServedResponse{Store: wire.NewStoreID(node+1, 0), Groups: []*wire.ServedResponse_Group{group}})
	}
	for b.Loop() {
		counted := census{}
		for _, served := range answers {
			counted.add(served)
		}
		f.ranges = nil
		for _, d := range directory {
			f.ranges = append(f.ranges, counted.route(d))
		}
		for range 2 { // as Status does
			require.Empty(b, f.judge().Problems)
		}
	}
}
