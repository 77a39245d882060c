// Package balance decides which replicas and leases should move, and where a busy range splits. It does no I/O.
//
// There is no master. Each store runs a Planner over its own replicas and a gossiped, slightly stale
// view of the others. A range's holder repairs it. Balancing is done by giving alone: a store knows
// its own counts exactly, gives away only what it has above the mean, and picks receivers at random
// in proportion to what they lack. So stores that act at once on the same stale view do not
// overshoot together.
//
// Stores are grouped into cells of about twelve, and a range keeps all its replicas in one cell.
// That bounds the peers of each store, however large the cluster. Cells even out by passing on whole
// ranges.
//
// No promise rests on these decisions: a range checks every change that it is asked for.
package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// Replicas is how many voters a range should have, unless [Voters] gives it more.
	Replicas = 3

	// LargeCluster is the most stores on which a split in bulk goes on everywhere at once.
	LargeCluster = 128

	cellSize    = 12
	minCellSize = cellSize / 2
)

// Store is what is known of one node's latest store.
type Store struct {
	ID   wire.StoreID
	Zone string
	// Live stores were heard from lately. Gone ones are not expected back, so their replicas are replaced.
	Live, Gone bool
	// A Draining store gives up its leases and takes nothing. A Full one takes no replicas.
	Draining, Full bool
	// A Slow store gives up its leases, and takes only what must go somewhere. One that is only OnProbation is better
	// than the other slow ones, and keeps what an operator gives it.
	Slow, OnProbation bool
	// A Leaving store is Draining, and its replicas are replaced.
	Leaving bool
	// VacantAfter is set for a store that was removed. A node with a higher number takes its place.
	VacantAfter      uint32
	Replicas, Leases int
	// Cores is how many its process may use, or zero if that is not known.
	Cores int
	// Load is the cost in reads of the requests that it serves in a second, and Bytes the size of its replicas.
	Load, Bytes float64
	// Room is the bytes that its disk can take before it is Full, or zero if that is not known.
	Room float64
	// Writes is the entries a second that its replicas apply, and Proposals those of them that it proposes.
	Writes, Proposals float64
}

// Work is counted in reads. Each replica pays applyCost for an entry, be it a commit, a prepare or a resolution,
// and the holder pays proposeCost more.
const (
	applyCost   = 10
	proposeCost = 10
)

// LeaseWork returns the work that goes with a lease, for its requests and entries a second.
func LeaseWork(requests, entries float64) float64 { return requests + proposeCost*entries }

// work includes what a store does as a follower, which no lease move takes from it.
func (s *Store) work() float64 { return LeaseWork(s.Load, s.Proposals) + applyCost*s.Writes }

// Limits is what operators have decided for placement.
type Limits struct {
	// These say how large a range may be. Stores that differ by less are not worth levelling.
	SplitLoad, RangeSize float64
	Voters               Voters
	// LeaseZones should hold the leases, unless it is empty.
	LeaseZones []string
}

type store struct {
	Store
	cell *cell
	// strength is its cores over the mean. Its share of replicas, leases and work is in proportion.
	strength float64
	// remote says that it is outside the zones that should hold leases.
	remote bool
}

func (s *store) usable() bool        { return s.Live && !s.Gone && !s.Draining }
func (s *store) takesLeases() bool   { return s.usable() && !s.Slow }
func (s *store) takesReplicas() bool { return s.takesLeases() && !s.Full }

// mayTakeReplicas is true of a slow store too, for replicas that have nowhere better to go.
func (s *store) mayTakeReplicas() bool { return s.usable() && !s.Full }

// filledBytes is the most that a job puts in a range that it has split off. Gossip does not tell which ranges wait for that.
const filledBytes = 256 << 20

// crampedBeside reports whether a store's disk is so much tighter than a giver's that balance is no reason to fill it.
// It still gets as many replicas for its capacity as the giver has.
func (r *planning) crampedBeside(s, giver *store) bool {
	hasShare := float64(r.replicasOn(s)+1)*giver.capacity() > float64(giver.Replicas)*s.capacity()
	return hasShare && s.cramped(giver.Room, max(giver.Bytes, float64(giver.Replicas)*filledBytes))
}

