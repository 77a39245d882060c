package server

import (
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/diskhealth"
)

var hungReadFault = fmt.Sprintf("a read has waited for the disk for over %v. The node takes leases again once none has for a while", diskhealth.HungRead)

// heedHangs makes a fault of reads that hang. They may hold up the very work that would hand the leases on (L2).
func (inc *incarnation) heedHangs(disk *diskhealth.Health) {
	inc.faults.readsStuck.Store(disk.Stuck() && inc.dispensable())
	was := inc.faults.readsHung.Swap(disk.Hung())
	if was == disk.Hung() {
		return
	}
	inc.publish()
	if disk.Hung() {
		inc.log.Error("a read of the disk hangs, so the node hands its leases on")
	} else {
		inc.log.Warn("reads of the disk have stopped hanging")
	}
}

// dispensable reports whether each of the store's ranges has a majority of sound stores without it.
func (inc *incarnation) dispensable() bool {
	for _, r := range inc.store.Ranges() {
		others := slices.DeleteFunc(slices.Clone(r.Route.GetRange().GetReplicas()), func(other *wire.Replica) bool {
			return other.Store == inc.identity.Store || other.Role != wire.Replica_VOTER || !inc.sound(other.Store)
		})
		if len(others) < 2 {
			return false
		}
	}
	return true
}

// sound reports whether another store could serve well now, though it may be on probation.
func (inc *incarnation) sound(store wire.StoreID) bool {
	m := inc.members.Node(wire.NodeOf(store))
	return inc.members.Active(store) && (!m.GetSlow() || m.GetOnProbation()) && inc.network.Connected(store)
}
