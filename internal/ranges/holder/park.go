package holder

import (
	"time"

	"github.com/tallowmere/waybill/internal/ranges/txn"
)

const (
	// watchTime is how often a holder with parked calls looks for those that wait for something expired.
	watchTime = 20 * time.Millisecond
	// maxResumed is how many calls a goroutine resumes before it leaves the rest to a new one.
	maxResumed = 64
)

// parking is the holder's side of its waiting room.
type parking struct {
	// watch runs while any call is parked.
	watch    *time.Timer
	watching bool
	// resuming says that some goroutine is seeing to the calls that were woken.
	resuming bool
}

// park keeps a call until a signal comes. From the end of the step on, the call belongs to whoever resumes it.
func (h *core) park(c *Call, on *txn.Signal) verdict {
	c.place.Call, c.place.Until, c.place.Name = c, c.leaves(), c.name()
	h.txns.Park(&c.place, on, &c.party)
	switch p := &h.parking; {
	case p.watching:
	case p.watch == nil:
		p.watching, p.watch = true, time.AfterFunc(watchTime, h.watchParked)
	default:
		p.watching = true
		p.watch.Reset(watchTime)
	}
	return waitFor(Wait{Parked: true})
}

func (h *core) watchParked() {
	h.mu.Lock()
	h.txns.Expire(h.env.Mono())
	if h.parking.watching = !h.txns.Room.Empty(); h.parking.watching {
		h.parking.watch.Reset(watchTime)
		// They may wait for an abandoned part, which takes a tick. A range that is not urgent has those only rarely.
		h.wake(h.nextToInquire(h.env.Mono()) != nil)
	}
	h.mu.Unlock()
	h.resumeWoken()
}

// resumeWoken gives the calls that were woken their next try, in order. The caller holds no lock.
func (h *core) resumeWoken() {
	if !h.txns.Room.AnyWoken() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.parking.resuming {
		return
	}
	h.parking.resuming = true
	defer func() { h.parking.resuming = false }()
	for range maxResumed {
		w := h.txns.Room.Next()
		if w == nil {
			return
		}
		h.mu.Unlock()
		c := w.Call.(*Call)
		c.Host.Resume(c)
		h.mu.Lock()
	}
	go h.resumeWoken()
}
