package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
)

// Syncs numbers those of a store's log. It is safe for concurrent use.
//
// Most replicas need not be told of one. A follower's acknowledgement is ready to go, and a leader's own copy matters only
// once a follower has answered. Those look here when something else next brings them to the loop.
type Syncs struct {
	begun, finished atomic.Uint64
	// took is how long the last one that finished did.
	took atomic.Int64
	// awaited is the first that Waited has found unfinished, at since.
	mu      sync.Mutex
	awaited uint64
	since   time.Duration
}

// Waited returns for how long its calls have found the same sync unfinished.
func (s *Syncs) Waited(now time.Duration) time.Duration {
	first := s.finished.Load() + 1
	if first > s.begun.Load() {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if first > s.awaited {
		s.awaited, s.since = first, now
	}
	return now - s.since
}

// Begin returns the number of a sync that the log is about to be asked for.
func (s *Syncs) Begin() uint64 { return s.begun.Add(1) }

// Finish says that a sync is over. They end in order.
func (s *Syncs) Finish(number uint64, took time.Duration) {
	s.took.Store(int64(took))
	s.finished.Store(number)
}

// length returns how long a sync takes at present.
func (s *Syncs) length(now time.Duration) time.Duration {
	return max(time.Duration(s.took.Load()), s.Waited(now))
}

// next returns the number of the first sync that is sure to cover all that the log has been given.
func (s *Syncs) next() uint64 { return s.begun.Load() + 1 }

// Deferral holds a replica's messages that wait for the log.
type Deferral struct {
	Replica *Replica
	// Sync is the number of the one that they wait for.
	Sync    uint64
	group   *consensus.Group
	held    consensus.Held
	reports []*wire.RangeMessage
}

// Deliver releases the messages.
func (rc *Deferral) Deliver() {
	r := rc.Replica
	if r.group != rc.group {
		return
	}
	if !rc.held.Empty() {
		r.group.Stored(&rc.held, r.send)
	}
	for _, m := range rc.reports {
		r.send(m)
	}
}

// noticeSync delivers the unnoticed deferral if it is due.
func (r *Replica) noticeSync() {
	if u := &r.unnoticed; u.Sync != 0 && u.Sync <= r.env.Syncs.finished.Load() {
		u.Deliver()
		*u = Deferral{}
	}
}

// awaitSync sees to a group's latest write, which may be empty, and to an unnoticed one before it.
func (r *Replica) awaitSync(outgoing *Outgoing, held *consensus.Held) {
	stalled := r.group.AwaitsStored()
	if stalled && r.lead != nil && r.group.Outpaced() {
		r.noteOutpaced()
	}
	if u := &r.unnoticed; u.Sync != 0 && (stalled || !held.Empty()) {
		outgoing.addDeferral(*u)
		*u = Deferral{}
	}
	if held.Empty() {
		return
	}
	r.lastSync = r.env.Syncs.next()
	outgoing.WantsSync, outgoing.Entries = true, outgoing.Entries+held.Entries
	if r.Urgent() {
		outgoing.UrgentEntries += held.Entries
	}
	if ack := held.TakeAck(); ack != nil {
		outgoing.Acks = r.address(outgoing.Acks, ack)
	}
	if deferral := (Deferral{Replica: r, Sync: r.env.Syncs.next(), group: r.group, held: *held}); stalled || held.HasMessages() {
		outgoing.addDeferral(deferral)
	} else {
		r.unnoticed = deferral
	}
}
