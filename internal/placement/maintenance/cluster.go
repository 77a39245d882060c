package maintenance

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/placement/splitmerge"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// Cluster returns the stores as placement sees them now.
func (k *Maintainer) Cluster() *balance.Cluster {
	cluster, _ := k.cluster()
	return cluster
}

// Places returns where new ranges should go.
func (k *Maintainer) Places() splitmerge.Places { return k.Cluster() }

// Cells numbers each store's cell, from 1.
func (k *Maintainer) Cells() map[wire.StoreID]uint32 { return k.Cluster().Cells() }

// Voters returns how many voters each range should have. A node that is silent counts until it is decommissioned.
func (k *Maintainer) Voters() balance.Voters {
	policy := k.Members.Policy()
	var staying []string
	for _, m := range k.Members.Everyone() {
		if policy.OrderFor(wire.NodeOf(m.Store)).GetKind() < wire.Order_DECOMMISSION {
			staying = append(staying, m.Zone)
		}
	}
	return k.VotersOf(policy, staying)
}

// VotersOf is Voters for any policy, and nodes of any zones.
func (k *Maintainer) VotersOf(policy *wire.Policy, zones []string) balance.Voters {
	return balance.VotersOf(policy, zones, !k.ThreeVoters)
}

// Room returns a disk's [balance.Store.Room].
func Room(used, total uint64) float64 {
	if total == 0 {
		return 0
	}
	return max(float64(diskspace.NewData.Of(total))-float64(used), 1)
}

// cluster returns the member table as the planner sees it, and how many stores are live.
func (k *Maintainer) cluster() (_ *balance.Cluster, live int) {
	policy, settings, unheard := k.Members.Policy(), k.settings(), k.Store.Unheard()
	k.silence.mu.Lock()
	defer k.silence.mu.Unlock()
	var stores, shaky []balance.Store
	// awaited has the places of the stores that would be gone but for their size.
	var awaited []int
	silent, returning := map[wire.StoreID]time.Time{}, map[wire.StoreID]time.Time{}
	for _, m := range k.Members.Everyone() {
		order := policy.OrderFor(wire.NodeOf(m.Store))
		s := balance.Store{
			ID: m.Store, Zone: m.Zone, Live: k.Members.Live(m.Store), Full: m.DiskFull, Draining: member.Draining(policy, m) || m.ClockBad,
			Leaving: order.GetKind() >= wire.Order_DECOMMISSION, VacantAfter: order.GetLastNode(),
			Replicas: int(m.Replicas), Leases: int(m.Leases), Load: float64(m.RequestsPerS) + float64(m.SurchargePerS),
			Bytes: float64(m.Bytes), Room: Room(m.DiskUsedBytes, m.DiskTotalBytes), Cores: int(m.Cores),
			Writes: float64(m.WritesPerS), Proposals: float64(m.ProposalsPerS), Slow: m.Slow, OnProbation: m.OnProbation,
		}
		switch since, known := k.silence.since[s.ID]; {
		case order.GetKind() == wire.Order_REMOVED:
			s.Live, s.Gone = false, true
		case s.Live:
			live++
			// A store whose disk hangs, or that this one cannot reach, goes on gossiping.
			if slices.Contains(unheard, s.ID) {
				silent[s.ID], returning[s.ID] = cmp.Or(since, time.Now()), k.silence.returning[s.ID]
				if k.silence.excused[s.ID] {
					returning[s.ID] = time.Now() // Gossip hears a returning store before heartbeats do.
				}
				s.Gone = time.Since(cmp.Or(returning[s.ID], silent[s.ID])) >= settings.DeadAfter
				s.Live = !s.Gone
			}
		case k.Store.Heard(s.ID):
			// Gossip is the first thing to fail when nodes are short of CPU.
		case known && order.GetKind() == wire.Order_DRAIN:
			silent[s.ID], s.Gone = since, time.Since(since) >= Patience(settings, m.Bytes, true)
		case known:
			silent[s.ID], s.Gone = since, s.Leaving || time.Since(since) >= Patience(settings, m.Bytes, false)
			if !s.Gone && time.Since(since) >= settings.DeadAfter {
				awaited = append(awaited, len(stores))
			}
		default:
			silent[s.ID] = time.Now()
		}
		stores = append(stores, s)
		since, isSilent := silent[s.ID]
		if order.GetKind() != wire.Order_REMOVED && (order != nil || m.DiskFault != "" || m.DiskFull || isSilent && time.Since(since) >= settings.DeadAfter) {
			shaky = append(shaky, s)
		}
	}
	// A node that hears nobody is the one that is cut off, and learns nothing of who is dead.
	if k.silence.since, k.silence.returning = silent, returning; live <= 1 {
		k.silence.since, k.silence.returning = nil, nil
	}
	limits := balance.Limits{SplitLoad: float64(settings.SplitLoad), RangeSize: float64(settings.RangeSize), Voters: k.Voters(), LeaseZones: settings.LeaseZones}
	if len(awaited) > 0 {
		cells := balance.NewCluster(stores, limits).Cells()
		for _, i := range awaited {
			stores[i].Gone = k.Store.ShelfGaveWay() || endangered(stores[i], stores, shaky, cells)
		}
	}
	k.silence.awaitStragglers(stores)
	k.silence.noteExcused(stores, settings.DeadAfter)
	return balance.NewCluster(stores, limits), live
}
