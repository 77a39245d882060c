package admin

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/placement/maintenance"
)

// storeOf returns what placement makes of a node's zone and disk.
func storeOf(n *api.Node) *balance.Store {
	return &balance.Store{
		Zone: n.Zone, Live: n.Live, Leaving: n.Decommissioning,
		Full: n.DiskFull, Bytes: float64(n.Bytes), Room: maintenance.Room(n.DiskUsedBytes, n.DiskTotalBytes),
	}
}

// notePatience tells of a silent node whose replicas may not be rebuilt at dead_after.
func (f findings) notePatience(r report, n *api.Node) {
	if n.Decommissioning || n.Bytes <= f.settings.DeadAfterSize {
		return
	}
	drained := f.policy.OrderFor(n.Id).GetKind() == wire.Order_DRAIN // Draining is also true after SIGTERM.
	patience := maintenance.Patience(f.settings, n.Bytes, drained).Round(time.Second)
	if drained {
		r.note("Node %d was drained, so it is awaited for %v before its replicas are rebuilt. If it will not return, decommission it now.", n.Id, patience)
		return
	}
	r.note("Node %d is large, so it is awaited for up to %v before its replicas are rebuilt. If it will not return, decommission it now. "+
		"If it needs longer, run 'waybill node drain %[1]d'.", n.Id, patience)
}

func (f findings) lostZones() []string {
	var stores []balance.Store
	for _, n := range f.nodes {
		stores = append(stores, *storeOf(n))
	}
	return slices.Sorted(maps.Keys(balance.LostZones(stores)))
}

func (f findings) judgeZones(r report) {
	for _, zone := range f.lostZones() {
		r.problem("Zone %q is down. Its replicas are rebuilt in the other zones after %v or more, and only if those have ample room. "+
			"Until then its ranges may have no replica to spare, so stop no other node. If it will not return, add nodes and decommission all of its own.",
			zone, f.settings.DeadAfter)
	}
}

// judgeSharedZones tells of the ranges that one zone's loss would stop, though there are zones enough.
func (f findings) judgeSharedZones(r report) {
	zones := map[string]int{}
	for _, n := range f.nodes {
		zones[n.Zone]++
	}
	if len(zones) < balance.Replicas {
		return
	}
	all := rosterOf(f.nodes)
	var moving, stuck []*wire.Descriptor
	for _, route := range f.ranges {
		clear(zones)
		stores := slices.DeleteFunc(voters(route.Range), func(store wire.StoreID) bool { return all[store] == nil })
		most := 0
		for _, store := range stores {
			zones[all[store].Zone]++
			most = max(most, zones[all[store].Zone])
		}
		switch {
		case len(stores) != f.voters.Of(route.Range) || 2*most < len(stores):
		case f.placement().WillSpread(route.Range, route.Holder):
			moving = append(moving, route.Range)
		default:
			stuck = append(stuck, route.Range)
		}
	}
	if len(moving) > 0 {
		r.problem("One zone has most replicas of %s: %s. They are being moved. Take no zone down meanwhile.", count(len(moving), "range"), examples(moving))
	}
	// These may stay so for good, and a rolling restart waits until there is no problem.
	if len(stuck) > 0 {
		r.note("One zone has most replicas of %s: %s. They cannot move at present, which takes live replicas and a node with room in a third zone. "+
			"Take no zone down until they have.", count(len(stuck), "range"), examples(stuck))
	}
}

// noteLeaseZones tells of a zone that is to hold leases and has no node, which may be a slip of the pen.
func (f findings) noteLeaseZones(r report) {
	for _, zone := range f.settings.LeaseZones {
		if !slices.ContainsFunc(f.nodes, func(n *api.Node) bool { return n.Zone == zone }) {
			r.note("The setting lease_zones names %q, and no node is in that zone.", zone)
		}
	}
}
