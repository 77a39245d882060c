package server

import (
	"sync/atomic"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// lastDeletions is how many bytes of deletions a node's ranges still send to a disk that is past the limit for those. They fit in the log's
// and the engine's reserves, so that a disk which something else has filled does not stop the first delete. Jobs get only the first half.
const lastDeletions = 4 << 20

// fullStores has the live stores whose disks are nearly full. For those that are past the limit for deletions too,
// it counts the bytes of lastDeletions that are taken.
type fullStores map[wire.StoreID]*atomic.Int64

func (inc *incarnation) noteFullStores() {
	var full fullStores
	for _, m := range inc.members.Everyone() {
		if !m.DiskFull || !inc.members.Live(m.Store) {
			continue
		}
		if full == nil {
			full = fullStores{}
		}
		switch taken := inc.loadFullStores()[m.Store]; {
		case !member.DiskExhausted(m):
			full[m.Store] = nil
		case taken == nil:
			full[m.Store] = new(atomic.Int64)
		default:
			full[m.Store] = taken
		}
	}
	inc.fullStores.Store(&full)
}

func (inc *incarnation) loadFullStores() fullStores {
	if full := inc.fullStores.Load(); full != nil {
		return *full
	}
	return nil
}

func (inc *incarnation) diskFull(store wire.StoreID) bool {
	_, full := inc.loadFullStores()[store]
	return full
}

func (inc *incarnation) anyDiskExhausted() bool {
	for _, taken := range inc.loadFullStores() {
		if taken != nil {
			return true
		}
	}
	return false
}

// refusesWrites reports whether a store's disk is too full for its ranges to take more rows. Until a recovery is finished no client
// writes, and nobody can delete or add a node. So its revert may use the room that is kept for those.
func (inc *incarnation) refusesWrites(store wire.StoreID) bool {
	full := inc.diskFull(store) || inc.network.DiskFull(store)
	if !full || inc.recovery.Check() == nil {
		return full
	}
	m := inc.members.Node(wire.NodeOf(store))
	total := m.GetDiskTotalBytes()
	return m.GetDiskUsedBytes() >= min(diskspace.Replicated.Of(total), diskspace.Compacted.Of(total))
}

// takeRoom is holder.Env.TakeRoom.
func (inc *incarnation) takeRoom(store wire.StoreID, bytes int, bulk bool) bool {
	taken := inc.loadFullStores()[store]
	if taken == nil || !inc.refusesWrites(store) {
		return true
	}
	most := int64(lastDeletions)
	if bulk {
		most /= 2
	}
	for {
		before := taken.Load()
		if after := before + int64(bytes); after > most || taken.CompareAndSwap(before, after) {
			return after <= most
		}
	}
}
