package balance

import (
	"math"
	"slices"
)

// With three zones, each has a third of a cell's replicas, however few of the cell's stores it has left. A cell that
// has lost most stores of one zone is narrow: it must hold fewer ranges, or the last of those stores would have four times its share.
const (
	// zoneSlack is how far above the cells' mean those stores may be. One that is lost among four is within it,
	// and is rebuilt in its own cell. That takes one move for a range, where changing cells takes three.
	zoneSlack = 1.25
	// refuges is how many other cells take a narrow one's repairs. It bounds the peers that its stores have meanwhile.
	refuges = 4
)

// allowForZones counts no more of a cell's strength than its weakest zone can match. Stores that are only away still count.
func (c *cell) allowForZones() {
	byZone, all, least := map[string]float64{}, 0.0, math.Inf(1)
	for _, s := range c.stores {
		if !s.Gone && !s.Leaving {
			byZone[s.Zone] += s.strength
		}
	}
	for _, strength := range byZone {
		all, least = all+strength, min(least, strength)
	}
	if share := zoneSlack * Replicas * least / all; len(byZone) == Replicas && share < 1 {
		c.narrow, c.mean, c.strength = true, c.mean/share, c.strength*share
	}
}

// share returns the strength that counts, for each store that takes replicas.
func (c *cell) share() float64 { return c.strength / float64(max(c.open, 1)) }

// refuge returns the cell in which a range should get a replica that it lacks, or nil for its home. That is another
// once a narrow home has no store with less than its share, so that no store is filled only to be emptied again.
func (r *planning) refuge(c *candidate, kept []*store) *cell {
	if c.home == nil || !c.home.narrow {
		return nil
	}
	// The cell's other holders give as much, by the same gossip.
	hasRoom := func(s *store) bool {
		return s.takesReplicas() && inZone(kept, s.Zone) == 0 && !slices.Contains(c.voters, s) &&
			s.weighed(s.Replicas+r.gave[s].replicas*c.home.open) < zoneSlack*r.cluster.all.mean
	}
	if slices.ContainsFunc(c.home.stores, hasRoom) {
		return nil
	}
	cells := r.cluster.cells
	var others []*cell
	for i, at := 1, slices.Index(cells, c.home); i <= refuges; i++ {
		// Neighbours may have lost the same machine.
		if other := cells[(at+i*max(len(cells)/(refuges+1), 1))%len(cells)]; !other.narrow {
			others = append(others, other)
		}
	}
	return draw(r.rand, others, func(other *cell) float64 { return other.strength })
}
