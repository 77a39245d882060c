package admission

import (
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
)

// A transfer is judged by its pace in each paceTime. It is too slow if it would not end within transferTime.
const paceTime, transferTime = 2 * time.Second, 10 * time.Second

// A whole connection gives way only if it is too slow so many times running, since either end may merely have stalled.
const connectionLapses = 3

// ErrTooSlow is the error of a transfer that has had to give way.
var ErrTooSlow = api.Errorf(api.Code_OVERLOADED, "the caller is too slow, and others wait for the memory that it holds; try again")

// Transfer is a request or an answer that holds room while it crosses the network. However slow it is, it goes on
// until others wait for that room.
type Transfer struct {
	mu          sync.Mutex
	left, moved int
	timer       *time.Timer // nil once it has ended
	gaveWay     bool
	// lapses counts the times running that it was too slow, of which it is forgiven some.
	lapses, forgiven int
	// lately, unless nil, returns what has crossed since it was last called.
	lately func() int
}

// Receiving watches a request of some size. giveWay must end its transfer without waiting.
func (c *Controller) Receiving(size int, giveWay func()) *Transfer {
	return watch(size, c.bytesAwaited, giveWay)
}

// Answering is Receiving for an answer that [Controller.MakeRoom] has made room for.
func (c *Controller) Answering(size int, giveWay func()) *Transfer {
	return watch(size, func() bool { return c.answersAwaited.Load() > 0 }, giveWay)
}

// Replying is Answering for one whose request still holds bytes or rows.
func (c *Controller) Replying(size int, giveWay func()) *Transfer {
	return watch(size, func() bool { return c.answersAwaited.Load() > 0 || c.bytesAwaited() || c.awaited(Cost{Rows: 1}) }, giveWay)
}

func (c *Controller) bytesAwaited() bool { return c.awaited(Cost{Bytes: 1}) }

func (c *Controller) awaited(kind Cost) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.budget.queue(New, kind).Len()+c.budget.queue(Finishing, kind).Len() > 0
}

func watch(size int, othersWait func() bool, giveWay func()) *Transfer {
	t := &Transfer{left: size}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = time.AfterFunc(paceTime, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.lately != nil {
			t.moved = t.lately()
		}
		if t.lapses++; t.moved*int(transferTime/paceTime) >= max(t.left, 1) {
			t.lapses = 0
		}
		switch {
		case t.timer == nil:
		case t.lapses > t.forgiven && othersWait():
			t.gaveWay = true
			giveWay()
		default:
			t.moved = 0
			t.timer.Reset(paceTime)
		}
	})
	return t
}

// Moved notes that some bytes have crossed, and returns ErrTooSlow if the transfer has given way.
func (t *Transfer) Moved(bytes int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.left, t.moved = t.left-bytes, t.moved+bytes; t.gaveWay {
		return ErrTooSlow
	}
	return nil
}

// Follow has the transfer judged by a count of all the bytes that its connection has carried, in place of Moved.
func (t *Transfer) Follow(count func() int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := count()
	t.forgiven = connectionLapses - 1
	t.lately = func() int {
		before := last
		last = count()
		return int(last - before)
	}
}

// End stops the watch. giveWay is not called after it.
func (t *Transfer) End() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}
