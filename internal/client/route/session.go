package route

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// A batch takes no more requests once it has this many bytes.
const batchBytes = 256 << 10

// session is one request stream to a node, and a connection for the node's gRPC services, which is
// made when it is first used.
type session struct {
	link     *link
	conn     *grpc.ClientConn
	stream   *rpc.Stream
	wake     chan struct{} // the sender has something to do
	ripe     atomic.Bool   // it should send the queue
	answered chan struct{} // a batch has come in
	heard    atomic.Bool   // since the last tick
	silent   atomic.Bool
	ping     atomic.Bool
	gates    [classes]gate
	bundled  atomic.Int64 // requests from TryReads, of which one call makes hundreds

	// queueMu is the only lock that callers take. It is taken after mu.
	queueMu sync.Mutex
	// The queue waits for the router's next round. Urgent requests go at once, in a batch of their own.
	queue, urgent []*waiter
	err           error // set once the stream has ended

	mu       sync.Mutex
	lastID   uint64
	sent     map[uint64]*waiter
	watchers map[uint64]context.CancelFunc
	ticks    int
	unused   int // ticks since the last call
	quiet    int // ticks since a ping that is still unanswered
	idle     int // ticks with nothing to wait for
}

// newSession takes the time that its stream's greeting took, which bounds a round trip.
func newSession(l *link, conn *grpc.ClientConn, stream *rpc.Stream, greeting time.Duration) *session {
	s := &session{
		link: l, conn: conn, stream: stream, wake: make(chan struct{}, 1), answered: make(chan struct{}, 1),
		sent: map[uint64]*waiter{}, watchers: map[uint64]context.CancelFunc{},
	}
	s.gates[reads].init(readSlack, greeting)
	s.gates[commits].init(commitSlack, never)
	return s
}

// enqueue has a request sent in the router's next round.
func (s *session) enqueue(w *waiter) {
	if first, ok := s.push(&s.queue, w); ok {
		s.link.router.rounds.add(s, first)
	}
}

// hurry has requests sent at once.
func (s *session) hurry(waiters ...*waiter) {
	s.push(&s.urgent, waiters...)
	pace.Signal(s.wake)
}

// push adds to a queue and reports whether that was empty, or else fails the waiters if the stream has ended.
func (s *session) push(queue *[]*waiter, waiters ...*waiter) (first, ok bool) {
	s.queueMu.Lock()
	err, first := s.err, len(*queue) == 0
	if err == nil {
		*queue = append(*queue, waiters...)
	}
	s.queueMu.Unlock()
	if err != nil {
		for _, w := range waiters {
			w.replies <- reply{err: err}
		}
	}
	return first, err == nil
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
	return len(s.sent)
}

// takeBatches encodes a queue, which goes on in spare, and appends it to frames. From here on, its
// requests may have reached the node.
func (s *session) takeBatches(queue *[]*waiter, spare []*waiter, frames []*rpc.Frame) ([]*waiter, []*rpc.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueMu.Lock()
	taken := *queue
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
	f, now, gets := rpc.NewFrame(), s.link.router.mono(), 0
	for _, w := range taken {
		if w.claimed.Swap(true) {
			continue // its caller has left
		}
		if w.class == reads {
			gets++
		}
		s.lastID++
		s.sent[s.lastID], w.sentAt, w.sentTime, s.unused = w, s.ticks, now, 0
		if f.Bytes = w.request.AppendTo(f.Bytes, s.lastID); f.Size() >= batchBytes {
			// The ping keeps a node audible while it takes in a long queue.
			f.Bytes = wire.AppendPing(f.Bytes)
			frames, f = append(frames, f), rpc.NewFrame()
		}
	}
	// Calls that mostly read keep coming while a few commits wait, but writers may all be waiting.
	if gets > 1 && 2*gets > len(taken) && s.link.router.rounds.wide.Load() {
		f.Bytes = wire.AppendSteady(f.Bytes)
	}
	if ping {
		f.Bytes = wire.AppendPing(f.Bytes)
	}
	if f.Size() > 0 {
		frames = append(frames, f)
	}
	clear(taken)
	return taken, frames
}

// receive hands out answers until the stream ends. Their callers decode them, in parallel. It allocates
// nothing for a small one, so that no call has to wait while this goroutine helps the garbage collector.
func (s *session) receive() error {
	var answers []wire.Answer
	var waiters []*waiter
	news := &wire.ResponseBatch{}
	for {
		frame, err := s.stream.RecvFrame()
		if err != nil {
			return err
		}
		news.Moves = nil
		if answers, err = wire.SplitAnswers(answers[:0], frame, news); err != nil {
			return err
		}
		s.heard.Store(true)
		s.silent.Store(false)
		s.link.hear(news)
		waiters = s.claim(answers, waiters[:0])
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
func (s *session) claim(answers []wire.Answer, waiters []*waiter) []*waiter {
	now := s.link.router.mono()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range answers {
		w := s.sent[a.ID]
		waiters = append(waiters, w)
		delete(s.sent, a.ID)
		if w != nil && a.Served && w.class < classes {
			s.gates[w.class].note(now - w.sentTime)
		}
	}
	for i := range s.gates {
		s.gates[i].adjust(s.link.router.Time(), s.link.router.overload.shedding.Load())
	}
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
	for _, w := range s.sent {
		w.replies <- reply{err: err, sent: true}
	}
	clear(s.sent)
}

// failQueue fails the calls that are known not to have been sent.
func (s *session) failQueue(err error) {
	s.queueMu.Lock()
	queue := slices.Concat(s.queue, s.urgent)
	s.queue, s.urgent = nil, nil
	s.queueMu.Unlock()
	for _, w := range queue {
		w.replies <- reply{err: err}
	}
}
