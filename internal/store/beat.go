package store

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/pace"
)

// A turn costs a sync and a packet to each peer, however few entries it has, so a busy store lets events
// gather between turns. The gap grows with what the last ones gathered. Independent arrivals thus stretch it
// to its limit, while a few callers that wait for their answers do not.
const (
	gapForSync = time.Millisecond
	gapPerPeer = 500 * time.Microsecond
	longestGap = 4 * time.Millisecond
	// Turns of fewEvents leave no gap, and those of manyEvents the whole.
	fewEvents  = 12
	manyEvents = 64
	// A loop with this many events is worth a core of its own.
	parallelFrom = 96
)

// beat paces all loops' turns. Urgent events do not wait for it.
type beat struct {
	// events counts those posted since the last beat, the first of which signals begun.
	events atomic.Int64
	begun  chan struct{}
}

func (b *beat) add(events int) {
	if n := int64(events); n > 0 && b.events.Add(n) == n {
		pace.Signal(b.begun)
	}
}

// gap returns the time from one beat to the next.
func gap(events, peers int64) time.Duration {
	if events <= fewEvents {
		return 0
	}
	whole := min(gapForSync+time.Duration(peers)*gapPerPeer, longestGap)
	return whole * time.Duration(min(events, manyEvents)) / manyEvents
}

// keepBeat runs all loops that have little to do as one, and leaves the others to their own drivers.
func (s *Store) keepBeat() {
	d := newDriver(s)
	defer d.close()
	var loops []*loop
	for usual := int64(0); ; {
		select {
		case <-s.beat.begun:
		case <-s.ctx.Done():
			return
		}
		began := time.Now()
		usual = (usual + min(s.beat.events.Swap(0), 2*manyEvents)) / 2
		loops = loops[:0]
		for _, l := range s.loops {
			switch backlog := l.backlog(); {
			case backlog == 0:
			case (backlog < parallelFrom || len(loops) == 0) && l.tryTake():
				loops = append(loops, l)
			default:
				pace.Signal(l.called)
			}
		}
		d.drive(loops...)
		time.Sleep(gap(usual, s.index.peers.Load()) - time.Since(began))
	}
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