// cramped reports whether a store has under half of another's room, and too little for a whole store's bytes.
func (s *store) cramped(room, bytes float64) bool { return s.Room != 0 && s.Room < min(room/2, bytes) }

// cell is stores that share ranges with each other.
type cell struct {
	stores []*store
	// open counts the stores that take replicas, and mean is their replicas over their strength.
	open           int
	mean, strength float64
	// narrow says that one zone has too few of the stores. Only part of the others' strength then counts.
	narrow bool
}

// Cluster is a view of all stores. It does not change, and can be shared.
type Cluster struct {
	all    cell
	byNode map[uint32]*store
	cells  []*cell
	// zones is how many zones a range can be spread over, up to MostReplicas.
	zones int
	// cellMean is the mean that every cell would have if they were level.
	cellMean  float64
	lostZones map[string]bool
	// fill is that of the stores that are in use.
	fill                          float64
	limits                        Limits
	requests, work, bytes, writes scale
}

// NewCluster takes every node that ever joined, in order of node number.
func NewCluster(stores []Store, limits Limits) *Cluster {
	c := &Cluster{limits: limits, byNode: make(map[uint32]*store, len(stores))}
	for _, s := range stores {
		c.byNode[wire.NodeOf(s.ID)] = &store{Store: s}
		c.all.stores = append(c.all.stores, c.byNode[wire.NodeOf(s.ID)])
	}
	_, c.zones = remaining(c.all.stores)
	c.lostZones, c.fill = LostZones(stores), fillOf(filter(c.all.stores, func(s *store) bool { return s.Live && !s.Leaving }))
	weighByCores(c.all.stores)
	c.cells = c.dissolveWeak(fillCells(c.all.stores))
	c.all.measure()
	c.markRemote()
	holders := favouredOf(filter(c.all.stores, (*store).takesLeases))
	c.requests = newScale(holders, workTolerance, limits.SplitLoad/2, func(s *store) (float64, int) { return s.Load, s.Leases })
	c.work = newScale(holders, workTolerance, 0, func(s *store) (float64, int) { return s.work(), s.Leases })
	// What is too few requests to be worth a move is so even if they are all writes.
	perRequest := min(max(c.work.mean/max(c.requests.mean, 1), 1), 1+proposeCost+applyCost)
	c.work.slack = max(c.work.slack, perRequest*limits.SplitLoad/2)
	c.work.typical = newScale(holders, 0, 0, func(s *store) (float64, int) { return LeaseWork(s.Load, s.Proposals), s.Leases }).typical
	c.bytes = newScale(filter(c.all.stores, (*store).takesReplicas), bytesTolerance, limits.RangeSize,
		func(s *store) (float64, int) { return s.Bytes, s.Replicas })
	c.writes = newScale(filter(c.all.stores, (*store).takesReplicas), writesTolerance, limits.SplitLoad/2,
		func(s *store) (float64, int) { return s.Writes, s.Replicas })
	replicas, strength := 0.0, 0.0
	for _, cell := range c.cells {
		cell.measure()
		if len(c.cells) > 1 {
			cell.allowForZones()
		}
		replicas, strength = replicas+cell.mean*cell.strength, strength+cell.strength
		for _, s := range cell.stores {
			s.cell = cell
		}
	}
	c.cellMean = replicas / cmp.Or(strength, 1)
	return c
}

// weighByCores takes a store that does not tell its cores to have the mean.
func weighByCores(stores []*store) {
	known, total := 0, 0
	for _, s := range stores {
		if s.Cores > 0 && !s.Leaving {
			known, total = known+1, total+s.Cores
		}
	}
	for _, s := range stores {
		s.strength = 1
		if s.Cores > 0 && total > 0 {
			s.strength = float64(s.Cores*known) / float64(total)
		}
	}
}

// Cells numbers each store's cell, from 1.
func (c *Cluster) Cells() map[wire.StoreID]uint32 {
	numbers := map[wire.StoreID]uint32{}
	for i, cell := range c.cells {
		for _, s := range cell.stores {
			numbers[s.ID] = uint32(i + 1)
		}
	}
	return numbers
}

