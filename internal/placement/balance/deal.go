package balance

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// Open returns how many stores take replicas.
func (c *Cluster) Open() int { return c.all.open }

// Deal returns the stores of each of n new ranges, holder first, so that all stores get about as many
// leases and replicas. It returns nil if there is no choice.
func (c *Cluster) Deal(n int) (homes [][]wire.StoreID) {
	holders := filter(c.all.stores, func(s *store) bool { return s.takesReplicas() && s.cell.open >= Replicas })
	if len(holders) <= Replicas {
		return nil
	}
	// Holders' replicas are counted first, or the last of them would be dealt others' too.
	dealt, shared := map[*store]int{}, map[[2]*store]int{}
	for i := range n {
		dealt[holders[i%len(holders)]]++
	}
	for i := range n {
		holder := holders[i%len(holders)]
		voters, home := []*store{holder}, []wire.StoreID{holder.ID}
		for len(voters) < Replicas {
			others := filter(holder.cell.stores, func(s *store) bool { return s.takesReplicas() && !slices.Contains(voters, s) })
			next := slices.MinFunc(others, func(a, b *store) int {
				return cmp.Or(cmp.Compare(inZone(voters, a.Zone), inZone(voters, b.Zone)), cmp.Compare(dealt[a], dealt[b]),
					cmp.Compare(shared[[2]*store{holder, a}], shared[[2]*store{holder, b}]), cmp.Compare(a.ID-holder.ID, b.ID-holder.ID))
			})
			voters, home = append(voters, next), append(home, next.ID)
			dealt[next]++
			shared[[2]*store{holder, next}]++
			shared[[2]*store{next, holder}]++
		}
		homes = append(homes, home)
	}
	return homes
}
