package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/eventlog"
	"github.com/tallowmere/waybill/internal/node/admin"
)

// The probes that count a process's elections, and the leases that it took without a handoff.
const electionsProbe, failoversProbe = "campaign_without_handoff", "lease_after_failover"

// A look at the ranges walks all replicas.
const lookAtMembers, lookAtRanges = 2 * time.Second, 5 * time.Second

// tell logs a fault or its end, which is one line whatever the number of ranges, and makes it an event if asked.
func (inc *incarnation) tell(record bool, cause, format string, args ...any) {
	message := fmt.Sprintf(format, args...)
	inc.log.Info(message)
	if record {
		inc.events.Count(eventlog.Node, "", cause, message)
	}
}

// tellOfMembers reports the nodes that fall silent and come back. All nodes log that, and one records it.
func (inc *incarnation) tellOfMembers(ctx context.Context) {
	wasLive := map[uint32]bool{} // has those that have ever been heard
	pace.Every(ctx, lookAtMembers, func() {
		var gone, back []uint32
		for _, store := range inc.members.Stores() {
			node, live := wire.NodeOf(store), inc.members.Live(store)
			switch was, heard := wasLive[node]; {
			case was && !live:
				gone = append(gone, node)
			case heard && !was && live:
				back = append(back, node)
			case !heard && !live:
				continue
			}
			wasLive[node] = live
		}
		if len(gone) > 0 {
			inc.tell(inc.speaksForAll(), fmt.Sprint("silent", gone), "nothing is heard from node %s", wire.ListOf(gone))
		}
		if len(back) > 0 {
			inc.tell(inc.speaksForAll(), fmt.Sprint("back", back), "node %s is heard from again", wire.ListOf(back))
		}
	})
}

// tellOfRanges reports failovers, and the start and end of a need for repair. A handoff leaves a range short for a moment, so that takes two looks.
func (inc *incarnation) tellOfRanges(ctx context.Context) {
	failovers, shortLooks := probe.Count(failoversProbe), 0
	pace.Every(ctx, lookAtRanges, func() {
		if now := probe.Count(failoversProbe); now > failovers {
			inc.tell(true, "failover", "this node took the leases of %d ranges by election", now-failovers)
			failovers = now
		}
		short, _ := inc.repairBacklog()
		if short == 0 && shortLooks >= 2 {
			inc.tell(true, "repaired", "the ranges that this node serves have all their replicas again")
		}
		shortLooks++
		if short == 0 {
			shortLooks = 0
		} else if shortLooks == 2 {
			inc.tell(true, "short", "%d ranges that this node serves lack a replica, until its node is back or it is rebuilt", short)
		}
	})
}

func (inc *incarnation) liveStores() (members int, live map[wire.StoreID]bool) {
	stores, live := inc.members.Stores(), map[wire.StoreID]bool{}
	for _, store := range stores {
		if inc.members.Live(store) {
			live[store] = true
		}
	}
	return len(stores), live
}

// repairBacklog counts the ranges served here that have too few replicas, and their size. It goes by gossip and the holders alone,
// so that it works when nothing can be read.
func (inc *incarnation) repairBacklog() (ranges int, bytes uint64) {
	members, live := inc.liveStores()
	voters := inc.keeper.Voters()
	for _, r := range inc.store.Ranges() {
		working, _ := admin.LiveVoters(r.Route.Range, live)
		short := min(working, 1+len(r.Current)) < min(voters.Of(r.Route.Range), members)
		if r.Held && (short || admin.HasAbsentVoter(r.Route.Range, live)) {
			_, size := inc.keeper.Usage(r)
			ranges, bytes = ranges+1, bytes+size
		}
	}
	return ranges, bytes
}
