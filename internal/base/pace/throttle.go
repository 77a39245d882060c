package pace

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/cores"
)

// calmAfter is how long a node must have served no client for its bulk work to go at full speed.
const calmAfter = 25 * time.Millisecond

// Throttle spaces out one kind of bulk work while the node serves clients. Waiting until their requests queue
// would be too late: most of what such work adds to their latency is garbage collection and busy cores.
//
// It is safe for concurrent use. A nil Throttle lets all work go at full speed.
type Throttle struct {
	idle func() time.Duration
	rate func() uint64
	// passed, unless nil, has the work that this one's goes ahead of.
	passed *Throttle

	mu sync.Mutex
	// free is when the work that was done so far is paid for.
	free time.Time
}

// NewThrottle returns a Throttle that allows rate bytes a second for each core, unless the node has been idle.
func NewThrottle(idle func() time.Duration, rate func() uint64) *Throttle {
	return &Throttle{idle: idle, rate: rate}
}

// Urgent returns a Throttle of the same rate whose work never waits behind t's. Instead t's waits for three quarters
// of it, so t keeps a quarter of its rate at worst, and the two together exceed one rate by no more.
func (t *Throttle) Urgent() *Throttle { return &Throttle{idle: t.idle, rate: t.rate, passed: t} }

// Pay waits until work that was as dear as some bytes of rows is paid for.
func (t *Throttle) Pay(ctx context.Context, bytes int) {
	if wait := t.charge(bytes, time.Now()); wait >= time.Millisecond {
		Sleep(ctx, wait)
	}
}

// PayAnyway is Pay for work on another node that serves clients, whether or not this one does.
func (t *Throttle) PayAnyway(ctx context.Context, bytes int) {
	if t != nil {
		Sleep(ctx, t.book(bytes, time.Now()))
	}
}

// Busy reports whether work has to be paid for.
func (t *Throttle) Busy() bool { return t != nil && t.idle() <= calmAfter }

func (t *Throttle) charge(bytes int, now time.Time) time.Duration {
	if !t.Busy() {
		return 0
	}
	return t.book(bytes, now)
}

// book returns how long it will be until some more bytes are paid for.
func (t *Throttle) book(bytes int, now time.Time) time.Duration {
	if t.passed != nil {
		t.passed.book(bytes-bytes/4, now)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free.Before(now) {
		t.free = now
	}
	t.free = t.free.Add(time.Duration(bytes) * time.Second / time.Duration(t.rate()*uint64(cores.Available())))
	return t.free.Sub(now)
}
