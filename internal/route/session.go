package route

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/pace"
	"github.com/tallowmere/waybill/internal/rpc"
)

const (
	// A batch takes no more requests once it has this many bytes.
	batchBytes = 256 << 10
	// maxHold is how long after the last batch the next may wait to grow.
	maxHold = 2 * time.Millisecond
)

// session is one request stream to a node, and a connection for the node's gRPC services, which is
// made when it is first used.
type session struct {
	link     *link
	conn     *grpc.ClientConn
	stream   *rpc.Stream
	pacer    *pace.Pacer
	answered chan struct{} // a batch has come in
	heard    atomic.Bool   // since the last tick
	silent   atomic.Bool
	ping     atomic.Bool

	// queueMu is the only lock that callers take. It is taken after mu.
	queueMu sync.Mutex
	queue   []*waiter
	err     error // set once the stream has ended

	mu       sync.Mutex
	lastID   uint64
	sent     map[uint64]*waiter
	watchers map[uint64]context.CancelFunc
	ticks    int
	usedAt   int // the tick of the last call
	quiet    int // ticks since a ping that is still unanswered
	idle     int // ticks with nothing to wait for
}

func newSession(l *link, conn *grpc.ClientConn, stream *rpc.Stream) *session {
	return &session{
		link: l, conn: conn, stream: stream, pacer: pace.New(maxHold), answered: make(chan struct{}, 1),
		sent: map[uint64]*waiter{}, watchers: map[uint64]context.CancelFunc{},
	}
}

func (s *session) enqueue(w *waiter, urgent bool) {
	s.queueMu.Lock()
	err := s.err
	if err == nil {
		s.queue = append(s.queue, w)
	}
	length := len(s.queue)
	s.queueMu.Unlock()
	switch {
	case err != nil:
		w.replies <- reply{err: err}
	case urgent:
		s.pacer.Hurry()
	default:
		s.pacer.Added(length)
	}
}

// swapQueue returns the queue, and starts a new one in spare.
func (s *session) swapQueue(spare []*waiter) []*waiter {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	queue := s.queue
	s.queue = spare[:0]
	s.pacer.Taken(len(queue))
	return queue
}

// send writes batches until the stream ends.
func (s *session) send() {
	var spare []*waiter
	var frames []*rpc.Frame
	for s.pacer.Wait(s.stream.Context().Done()) {
		// A node with time to spare answers so quickly that the pacer alone would never see a crowd.
		if len(spare) < pace.Crowd && s.unanswered() >= pace.Crowd {
			s.pacer.Hold(s.answered)
		}
		spare, frames = s.takeBatches(spare, frames[:0])
		for i, f := range frames {
			if s.stream.SendFrame(f) != nil {
				return
			}
			frames[i] = nil
		}
	}
}

func (s *session) unanswered() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.sent)
}

// takeBatches encodes the queue, and appends it to frames. From here on, its requests may have reached
// the node.
func (s *session) takeBatches(spare []*waiter, frames []*rpc.Frame) ([]*waiter, []*rpc.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.swapQueue(spare)
	select {
	case <-s.answered:
	default:
	}
	f := rpc.NewFrame()
	for _, w := range taken {
		if w.claimed.Swap(true) {
			continue // its caller has left
		}
		s.lastID++
		s.sent[s.lastID], w.sentAt, s.usedAt = w, s.ticks, s.ticks
		if f.Bytes = w.appendTo(f.Bytes, s.lastID); f.Size() >= batchBytes {
			// The ping keeps a node audible while it takes in a long queue.
			f.Bytes = appendPing(f.Bytes)
			frames, f = append(frames, f), rpc.NewFrame()
		}
	}
	if s.ping.Swap(false) {
		f.Bytes = appendPing(f.Bytes)
	}
	if f.Size() > 0 {
		frames = append(frames, f)
	}
	clear(taken)
	return taken, frames
}

// receive hands out responses until the stream ends. Their callers decode them, in parallel.
func (s *session) receive() error {
	var answers []answer
	for {
		frame, err := s.stream.RecvFrame()
		if err != nil {
			return err
		}
		news := &wire.ResponseBatch{}
		if answers, err = splitBatch(answers[:0], frame, news); err != nil {
			return err
		}
		s.heard.Store(true)
		s.silent.Store(false)
		s.link.hear(news)
		s.claim(answers)
		for _, a := range answers {
			if a.waiter != nil {
				a.waiter.replies <- reply{encoded: bytes.Clone(a.encoded)}
			}
		}
		clear(answers)
		pace.Signal(s.answered)
	}
}

// claim finds each answer's waiter, unless that was given up.
func (s *session) claim(answers []answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range answers {
		a := &answers[i]
		a.waiter = s.sent[a.id]
		delete(s.sent, a.id)
	}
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
	queue := s.queue
	s.queue = nil
	s.queueMu.Unlock()
	for _, w := range queue {
		w.replies <- reply{err: err}
	}
}
