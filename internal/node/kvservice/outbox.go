package kvservice

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A frame takes no more responses once it has this many bytes.
	frameBytes = 256 << 10
	// Answered requests keep no more calls than this while the sender is behind.
	freedCalls = 16
	// Late responses, other than those to a steady router's reads, wait for company until busyHold after a crowd was sent, or until
	// steadyHold after a steady batch came.
	busyHold   = 2 * time.Millisecond
	steadyHold = 5 * time.Millisecond
	// A stream is congested once its unsent responses take this share of the node's bytes, or more than a step
	// while its account has no room. From overflowShare on, it takes no more large answers.
	streamShare, overflowShare = 128, 8
	// The account is charged in whole steps, so that small answers seldom take the lock of the node's book.
	stepBytes = 16 << 10
)

var errOverflow = api.Errorf(api.Code_OVERLOADED, "the client is not reading its responses")

// outbox holds a stream's responses, encoded, until they have been written.
type outbox struct {
	flush *reactor.Task // has them written
	// bytes counts what is not yet written, and charged the whole steps of that, which are on the account.
	bytes, charged atomic.Int64
	budget         *admission.Controller
	account        *account.Account
	unsent         *account.Hold
	// owed counts the requests that have no response yet.
	owed atomic.Int64

	mu     sync.Mutex
	frames []*rpc.Frame
	count  int
	// freed is the budget of answered requests. It goes back a batch at a time.
	freed share
	// corks counts those who will have the responses sent soon, so that each need not wake the sender.
	corks  int
	closed bool
	// crowd is how many were last sent together. Others wait to be as many, for as long as the timer runs.
	crowd        int
	steady, held bool
	until        time.Time
}

func (o *outbox) init(budget *admission.Controller, a *account.Account, flush *reactor.Task) {
	o.account, o.unsent = a, a.Hold(account.Answer)
	o.budget, o.flush = budget, flush
}

func (o *outbox) hurry() { o.flush.Wake() }

// congested reports whether the stream should make no more responses for now. One whose router keeps up
// is not held back by those that do not.
func (o *outbox) congested() bool {
	bytes := o.bytes.Load()
	return bytes > o.budget.Limit().Bytes/streamShare || bytes > stepBytes && o.account.Full()
}

// overflows reports whether a read's answer of some size must be dropped.
func (o *outbox) overflows(size int) bool {
	return size > smallBytes && o.bytes.Load() > o.budget.Limit().Bytes/overflowShare
}

// fits reports, under o.mu, whether the account has room for a read's answer. If so, the caller must grow the outbox.
func (o *outbox) fits(size int) bool {
	steps := wholeSteps(o.bytes.Load() + int64(size))
	return steps <= o.charged.Load() || !o.overflows(size) && o.unsent.Try(int(steps))
}

func wholeSteps(bytes int64) int64 { return bytes / stepBytes * stepBytes }

// reserve counts some bytes of answers before they are encoded, if they fit. The caller passes them to addFound.
func (o *outbox) reserve(size int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	ok := !o.closed && o.fits(size)
	if ok {
		o.grow(size)
	}
	return ok
}

// add never waits for the network, since it may run on one of the store's loops. If a response that can be made
// again does not fit, it does nothing and returns false.
func (o *outbox) add(resp *wire.Response, read bool, held share) bool {
	size := resp.SizeVT()
	o.mu.Lock()
	if o.closed {
		o.mu.Unlock()
		held.release(o.budget)
		return true
	}
	if read {
		if charged := o.fits(size); !charged {
			o.mu.Unlock()
			return false
		}
	}
	last := o.owed.Add(-1) == 0
	f := o.open()
	before := len(f.Bytes)
	f.Bytes = wire.AppendResponseHeader(f.Bytes, size)
	f.Append(resp, size)
	o.grow(len(f.Bytes) - before)
	o.count++
	now := resp.Contended || len(f.Bytes) >= frameBytes || o.corks == 0 && (resp.Redirect || read && o.steady || !o.hold(last))
	if held, o.freed = (share{}), o.freed.plus(held); o.freed.bytes+o.freed.rows > 0 || o.freed.new+o.freed.finishing >= freedCalls {
		held, o.freed = o.freed, held
	}
	o.mu.Unlock()
	held.release(o.budget)
	if now {
		o.hurry()
	}
	return true
}

