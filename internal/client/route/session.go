package route

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// A batch takes no more requests once it has this many bytes.
const batchBytes = 256 << 10

// session is one request stream to a node, and a connection for the node's gRPC services, which is
// made when it is first used.
type session struct {
	link     *link
	conn     *lazyConn
	stream   *rpc.Stream
	wake     chan struct{} // the sender has something to do
	ripe     atomic.Bool   // it should send the queue
	answered chan struct{} // a batch has come in
	heard    atomic.Bool   // since the last tick
	silent   atomic.Bool
	ping     atomic.Bool
	gap      atomic.Int64 // what the node last asked for

	// queueMu is the only lock that callers take. It is taken after mu.
	queueMu sync.Mutex
	// The queue waits for the router's next flush. Urgent requests go at once, in a batch of their own.
	queue, urgent []*waiter
	credit        credit
	err           error // set once the stream has ended

	mu          sync.Mutex
	sent        unanswered
	lastWatcher uint64
	watchers    map[uint64]context.CancelFunc
	sweeping    bool
	ticks       int
	unused      int // ticks since the last call
	quiet       int // ticks since a ping that is still unanswered
	idle        int // ticks with nothing to wait for
	// lag is the round trip in whole ticks. A late ping raises it, and any quicker answer lowers it again.
	lag int
}

func newSession(l *link, conn *lazyConn, stream *rpc.Stream, granted admission.Credit) *session {
	s := &session{
		link: l, conn: conn, stream: stream, wake: make(chan struct{}, 1), answered: make(chan struct{}, 1),
		watchers: map[uint64]context.CancelFunc{},
	}
	s.credit = newCredit(l.router, granted, func() { s.release(0, 0) })
	if l.router.node == nil {
		s.credit.Within(&process)
		s.credit.admitted = s.admitted
	}
	return s
}

// enqueue has a request sent in the router's next flush, or once it has credit.
func (s *session) enqueue(w *waiter) {
	if first, ok := s.push(&s.queue, w); ok {
		s.link.router.batcher.add(s, first)
	}
}

// hurry has requests sent at once. They must be urgent, or use no credit.
func (s *session) hurry(waiters ...*waiter) {
	s.push(&s.urgent, waiters...)
	pace.Signal(s.wake)
}

// hurryIfCredit is hurry for the reads of one call, which fail unless there is credit to begin it.
func (s *session) hurryIfCredit(waiters []*waiter) {
	s.queueMu.Lock()
	ok := s.credit.Try(0, admission.Fresh)
	s.queueMu.Unlock()
	if ok {
		s.hurry(waiters...)
		return
	}
	for _, w := range waiters {
		w.end(reply{err: errShed, shed: true})
	}
}

// push adds to a queue what has credit, and reports whether the queue was empty and whether it added any.
// If the stream has ended, it fails the waiters.
func (s *session) push(queue *[]*waiter, waiters ...*waiter) (first, added bool) {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	before := len(*queue)
	for _, w := range waiters {
		if s.err != nil {
			w.end(reply{err: s.err})
		} else if s.credit.offer(w) {
			*queue = append(*queue, w)
		}
	}
	return before == 0, len(*queue) > before
}

// release gives back credit, takes any that is newly granted, and sends what was waiting for it.
func (s *session) release(weight int, granted admission.Credit) {
	s.queueMu.Lock()
	s.credit.Grant(granted)
	s.credit.Release(weight)
	before := len(s.queue)
	s.queue = s.credit.ready(s.queue)
	added := len(s.queue) > before
	s.queueMu.Unlock()
	if added {
		s.flush()
	}
}

// flush has the queue sent.
func (s *session) flush() {
	s.ripe.Store(true)
	pace.Signal(s.wake)
}

// send writes batches until the stream ends.
func (s *session) send() {
	var urgent, queue []*waiter
	var frames []*rpc.Frame
	for {
		select {
		case <-s.wake:
		case <-s.stream.Context().Done():
			return
		}
		urgent, frames = s.takeBatches(&s.urgent, urgent, frames[:0])
		if !s.write(frames) {
			return
		}
		if s.ripe.Swap(false) {
			if queue, frames = s.takeBatches(&s.queue, queue, frames[:0]); !s.write(frames) {
				return
			}
		}
	}
}

func (s *session) write(frames []*rpc.Frame) (ok bool) {
	defer clear(frames)
	for _, f := range frames {
		if s.stream.SendFrame(f) != nil {
			return false
		}
	}
	return true
}

func (s *session) unanswered() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sent.count()
}

