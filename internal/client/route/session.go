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
	stream   *rpc.SharedStream
	sender   sender
	ripe     atomic.Bool   // the queue is to be sent
	answered chan struct{} // a batch has come in
	heard    atomic.Bool   // since the last tick
	silent   atomic.Bool
	ping     atomic.Bool
	gap      atomic.Int64 // what the node last asked for
	// queuedAt is when a client's queue got its first call, or zero. polledAt is when its answers were last looked for.
	queuedAt, polledAt atomic.Int64
	callers            callers
	// run is the one that the node has told, if it checksRuns, or else the one that it has been vouched for in.
	run        atomic.Uint64
	checksRuns bool
	// takesHedges is the node's word.
	takesHedges atomic.Bool
	// heardAt is when the node's last batch came. stalledAt is zero unless it has stalled.
	heardAt, stalledAt atomic.Int64
	trickle            trickle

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
	ticks       int
	unused      int // ticks since the last call
	quiet       int // ticks since a ping that is still unanswered
	idle        int // ticks with nothing to wait for
	// lag is the round trip in whole ticks. A late ping raises it, and any quicker answer lowers it again.
	lag       int
	lateness  lateness
	inquiries inquiries
}

func newSession(l *link, conn *lazyConn, stream *rpc.SharedStream, granted admission.Credit) *session {
	s := &session{
		link: l, conn: conn, stream: stream, answered: make(chan struct{}, 1),
		watchers: map[uint64]context.CancelFunc{}, inquiries: inquiries{open: map[uint64]bool{}},
	}
	s.credit = newCredit(l.router, admission.Credits{granted, granted}, s.resume)
	if l.router.node == nil {
		s.shareProcess()
	}
	stream.Socket.OnDrained(s.send)
	return s
}

// enqueue has a request sent in the router's next flush, or once it has credit.
func (s *session) enqueue(w *waiter) {
	r := s.link.router
	now, reads := r.mono(), w.reads
	s.queueMu.Lock()
	first, added := len(s.queue) == 0, s.accepts(w)
	if added {
		s.queue = append(s.queue, w)
	}
	s.queueMu.Unlock()
	if added {
		if first {
			s.queuedAt.Store(int64(now))
		}
		r.batcher.add(s, first, now)
	}
	if r.node == nil {
		s.noteCall(reads, now)
	}
}

// hurry has requests sent at once. They must be urgent, or use no credit.
func (s *session) hurry(waiters ...*waiter) {
	s.queueMu.Lock()
	for _, w := range waiters {
		hasCredit := s.accepts(w)
		if hasCredit {
			s.urgent = append(s.urgent, w)
		}
	}
	s.queueMu.Unlock()
	s.sendUrgent()
}

func (s *session) sendUrgent() {
	if s.link.router.node == nil {
		s.send()
	} else {
		s.sendSoon() // A node's caller may be an event loop.
	}
}

// hurryIfCredit is hurry for the reads of one call, which fail unless there is credit to begin it.
func (s *session) hurryIfCredit(waiters []*waiter) {
	s.queueMu.Lock()
	ok := s.credit.windows[admission.Reads].Try(0, admission.Fresh)
	s.queueMu.Unlock()
	if ok {
		s.hurry(waiters...)
		return
	}
	for _, w := range waiters {
		w.end(reply{err: errShed, shed: true})
	}
}

// accepts reports whether a request has credit, and is to be queued. If the stream has ended, it fails the waiter. The caller holds s.queueMu.
func (s *session) accepts(w *waiter) bool {
	if s.err != nil {
		w.fail(s.err)
		return false
	}
	return s.credit.offer(w)
}

// release gives back credit, and sends what was waiting for it.
func (s *session) release(weight admission.Weights) {
	if freed := s.free(weight, admission.Credits{}); freed {
		s.flushSoon()
	}
}

