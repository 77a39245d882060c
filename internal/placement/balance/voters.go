package balance

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
)

// MostReplicas is how many voters a range has in place of Replicas, if it is to survive the loss of any two.
const MostReplicas = 5

// Voters says how many voters each range should have. The zero value gives all of them Replicas.
type Voters struct{ five span.Set }

// VotersOf returns what a policy asks for, given the zone of each node that is to stay. Four voters would survive no more than three.
//
// Writes to users' keys also need the ranges of own IDs and of indexes, and jobs need the tables. So those have five as soon as any keys do.
// If unasked is set, the tables and own IDs have five anyway, unless two of those would share a zone: a crash beside a lost zone
// would then need an operator.
func VotersOf(p *wire.Policy, zones []string, unasked bool) Voters {
	switch five := p.FiveVoterKeys(); {
	case len(zones) < MostReplicas:
	case len(five) > 0:
		return Voters{append(five, span.Span{Start: keys.All.Start, End: keys.Users.Start})}
	case unasked && fitApart(zones, p.GetClusterVersion()):
		return Voters{span.Set{keys.Systems, keys.Txns}}
	}
	return Voters{}
}

// fitApart reports whether no two of five voters need share a zone, and all nodes of a cluster of that version agree on it.
func fitApart(zones []string, version uint32) bool {
	named := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(zones))), func(zone string) bool { return zone == "" })
	if len(named) == 0 {
		return protocol.FiveVotersWithoutZones.In(version)
	}
	return len(named) >= MostReplicas && protocol.FiveVoters.In(version)
}

// Of returns the number for a range. One key that is to have five is enough.
func (v Voters) Of(d *wire.Descriptor) int {
	if slices.ContainsFunc(v.five, d.Span().Overlaps) {
		return MostReplicas
	}
	return Replicas
}

// LeastForUsers returns the number that all users' keys have, at least.
func (v Voters) LeastForUsers() int {
	if slices.ContainsFunc(v.five, func(s span.Span) bool { return s.Covers(keys.Users) }) {
		return MostReplicas
	}
	return Replicas
}

// Wanted returns how many voters a range should have.
func (c *Cluster) Wanted(d *wire.Descriptor) int { return c.limits.Voters.Of(d) }

// Widen adds stores to some that were dealt to a range, until they are as many as it should have. They are in the zones
// that have the fewest, and of those in the first one's cell.
func (c *Cluster) Widen(dealt []wire.StoreID, d *wire.Descriptor) []wire.StoreID {
	if len(dealt) >= c.Wanted(d) {
		return dealt
	}
	var voters []*store
	for _, id := range dealt {
		voters = append(voters, c.find(id))
	}
	others := filter(c.all.stores, func(s *store) bool { return s.takesReplicas() && !slices.Contains(voters, s) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	rank := func(s *store) int {
		if s.cell == voters[0].cell {
			return 2 * inZone(voters, s.Zone)
		}
		return 2*inZone(voters, s.Zone) + 1
	}
	for dealt = slices.Clone(dealt); len(dealt) < c.Wanted(d) && len(others) > 0; {
		next := slices.MinFunc(others, func(a, b *store) int { return cmp.Compare(rank(a), rank(b)) })
		voters, dealt, others = append(voters, next), append(dealt, next.ID), without(others, next)
	}
	return dealt
}
