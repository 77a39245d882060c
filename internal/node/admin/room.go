package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// sureShare is how much of a store's estimate of its size is sure to reach other stores. The rest may be garbage that awaits a compaction.
const sureShare = 0.9

// CheckRoom fails with DISK_FULL if new rows of some size on disk plainly cannot fit with their replicas. what names their job.
func (s *Service) CheckRoom(ctx context.Context, what string, bytes uint64) error {
	var gossiped []*api.Node
	for _, m := range s.cfg.Members.Members() {
		node := s.nodeOf(m)
		node.Live = s.cfg.Members.Live(m.Store)
		gossiped = append(gossiped, node)
	}
	copies := s.voters().LeastForUsers()
	if shortOfRows(gossiped, bytes, copies) == nil {
		return nil
	}
	// Gossip may not know yet of space that has just been freed.
	if short := shortOfRows(s.nodes(ctx), bytes, copies); short != nil {
		return api.Errorf(api.Code_DISK_FULL, "%s cannot fit: with replicas it needs %v. Free some space or add nodes", what, short)
	}
	return nil
}

// shortOfRows counts a silent node's room, since it may return, but no copy for it.
func shortOfRows(nodes []*api.Node, bytes uint64, copies int) *balance.Shortage {
	work := balance.Work{Bytes: float64(bytes)}
	var stores []*balance.Store
	for _, n := range nodes {
		if stores = append(stores, storeOf(n)); n.Live {
			work.Copies = min(work.Copies+1, copies)
		}
	}
	return work.ShortageOn(stores)
}

// shortOfHeirs judges the replicas of the nodes that leave. A silent one's size is not known, since its replicas may have been rebuilt.
func shortOfHeirs(nodes []*api.Node, leaves func(*api.Node) bool) *balance.Shortage {
	work := balance.Work{Copies: 1, Moves: true}
	var heirs []*balance.Store
	for _, n := range nodes {
		if !leaves(n) {
			heirs = append(heirs, storeOf(n))
		} else if n.Live {
			work.Bytes += sureShare * float64(n.Bytes)
		}
	}
	return work.ShortageOn(heirs)
}

func (d *departure) weighRoom(nodes []*api.Node, leaves func(*api.Node) bool) {
	d.short, d.cramped = shortOfHeirs(nodes, leaves), lackOfRoom(d.own, nodes, leaves)
}

// lackOfRoom says why the others may be unable to take the rest of a leaving node's replicas, if room is the reason.
// A silent node's replicas are judged by the sizes that it last reported.
func lackOfRoom(own *api.Node, nodes []*api.Node, leaves func(*api.Node) bool) string {
	if own.GetReplicas() == 0 {
		return ""
	}
	if short := shortOfHeirs(nodes, leaves); short != nil {
		return fmt.Sprintf("the replicas that are to move need %v", short)
	}
	crowded := slices.DeleteFunc(slices.Clone(nodes), func(n *api.Node) bool {
		return leaves(n) || storeOf(n).TakesRepairOf(float64(own.Bytes)/float64(own.Replicas))
	})
	switch len(crowded) {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf("node %d has no room for more replicas", crowded[0].Id)
	}
	return fmt.Sprintf("node %d and %s have no room for more replicas", crowded[0].Id, count(len(crowded)-1, "other"))
}

// judgeRoom names what stands still for lack of room, and what takes room that an operator can give back.
func (f findings) judgeRoom(r report) {
	leaves := (*api.Node).GetDecommissioning
	for _, n := range f.nodes {
		if !leaves(n) {
			continue
		}
		if why := lackOfRoom(n, f.nodes, leaves); why != "" {
			r.note("The decommission of node %d may not end, since %s. Add a node, free some disk space, or run 'waybill node undrain %[1]d'.", n.Id, why)
		}
	}
	if !slices.ContainsFunc(f.nodes, func(n *api.Node) bool { return n.Live && storeOf(n).Crowded() }) {
		return
	}
	for _, b := range f.backups {
		if age := f.ageOf(b); b.End != 0 && age > f.settings.History {
			r.note("The backup at %s holds %v of history on the disks, where the setting asks for %v. "+
				"'waybill backup create' frees that by bringing it up to date, and 'waybill backup release' by giving its chain up.", b.URL, age, f.settings.History)
		}
	}
}
