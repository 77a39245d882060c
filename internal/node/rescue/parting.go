package rescue

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// Nodes that are called lost may only be cut off, and one history must serve (R21). If they are fewer than half of the members,
// their lease runs out, and the survivors wait for that. Otherwise nothing can stop them, or tell them from a majority beside
// a dead minority. So the operator must say that they are off, and the survivors become another cluster.

// tablesRange holds the cluster's own tables.
const tablesRange = 2

// leaving returns how many of the lost nodes are members.
func (p *Plan) leaving() (nodes int) {
	for _, store := range p.lostStores() {
		if p.isMember(store) {
			nodes++
		}
	}
	return nodes
}

// isMember is for a lost store. A node that an earlier recovery gave up is none until it joins again.
func (p *Plan) isMember(store wire.StoreID) bool {
	removed, awaited := false, false
	for _, s := range p.surveys {
		removed = removed || slices.Contains(s.Removed, store)
		awaited = awaited || !slices.Contains(s.Unborn, store) || !member.Among(s.GivenUp, wire.NewStoreID(wire.NodeOf(store), wire.LifeOf(store)-1))
	}
	return awaited && !removed
}

// behind reports whether some lost node may not know that the survivors are most members, since nodes have joined or left without it.
func (p *Plan) behind() bool {
	return slices.ContainsFunc(p.lostStores(), func(store wire.StoreID) bool {
		var last View
		for _, s := range p.surveys {
			if view := s.Views[store]; view.Version > last.Version {
				last = view
			}
		}
		return p.isMember(store) && member.KeepsLeaseWithout(last.CountsMembers, last.HighestNode, p.stores())
	})
}

// CheckLostNodesStop refuses unless the lost nodes are sure to stop serving by themselves, or the operator has said that they are off.
func (p *Plan) CheckLostNodesStop() error {
	const wayOn = "Make sure that they are off and stay off, and add --lost-are-off. The survivors then become a new cluster, " +
		"which needs a new backup URL, and which running clients do not follow"
	switch lost := p.leaving(); {
	case lost == 0 || p.renames:
	case lost >= len(p.surveys):
		return refuse("%d of the %d members are lost. If they are only cut off, they go on serving, and nothing here can tell. %s",
			lost, lost+len(p.surveys), wayOn)
	case p.behind():
		return refuse("nodes have joined or left since the lost ones were last heard, so those may take themselves for half of the members. "+
			"If they are only cut off, they go on serving. %s", wayOn)
	case !slices.ContainsFunc(p.stores(), func(store wire.StoreID) bool { return p.surveys[store].ClusterVersion >= protocol.V7 }):
		return refuse("the lost nodes may run a release before protocol %d, which goes on serving if it is only cut off. %s", protocol.V7, wayOn)
	}
	return nil
}

// TakeLostForOff takes the operator's word that the lost nodes are off. That changes the plan only if it is needed.
func (p *Plan) TakeLostForOff() { p.renames = p.CheckLostNodesStop() != nil }

// NewCluster returns the ID that the survivors take, or zero if they keep theirs. Those that an unfinished plan has left with different IDs take a new one too.
func (p *Plan) NewCluster() uint64 {
	if p.renames || slices.ContainsFunc(p.stores(), func(store wire.StoreID) bool { return p.surveys[store].Cluster != p.clusters[0] }) {
		return p.ID()
	}
	return 0
}

// clustersOf returns the ID of the surveyed store that has had most, and then its earlier ones.
func clustersOf(surveys []*Survey) (ids []uint64) {
	for _, s := range surveys {
		own := []uint64{s.Cluster}
		if s.Order != nil {
			own = append(own, slices.DeleteFunc(slices.Clone(s.Order.Formerly), func(id uint64) bool { return id == s.Cluster })...)
		}
		if len(own) > len(ids) {
			ids = own
		}
	}
	return ids
}

// part says in a share how the survivors part from the lost nodes.
func (p *Plan) part(s *share.Share) {
	s.Cluster, s.Order.Formerly = p.NewCluster(), slices.Sorted(slices.Values(p.clusters))
	if lost := p.leaving(); lost > 0 && lost < len(p.surveys) && !p.renames {
		s.Wait = member.LeaseEndsWithin(len(p.latest))
	}
}

// checkTablesCurrent refuses to go on from a replica of the cluster's own tables whose range is known to have changed its voters since.
// The lost nodes may then have all of them, and could begin a run of their own when they start again (M2).
func (p *Plan) checkTablesCurrent() error {
	i := slices.IndexFunc(p.Changes, func(c Change) bool { return c.Span.Overlaps(keys.Systems) })
	// An unfinished plan has made this check, and has since removed replicas itself.
	if last := p.lastOrder(); i < 0 || last.Plan != 0 && last.Done == 0 {
		return nil
	}
	kept := p.Changes[i].From
	d := kept.Range()
	for _, store := range p.stores() {
		s, own := p.surveys[store], d.ReplicaOn(store)
		left := d.Id == tablesRange && s.LeftTables != 0 && (s.LeftTables >= d.NextSerial || own != nil && s.LeftTables >= own.Serial)
		if left || store == kept.Store && own == nil || slices.ContainsFunc(s.Removed, func(gone wire.StoreID) bool { return d.ReplicaOn(gone) != nil }) {
			return refuse("node %d's replica of the cluster's own tables is the last one left, and node %d's survey shows that they have since "+
				"moved to other nodes: start one of the lost nodes with its disk and survey it too, or restore a backup into a new cluster",
				wire.NodeOf(kept.Store), wire.NodeOf(store))
		}
	}
	return p.checkLostBeginNoRun(d)
}

// checkLostBeginNoRun is the same for tables with five voters, of which four can elect after a restart (R6). That matters only if the lost nodes keep their lease.
func (p *Plan) checkLostBeginNoRun(tables *wire.Descriptor) error {
	restarted := func(store wire.StoreID) lease.Weight {
		if p.surveys[store] != nil {
			return lease.Silent
		}
		return lease.Doubtful
	}
	if len(tables.Replicas) < balance.MostReplicas || !lease.Decisive(tables, nil, restarted) || p.CheckLostNodesStop() == nil {
		return nil
	}
	return refuse("the lost nodes have four of the five replicas of the cluster's own tables, and would serve again by themselves if they were started: " +
		"start one of them with its disk and survey it too, or restore a backup into a new cluster")
}