// takeBatches encodes a queue, which goes on in spare, and appends it to frames. From here on, its
// requests may have reached the node.
func (s *session) takeBatches(queue *[]*waiter, spare []*waiter, frames []*rpc.Frame) ([]*waiter, []*rpc.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueMu.Lock()
	taken, inFlight := *queue, s.credit.InFlight()
	*queue = spare[:0]
	s.queueMu.Unlock()
	ping := s.ping.Swap(false)
	if len(taken) == 0 && !ping {
		return taken, frames
	}
	if len(taken) > 0 {
		pace.Signal(s.link.router.used)
	}
	select {
	case <-s.answered:
	default:
	}
	for _, w := range taken {
		prefetch.Struct(w)
	}
	for _, w := range taken {
		prefetch.Slice(w.request.Bytes())
	}
	f, gets, unused := rpc.NewFrame(), 0, 0
	for _, w := range taken {
		if w.claimed.Swap(true) {
			unused += w.weight // its caller has left
			continue
		}
		if w.reads {
			gets++
		}
		w.sentAt, s.unused = s.ticks, 0
		if f.Bytes = w.request.AppendTo(f.Bytes, s.sent.add(w)); f.Size() >= batchBytes {
			// The ping keeps a node audible while it takes in a long queue.
			f.Bytes = wire.AppendPing(f.Bytes)
			frames, f = append(frames, f), rpc.NewFrame()
		}
	}
	// Calls that mostly read keep coming while a few commits wait, but writers may all be waiting.
	if gets > 1 && 2*gets > len(taken) && s.link.router.batcher.steady.Load() {
		f.Bytes = wire.AppendSteady(f.Bytes)
	}
	if ping {
		f.Bytes = wire.AppendPing(f.Bytes)
	}
	if f.Size() > 0 {
		if s.link.passesOn() {
			f.Bytes = wire.AppendRelay(f.Bytes)
		}
		f.Bytes = wire.AppendInFlight(f.Bytes, inFlight)
		frames = append(frames, f)
	}
	if unused > 0 {
		s.release(unused, 0)
	}
	clear(taken)
	return taken, frames
}

// receive hands out answers until the stream ends. Their callers decode them, in parallel.
func (s *session) receive() error {
	var answers []wire.Answer
	var waiters []*waiter
	news := &wire.ResponseBatch{}
	s.stream.OnProgress(func(int) { s.heard.Store(true) })
	for {
		frame, err := s.stream.RecvFrame()
		if err != nil {
			return err
		}
		news.Moves, news.Credit, news.GapUs, news.Crowded = nil, 0, 0, false
		if answers, err = wire.SplitAnswers(answers[:0], frame, news); err != nil {
			return err
		}
		s.heard.Store(true)
		s.silent.Store(false)
		s.link.hear(news)
		s.gap.Store(int64(time.Duration(news.GapUs) * time.Microsecond))
		if news.Crowded {
			s.link.router.relays.crowded.Store(true)
		}
		waiters = s.claim(answers, admission.Credit(news.Credit), waiters[:0])
		for i, w := range waiters {
			if w != nil {
				w.deliver(answers[i])
			}
		}
		clear(answers)
		clear(waiters)
		pace.Signal(s.answered)
	}
}

// claim appends each answer's waiter, or nil if that was given up.
func (s *session) claim(answers []wire.Answer, granted admission.Credit, waiters []*waiter) []*waiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	weight := 0
	for _, a := range answers {
		w := s.sent.take(a.ID)
		if waiters = append(waiters, w); w != nil {
			weight, s.lag = weight+w.weight, min(s.lag, s.ticks-w.sentAt)
		}
	}
	s.release(weight, granted)
	return waiters
}

// end fails the waiting calls, and all later ones.
func (s *session) end(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueMu.Lock()
	s.err = err
	s.queueMu.Unlock()
	s.failQueue(err)
	s.failSent(reply{err: err, sent: true}, func(*waiter) bool { return true })
}

// failSent fails the sent calls that match. The caller holds s.mu.
func (s *session) failSent(failure reply, match func(*waiter) bool) {
	weight := 0
	for id, w := range s.sent.all {
		if match(w) {
			s.sent.take(id)
			weight += w.weight
			w.end(failure)
		}
	}
	s.release(weight, 0)
}

// failQueue fails the calls that are known not to have been sent.
func (s *session) failQueue(err error) {
	s.queueMu.Lock()
	queue := slices.Concat(s.queue, s.urgent)
	for _, w := range queue {
		s.credit.Release(w.weight)
	}
	queue = append(queue, s.credit.Remove(func(*waiter) bool { return true })...)
	s.queue, s.urgent = nil, nil
	s.queueMu.Unlock()
	for _, w := range queue {
		w.end(reply{err: err})
	}
}