// fillCells puts each store in the first cell with room for its zone. Every node works out the same
// cells, and a node that joins or dies moves no other.
func fillCells(stores []*store) (cells []*cell) {
	firstWithRoom := map[string]int{}
	for _, s := range stores {
		firstWithRoom[s.Zone] = 0
	}
	perZone := cellSize / min(max(len(firstWithRoom), 1), Replicas)
	var removed []*store
	for _, s := range stores {
		removed = vacate(removed, s)
		if s.VacantAfter != 0 {
			removed = append(removed, s)
		}
		if s.cell != nil {
			continue
		}
		i := firstWithRoom[s.Zone]
		for i < len(cells) && (len(cells[i].stores) == cellSize || inZone(cells[i].stores, s.Zone) == perZone) {
			i++
		}
		if firstWithRoom[s.Zone] = i; i == len(cells) {
			cells = append(cells, &cell{})
		}
		s.cell, cells[i].stores = cells[i], append(cells[i].stores, s)
	}
	return cells
}

// vacate gives a new store the place of one in its zone that was removed before it joined, if there is one.
func vacate(removed []*store, s *store) []*store {
	i := slices.IndexFunc(removed, func(old *store) bool { return old.Zone == s.Zone && old.VacantAfter < wire.NodeOf(s.ID) })
	if i < 0 {
		return removed
	}
	s.cell = removed[i].cell
	s.cell.stores[slices.Index(s.cell.stores, removed[i])], removed[i].cell = s, nil
	return slices.Delete(removed, i, i+1)
}

// dissolveWeak shares out the stores of cells that are too small, or lack a zone, among the others.
func (c *Cluster) dissolveWeak(cells []*cell) (sound []*cell) {
	var spare []*store
	for _, cell := range cells {
		if stores, zones := remaining(cell.stores); stores >= minCellSize && zones >= min(c.zones, Replicas) {
			sound = append(sound, cell)
		} else {
			spare = append(spare, cell.stores...)
		}
	}
	if len(sound) == 0 {
		sound = []*cell{{}}
	}
	// A cell gets a spare store of each zone, if there is one, so that its zones stay equal.
	placed := map[string]int{}
	for _, s := range spare {
		host := sound[placed[s.Zone]%len(sound)]
		placed[s.Zone]++
		host.stores = append(host.stores, s)
	}
	return sound
}

// remaining counts the stores that are neither gone nor leaving, and their zones up to MostReplicas.
func remaining(stores []*store) (count, zones int) {
	var distinct []*store
	for _, s := range stores {
		if s.Gone || s.Leaving {
			continue
		}
		count++
		if len(distinct) < MostReplicas && inZone(distinct, s.Zone) == 0 {
			distinct = append(distinct, s)
		}
	}
	return count, len(distinct)
}

func inZone(stores []*store, zone string) (count int) {
	for _, s := range stores {
		if s.Zone == zone {
			count++
		}
	}
	return count
}

func (c *cell) measure() {
	replicas, strength := 0, 0.0
	for _, s := range c.stores {
		if s.takesReplicas() {
			c.open++
			replicas, strength = replicas+s.Replicas, strength+s.strength
		}
	}
	c.mean, c.strength = float64(replicas)/cmp.Or(strength, 1), strength
}

// find returns a store. One that is not listed is silent, and gone if its node has a later life.
func (c *Cluster) find(id wire.StoreID) *store {
	s := c.byNode[wire.NodeOf(id)]
	switch {
	case s == nil || s.ID < id:
		return &store{Store: Store{ID: id}, strength: 1}
	case s.ID > id:
		return &store{Store: Store{ID: id, Zone: s.Zone, Gone: true}, cell: s.cell, strength: 1, remote: s.remote}
	}
	return s
}

// lag is how long gossip takes to show the effect of a move.
func (c *Cluster) lag() time.Duration {
	return 3*time.Second + time.Duration(len(c.all.stores))*15*time.Millisecond
}
