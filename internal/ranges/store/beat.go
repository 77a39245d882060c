package store

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// An iteration costs a sync and a packet to each peer, however few entries it has. So a busy store leaves a gap
// between iterations, which grows once it has many peers for its cores.
const (
	shortestGap, longestGap = 2 * time.Millisecond, 4 * time.Millisecond
	// gapPerPeer is for a node with one core.
	gapPerPeer = 1400 * time.Microsecond
	// A loop with this many events is worth a core of its own.
	parallelFrom = 192
	maxLoops     = 4
)

// beat paces all loops' iterations. Urgent events do not wait for it.
type beat struct {
	// due is signalled when an event is posted.
	due chan struct{}
	// entries counts those that iterations have added to the log since the last beat.
	entries atomic.Int64
}

// keepBeat runs the loops whenever they have events, and no more often than is worth while.
func (s *Store) keepBeat() {
	d := newDriver(s)
	defer d.close()
	var governor pace.Governor
	var next time.Duration
	available := time.Duration(cores.Available())
	for {
		select {
		case <-s.beat.due:
		case <-s.ctx.Done():
			return
		}
		began := s.env.Mono()
		d.driveAll()
		gap := min(max(time.Duration(s.index.peers.Load())*gapPerPeer/available, shortestGap), longestGap)
		waits := governor.Waits(began, s.beat.entries.Swap(0), gap)
		if waits {
			// A timer that was late does not put off the beats after it.
			next = max(next, began-gap/2) + gap
			time.Sleep(next - s.env.Mono())
		}
		d.patient = d.awaited() && waits
	}
}

// driveAll runs all loops that have little to do as one, and leaves the others to their own drivers.
func (d *driver) driveAll() {
	taken := make([]*loop, 0, maxLoops)
	for _, l := range d.store.loops {
		switch backlog := l.inbox.admit(); {
		case backlog == 0:
		case (backlog < parallelFrom || len(taken) == 0) && l.tryTake():
			taken = append(taken, l)
		default:
			pace.Signal(l.called)
		}
	}
	d.outgoing.Mail = d.store.courier.takeMail(d.outgoing.Mail)
	d.drive(taken...)
}

func (l *loop) tryTake() bool {
	select {
	case <-l.free:
		return true
	default:
		return false
	}
}

// run drives the loop whenever it is called. It leaves a stopped store with just the rows of its applied
// indexes, and nothing to apply twice.
func (l *loop) run() {
	d := newDriver(l.store)
	defer d.close()
	for {
		select {
		case <-l.called:
		case <-l.store.ctx.Done():
		}
		if <-l.free; l.store.ctx.Err() != nil {
			break
		}
		d.drive(l)
	}
	if l.failed {
		return
	}
	if _, err := l.save(); err != nil {
		l.store.cfg.Logger.Warn("the last entries will be applied again at the next start", "error", err)
	}
}
