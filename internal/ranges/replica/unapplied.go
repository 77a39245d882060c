package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A store that restarts in an import, or whose engine lags, has a backlog in all its ranges at once. So committed entries that
// must wait do so in the log, and each is read when its turn comes.

var largeEntryWaited = probe.New("large_entry_waited_in_the_log")

const (
	// atHandBytes is how much of its backlog any replica may have in memory. A larger entry needs a seat.
	atHandBytes = 32 << 10
	// A store has leastSeats seats, and more while their entries come to less than seatedBytes.
	leastSeats  = 16
	seatedBytes = 16 << 20
)

// Seats bounds the large entries that a store's replicas apply at once. The zero value is ready, and safe for concurrent use.
type Seats struct {
	mu           sync.Mutex
	taken, bytes int
	waiting      []seatClaim
}

type seatClaim struct {
	replica *Replica
	bytes   int
}

// seat is what a replica has of its store's Seats.
type seat struct {
	// bytes is zero unless it has one.
	bytes  int
	queued bool
}

// take reports whether a seat was free. If not, the replica is offered one later.
func (s *Seats) take(claim seatClaim) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.free() {
		s.waiting = append(s.waiting, claim)
		return false
	}
	s.taken, s.bytes = s.taken+1, s.bytes+claim.bytes
	return true
}

func (s *Seats) free() bool { return s.taken < leastSeats || s.bytes < seatedBytes }

// leave passes a seat on, first to the ranges that requests wait for.
func (s *Seats) leave(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken, s.bytes = s.taken-1, s.bytes-bytes
	for len(s.waiting) > 0 && s.free() {
		now := int64(s.waiting[0].replica.env.Mono())
		i := max(slices.IndexFunc(s.waiting, func(c seatClaim) bool { return now < c.replica.wantedUntil.Load() }), 0)
		next := s.waiting[i]
		s.waiting = slices.Delete(s.waiting, i, i+1)
		s.taken, s.bytes = s.taken+1, s.bytes+next.bytes
		next.replica.env.Host.Post(next.replica, func() { next.replica.seat = seat{bytes: next.bytes} })
	}
}

// mayHold reports whether the next entry, of some size, may be in memory while it applies. If not, the replica is polled once it may.
// A holder's entries need no seat: their calls were admitted by this store, and hold the same bytes.
func (r *Replica) mayHold(bytes int) bool {
	switch {
	case bytes <= atHandBytes || r.holder != nil || r.seat.bytes != 0:
		return true
	case r.seat.queued:
		return false
	case r.env.Seats.take(seatClaim{r, bytes}):
		r.seat.bytes = bytes
		return true
	}
	largeEntryWaited.Hit()
	r.seat.queued = true
	r.workload.slowSince = cmp.Or(r.workload.slowSince, r.env.Mono(), 1)
	return false
}

func (r *Replica) leaveSeat() {
	if r.seat.bytes != 0 {
		r.env.Seats.leave(r.seat.bytes)
		r.seat.bytes = 0
	}
}

// noteCommitted adds to the entries that are still to apply.
func (r *Replica) noteCommitted(entries []raftlog.Entry) {
	atHand := 0
	for r.unread == 0 && atHand < len(entries) && !entries[atHand].Unread() {
		atHand++
	}
	r.committed = append(r.committed, entries[:atHand]...)
	r.unread += len(entries) - atHand
}

// forgetFrom leaves the committed entries from the ith on to the log.
func (r *Replica) forgetFrom(i int) {
	r.unread += len(r.committed) - i
	r.committed = slices.Delete(r.committed, i, len(r.committed))
}

// forgetBacklog is for a busy replica. It keeps the entry that is being applied, if any, and atHandBytes more.
func (r *Replica) forgetBacklog() {
	bytes := 0
	for i := len(r.staged); i < len(r.committed); i++ {
		if bytes += len(r.committed[i].Data); bytes > atHandBytes {
			r.forgetFrom(i)
		}
	}
}

// tendBacklog ends a poll. It leaves in memory the entries that can apply now.
func (r *Replica) tendBacklog() {
	switch {
	case r.busy:
		r.forgetBacklog()
	case r.unread > 0 && len(r.committed) == 0:
		r.readBacklog()
	}
	if len(r.committed) == 0 {
		r.leaveSeat()
	}
}

func (r *Replica) readBacklog() {
	log, next := r.env.Log.Group(r.id), r.machine.Progress.Index+1
	if r.readPaused || !r.mayHold(log.Size(next)) {
		return
	}
	entries, err := log.Entries(next, next+uint64(r.unread), atHandBytes)
	switch {
	case raftlog.InSideFile(err):
		r.skipByCopy()
		return
	case err != nil:
		r.env.Host.Fatal(err)
		return
	case r.lacksEntry.Load():
		r.lacksEntry.Store(log.SpoiledAfter(entries[len(entries)-1].GetIndex()))
	}
	r.committed = append(r.committed, raftlog.EntriesOf(entries...)...)
	r.unread -= len(entries)
}

// skipByCopy is for a next entry that cannot be read. The replica tries again until a copy comes, since the disk may recover first.
func (r *Replica) skipByCopy() {
	r.lacksEntry.Store(true)
	r.readPaused = true
	r.env.Host.Go(func(ctx context.Context) {
		r.env.Host.Post(r, r.askForCopy)
		pace.Sleep(ctx, damagePause)
		r.env.Host.Post(r, func() { r.readPaused = false })
	})
}

// UnappliedBytes is the size of the committed entries that the replica holds in memory.
func (r *Replica) UnappliedBytes() (bytes int) {
	for _, e := range r.committed {
		bytes += len(e.Data)
	}
	return bytes
}