// hold reports whether late responses may wait, and then sees that they do not for long. Unless the router
// is steady, its callers may all be waiting for the last one that it is owed.
func (o *outbox) hold(last bool) bool {
	if !o.steady && (last || o.crowd < pace.Crowd || o.count >= o.crowd) {
		return false
	}
	if !o.held {
		left := time.Until(o.until)
		if left <= 0 {
			return false
		}
		o.held = true
		o.flush.WakeAfter(left)
	}
	return true
}

// expect is told of each batch that comes in, and corks the outbox.
func (o *outbox) expect(requests int, steady bool) {
	o.owed.Add(int64(requests))
	o.mu.Lock()
	defer o.mu.Unlock()
	o.corks++
	if o.steady = steady; steady {
		o.until = time.Now().Add(steadyHold)
	}
}

// addFound takes over a frame with count answers, for which some bytes were reserved, while the outbox is corked.
func (o *outbox) addFound(found *rpc.Frame, count, reserved int) {
	defer found.Release()
	o.shrink(int64(reserved - found.Size()))
	o.owed.Add(-int64(count))
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.closed && count > 0 {
		f := o.open()
		f.Bytes = append(f.Bytes, found.Payload()...)
		o.count += count
	}
}

// addPassed adds another node's answer to a get, as a late response, if it fits.
func (o *outbox) addPassed(id uint64, found wire.Found) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return false
	}
	if charged := o.fits(len(found.Value)); !charged {
		return false
	}
	last := o.owed.Add(-1) == 0
	f := o.open()
	before := len(f.Bytes)
	f.Bytes = found.AppendTo(f.Bytes, id)
	o.grow(len(f.Bytes) - before)
	o.count++
	mayWait := len(f.Bytes) < frameBytes
	if mayWait && o.corks == 0 {
		mayWait = o.hold(last)
	}
	if !mayWait {
		o.hurry()
	}
	return true
}

// open returns the frame that takes the next response.
func (o *outbox) open() *rpc.Frame {
	if n := len(o.frames); n == 0 || len(o.frames[n-1].Bytes) >= frameBytes {
		o.frames = append(o.frames, rpc.NewFrame())
	}
	return o.frames[len(o.frames)-1]
}

// grow counts bytes that have been added, under o.mu.
func (o *outbox) grow(bytes int) {
	if steps := wholeSteps(o.bytes.Add(int64(bytes))); steps > o.charged.Load() {
		o.charge(steps)
	}
}

func (o *outbox) charge(bytes int64) {
	o.charged.Store(bytes)
	if bytes == 0 {
		o.unsent.Release()
	} else {
		o.unsent.Send(int(bytes))
	}
}

// shrink counts bytes that have been written or dropped.
func (o *outbox) shrink(bytes int64) {
	o.bytes.Add(-bytes)
	if o.charged.Load() == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if steps := wholeSteps(max(o.bytes.Load(), 0)); steps < o.charged.Load() {
		o.charge(steps)
	}
}

func (o *outbox) cork() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.corks++
}

// uncork reports whether responses wait. The caller must then have them sent, even if other corks remain.
func (o *outbox) uncork() (waiting bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.corks--
	return o.count > 0
}

// release is uncork that leaves the responses to the sender.
func (o *outbox) release() {
	if o.uncork() {
		o.hurry()
	}
}

// take returns the frames in place of spare. They count until the sender has shrunk the outbox by them.
func (o *outbox) take(spare []*rpc.Frame) []*rpc.Frame {
	o.mu.Lock()
	taken, freed := o.frames, o.freed
	defer freed.release(o.budget)
	defer o.mu.Unlock()
	if o.held {
		o.flush.StopTimer()
	}
	if !o.steady && o.count > 0 {
		o.crowd, o.until = o.count, time.Now().Add(busyHold)
	}
	o.frames, o.count, o.held, o.freed = spare[:0], 0, false, share{}
	return taken
}

// close drops what is unsent, and all later responses. The sender must have ended.
func (o *outbox) close() {
	o.mu.Lock()
	o.closed = true
	o.mu.Unlock()
	o.take(nil)
	o.shrink(o.bytes.Load())
}
