package admission

import (
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
)

// A transfer is judged by its pace in each paceTime. It is too slow if it would not end within transferTime.
const paceTime, transferTime = 2 * time.Second, 10 * time.Second

// ErrTooSlow is the error of a transfer that has had to give way.
var ErrTooSlow = api.Errorf(api.Code_OVERLOADED, "the caller is too slow, and others wait for the memory that it holds; try again")

// Transfer is a request that holds room while it crosses the network. However slow it is, it goes on
// until others wait for that room.
type Transfer struct {
	mu          sync.Mutex
	left, moved int
	timer       *time.Timer // nil once it has ended
	gaveWay     bool
}

// Receiving watches a request of some size. giveWay must end its transfer without waiting.
func (c *Controller) Receiving(size int, giveWay func()) *Transfer {
	return watch(size, c.bytesAwaited, giveWay)
}

func (c *Controller) bytesAwaited() bool {
	kind := Cost{Bytes: 1}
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
		switch {
		case t.timer == nil:
		case t.moved*int(transferTime/paceTime) < max(t.left, 1) && othersWait():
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

// End stops the watch. giveWay is not called after it.
func (t *Transfer) End() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}
