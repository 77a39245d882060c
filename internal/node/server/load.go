package server

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

const (
	publishEvery = time.Second
	// fastestFill is the most bytes a second that a node is expected to write.
	fastestFill = 2 << 30
)

// measure returns this node's record with its present counts, where gossip's are those of maintenance's last look.
func (inc *incarnation) measure() *wire.Member {
	m := inc.condition()
	m.Replicas, m.Leases = 0, 0
	// Writes are refused until the next look, and the status must not be healthy before that.
	if own := inc.ownRecord(); inc.diskFull(own.Store) {
		m.DiskUsedBytes, m.DiskTotalBytes, m.DiskFull = own.DiskUsedBytes, own.DiskTotalBytes, true
	}
	for r := range inc.store.EachRange() {
		m.Replicas++
		if r.Held {
			m.Leases++
		}
	}
	return m
}

// condition returns this node's record with the present state of its clock and disk.
func (inc *incarnation) condition() *wire.Member {
	m := inc.ownRecord().CloneVT()
	m.DiskFault = inc.diskFault()
	speed, faulty := inc.speed(), m.DiskFault != "" && !inc.onlyMending()
	m.ClockBad, m.Slow = !inc.liveness.ClockOK(), speed.Slow() || faulty
	// A fault ends a probation, under which the node would still take and keep the leases that are placed on it.
	m.SlowCause, m.OnProbation = "", false
	if !faulty {
		m.SlowCause, m.OnProbation = string(speed.Cause), speed.OnProbation
	}
	m.DiskUsedBytes, m.DiskTotalBytes = inc.storage.disk.Used()
	// A file system that cannot say is never full.
	m.DiskFull = m.DiskTotalBytes > 0 && m.DiskUsedBytes >= diskspace.NewData.Of(m.DiskTotalBytes)
	return m
}

func (inc *incarnation) held() []*wire.Descriptor {
	var held []*wire.Descriptor
	for r := range inc.store.EachRange() {
		if r.Held {
			held = append(held, r.Route.Range)
		}
	}
	return held
}

// publish gives gossip the node's condition.
func (inc *incarnation) publish() {
	now := inc.condition()
	if inc.diskFull(inc.identity.Store) != now.DiskFull {
		inc.log.Warn("the disk crossed its limit", "full", now.DiskFull, "used", now.DiskUsedBytes, "total", now.DiskTotalBytes)
	}
	inc.members.Update(func(m *wire.Member) {
		m.ClockBad, m.DiskFault = now.ClockBad, now.DiskFault
		m.Slow, m.SlowCause, m.OnProbation = now.Slow, now.SlowCause, now.OnProbation
		m.DiskUsedBytes, m.DiskTotalBytes, m.DiskFull = now.DiskUsedBytes, now.DiskTotalBytes, now.DiskFull
	})
	inc.noteFullStores()
}

// keepShowingRuns tells gossip how far the store's log has come (F4). An old copy that is refused has made no history
// that could be lost, so it says nothing: the sound store would look like a disk that was put back.
// It also speaks for the peers that have fallen silent (R6).
func (inc *incarnation) keepShowingRuns(ctx context.Context) {
	admitted := false
	pace.Every(ctx, liveness.Tick, func() {
		if admitted = admitted || inc.store.Admitted(); admitted {
			inc.members.SetRuns(inc.liveness.Runs())
		}
		for _, store := range inc.members.Stores() {
			if at := inc.liveness.Echo(store); at != nil && !inc.store.Heard(store) {
				inc.members.Heard(store, at)
			}
		}
	})
}

// keepPublishing also follows other nodes' disks as soon as gossip tells of them.
func (inc *incarnation) keepPublishing(ctx context.Context) {
	look := time.NewTimer(inc.untilNextLook())
	defer look.Stop()
	var putBacks uint64
	for changed := inc.members.Changed(); ; {
		if n := inc.members.PutBacks(); n != putBacks {
			putBacks = n
			inc.log.Warn("some nodes' disks have been put back to older copies", "nodes", inc.members.WentBack())
			inc.store.WakeAll()
		}
		select {
		case <-look.C:
			inc.publish()
			inc.network.SetSnapshotRate(inc.cfg.Limits.settings().With(inc.members.Policy()).RepairRate)
			look.Reset(inc.untilNextLook())
		case <-changed:
			changed = inc.members.Changed()
			inc.noteFullStores()
		case <-ctx.Done():
			return
		}
	}
}

// untilNextLook is short while a live node's disk could reach its next limit within the usual wait.
func (inc *incarnation) untilNextLook() time.Duration {
	wait := publishEvery
	for _, m := range inc.members.Everyone() {
		limit := diskspace.NewData.Of(m.DiskTotalBytes)
		if m.DiskFull {
			limit = diskspace.Deletions.Of(m.DiskTotalBytes)
		}
		if m.DiskUsedBytes < limit && inc.members.Live(m.Store) {
			wait = min(wait, time.Duration(min(limit-m.DiskUsedBytes, fastestFill))*time.Second/fastestFill)
		}
	}
	return max(wait, 10*time.Millisecond)
}
