package balance

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// Open returns how many stores take replicas.
func (c *Cluster) Open() int { return c.all.open }

// Zone returns a store's zone, if that is known.
func (c *Cluster) Zone(id wire.StoreID) string { return c.find(id).Zone }

// roomFactor allows for the log, for compactions, and for rows that take more room than their estimate.
const roomFactor = 2

// Deal returns the stores of each of n new ranges, holder first, or nil if there is no choice. The ranges are among those that
// a job fills with some bytes in all. If each store has room for an even share of those, they get leases and
// replicas in proportion to their cores. Otherwise they get them in proportion to their room, and slow stores get replicas too.
func (c *Cluster) Deal(n int, bytes uint64) (homes [][]wire.StoreID) {
	takes, weight := (*store).takesReplicas, func(s *store) float64 { return s.strength }
	if c.lacksRoom(float64(bytes)) {
		takes, weight = (*store).mayTakeReplicas, func(s *store) float64 { return s.Room }
	}
	takers := map[*cell][]*store{}
	for _, cell := range c.cells {
		takers[cell] = filter(cell.stores, takes)
	}
	open := filter(c.all.stores, func(s *store) bool { return takes(s) && len(takers[s.cell]) >= Replicas })
	mayHold := favouredOf(filter(open, (*store).takesLeases))
	if len(open) <= Replicas || len(mayHold) == 0 {
		return nil
	}
	dealt, shared := map[*store]int{}, map[[2]*store]int{}
	emptier := func(a, b *store) int {
		return cmp.Compare(float64(dealt[a]+1)/weight(a), float64(dealt[b]+1)/weight(b))
	}
	// Holders' replicas are counted first, or the last of them would be dealt others' too.
	holders := make([]*store, n)
	for i := range holders {
		holders[i] = slices.MinFunc(mayHold, emptier)
		dealt[holders[i]]++
	}
	for _, holder := range holders {
		voters, home := []*store{holder}, []wire.StoreID{holder.ID}
		for len(voters) < Replicas {
			others := filter(takers[holder.cell], func(s *store) bool { return !slices.Contains(voters, s) })
			next := slices.MinFunc(others, func(a, b *store) int {
				return cmp.Or(cmp.Compare(inZone(voters, a.Zone), inZone(voters, b.Zone)), emptier(a, b),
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

// lacksRoom reports whether all stores' room is known, and an even share of some new bytes may not fit on one of them.
func (c *Cluster) lacksRoom(bytes float64) bool {
	share := roomFactor * Replicas * bytes / float64(max(c.all.open, Replicas))
	stores := filter(c.all.stores, (*store).mayTakeReplicas)
	return !slices.ContainsFunc(stores, func(s *store) bool { return s.Room == 0 }) &&
		slices.ContainsFunc(stores, func(s *store) bool { return !s.Slow && s.Room < share })
}