// free is release, except that it takes any credit that is newly granted, and only reports whether the queue is now to be sent.
func (s *session) free(weight admission.Weights, granted admission.Credits) bool {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	s.credit.grant(granted)
	s.credit.release(weight)
	before := len(s.queue)
	s.queue = s.credit.ready(s.queue)
	return len(s.queue) > before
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
	taken, inFlight := *queue, s.credit.inFlight()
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
	f, gets, unused, now, due := rpc.NewFrame(), 0, admission.Weights{}, s.link.router.mono(), never
	for _, w := range taken {
		if w.claimed.Swap(true) {
			unused = unused.Plus(w.weight) // its caller has left
			continue
		}
		if w.reads {
			gets++
		}
		w.sentAt, s.unused = s.ticks, 0
		due = min(due, s.watchForLate(w, now))
		if f.Bytes = w.request.AppendTo(f.Bytes, s.sent.add(w)); f.Size() >= batchBytes {
			// The ping keeps a node audible while it takes in a long queue.
			f.Bytes = wire.AppendPing(f.Bytes)
			frames, f = append(frames, f), rpc.NewFrame()
		}
	}
	s.lookBy(due, now)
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
		f.Bytes = wire.AppendInFlight(f.Bytes, inFlight[admission.Writes], inFlight[admission.Reads])
		frames = append(frames, f)
	}
	if unused != (admission.Weights{}) {
		s.release(unused)
	}
	clear(taken)
	return taken, frames
}

// receive hands out answers until the stream ends. Their callers decode them, in parallel.
func (s *session) receive() error {
	var answers []wire.Answer
	var waiters []*waiter
	news := &wire.ResponseBatch{}
	s.stream.OnProgress(func(int) {
		s.heard.Store(true)
		if s.link.router.node == nil {
			s.trickle.progressed(s.link.router.mono())
		}
	})
	return s.stream.Receive(func(frame []byte) (err error) {
		news.Moves, news.Credit, news.ReadCredit, news.GapUs, news.Crowded, news.Run, news.Hedges = nil, 0, 0, 0, false, 0, false
		if answers, err = wire.SplitAnswers(answers[:0], frame, news); err != nil {
			return err
		}
		s.heard.Store(true)
		s.silent.Store(false)
		now := s.link.router.mono()
		s.polledAt.Store(int64(now))
		s.hearOfHedges(news.Hedges)
		s.link.hear(news)
		s.hearRun(news.Run)
		s.gap.Store(int64(time.Duration(news.GapUs) * time.Microsecond))
		if news.Crowded {
			s.link.router.relays.crowded.Store(true)
		}
		var weight admission.Weights
		waiters, weight = s.claim(answers, waiters[:0], news.Moves, now)
		if freed := s.free(weight, creditsOf(news)); freed {
			s.flush()
		}
		for i, w := range waiters {
			if w != nil {
				w.deliver(answers[i])
			}
		}
		clear(answers)
		clear(waiters)
		pace.Signal(s.answered)
		return nil
	})
}

// claim appends each answer's waiter, or nil if that was given up. It also returns the credit that they used.
func (s *session) claim(answers []wire.Answer, waiters []*waiter, moves []*wire.Move, now time.Duration) ([]*waiter, admission.Weights) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var weight admission.Weights
	for _, a := range answers {
		w := s.sent.take(a.ID)
		if waiters = append(waiters, w); w != nil {
			weight, s.lag = weight.Plus(w.weight), min(s.lag, s.ticks-w.sentAt)
		}
	}
	s.noteAnswers(waiters, now)
	s.noteHandoffs(moves)
	return waiters, weight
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
	var weight admission.Weights
	for id, w := range s.sent.all {
		if match(w) {
			s.sent.take(id)
			weight = weight.Plus(w.weight)
			w.end(failure)
		}
	}
	s.release(weight)
}

// failQueue fails the calls that are known not to have been sent.
func (s *session) failQueue(err error) {
	s.queueMu.Lock()
	queue := slices.Concat(s.queue, s.urgent)
	for _, w := range queue {
		s.credit.release(w.weight)
	}
	queue = append(queue, s.credit.Remove(func(*waiter) bool { return true })...)
	s.queue, s.urgent = nil, nil
	s.queueMu.Unlock()
	for _, w := range queue {
		w.fail(err)
	}
}
