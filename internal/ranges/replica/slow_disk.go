package replica

import (
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// A holder applies no entry before its own disk has it. Its store answers hails all the same, so nobody ousts it. It gives way
// by itself once the followers have had an entry for diskPatience, unless their disks are often slow too (L10).

var outpaced = probe.New("holder_gave_way_to_quicker_disks")

// diskPatience is about what it costs to fail a busy store's ranges over, so that a disk's hiccup is waited out.
const diskPatience = 150 * time.Millisecond

// DiskWaits has the leaders whose commits wait only for their own disk. The zero value is ready, and safe for concurrent use.
type DiskWaits struct {
	mu sync.Mutex
	// waits are the oldest first. A timer runs unless there are none.
	waits []diskWait
}

type diskWait struct {
	replica *Replica
	sync    uint64
	due     time.Duration
}

// noteOutpaced is told that the followers have committed an entry which the leader's disk lacks.
func (r *Replica) noteOutpaced() {
	if r.lead.outpacedAt > r.env.Syncs.finished.Load() || !r.env.Permits.On() {
		return
	}
	r.lead.outpacedAt = r.lastSync
	w := &r.env.DiskWaits
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waits = append(w.waits, diskWait{r, r.lastSync, r.env.Mono() + diskPatience}); len(w.waits) == 1 {
		time.AfterFunc(diskPatience, r.env.lookAtDiskWaits)
	}
}

func (env *Env) lookAtDiskWaits() {
	const leastGap = diskPatience / 8
	w, now := &env.DiskWaits, env.Mono()
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; len(w.waits) > 0; w.waits[0], w.waits = (diskWait{}), w.waits[1:] {
		switch first := w.waits[0]; {
		case first.sync <= env.Syncs.finished.Load():
		case now < first.due:
			time.AfterFunc(max(first.due-now, leastGap), env.lookAtDiskWaits)
			return
		default:
			env.Host.Post(first.replica, func() { first.replica.giveWayToQuickerDisks(first.sync) })
		}
	}
}

func (r *Replica) giveWayToQuickerDisks(sync uint64) {
	lead, now := r.lead, r.env.Mono()
	if r.Holder() == nil || lead.outpacedAt != sync || sync <= r.env.Syncs.finished.Load() {
		return
	}
	couldElect := lease.Majority(r.desc(), func(store wire.StoreID) bool {
		if store == r.env.Store || !lead.Backs(store, now) || !r.env.Heard(store) {
			return false
		}
		f, peer := lead.follower(r.desc().ReplicaOn(store).Serial), r.env.Liveness.Peer(store)
		return !f.doubtful && now >= max(f.damagedUntil, f.oddUntil, peer.SettledBy()) && peer.QuickDisk(now)
	})
	if couldElect {
		outpaced.Hit()
		r.stepDown()
		r.dropHolder(false) // Its callers learn their commits' fates sooner from the next holder.
		r.Tick(now)
	}
}
