package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/rpc"
)

const (
	// A batch takes no more requests once it has this many bytes.
	batchBytes = 256 << 10

	// A packet costs a node as much as dozens of reads, so batches must grow with the load. A link with
	// a crowd of requests unanswered waits for some answer before it sends more. One whose last batch was
	// itself a crowd lets the next grow as large, which takes no time if the same callers come straight
	// back. Neither waits until more than maxHold after the last batch.
	crowd     = 8
	fullBatch = 256
	maxHold   = time.Millisecond
)

type requestStream = grpc.BidiStreamingClient[wire.RequestBatch, wire.ResponseBatch]

// session is one connection to a node, and the request stream on it.
type session struct {
	link     *link
	conn     *grpc.ClientConn
	queued   chan struct{} // the sender has work
	filled   chan struct{} // the queue has reached fill
	answered chan struct{} // a batch has come in
	heard    atomic.Bool   // since the last tick
	silent   atomic.Bool
	ping     atomic.Bool

	// queueMu is the only lock that callers take. It is taken after mu.
	queueMu sync.Mutex
	queue   []*waiter
	fill    int   // the length of the last queue, up to fullBatch
	err     error // set once the stream has ended

	mu       sync.Mutex
	lastID   uint64
	sent     map[uint64]*waiter
	watchers map[uint64]context.CancelFunc
	ticks    int
	quiet    int // ticks since a ping that is still unanswered
	idle     int // ticks with nothing to wait for
}

func newSession(l *link, conn *grpc.ClientConn) *session {
	return &session{
		link: l, conn: conn,
		queued: make(chan struct{}, 1), filled: make(chan struct{}, 1), answered: make(chan struct{}, 1),
		sent: map[uint64]*waiter{}, watchers: map[uint64]context.CancelFunc{},
	}
}

func (s *session) enqueue(w *waiter) {
	s.queueMu.Lock()
	err := s.err
	if err == nil {
		s.queue = append(s.queue, w)
	}
	length, fill := len(s.queue), s.fill
	s.queueMu.Unlock()
	switch {
	case err != nil:
		w.replies <- reply{err: err}
	case length == 1:
		signal(s.queued)
	case length == fill:
		signal(s.filled)
	}
}

// swapQueue returns the queue, and starts a new one in spare.
func (s *session) swapQueue(spare []*waiter) []*waiter {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	queue := s.queue
	s.queue, s.fill = spare[:0], min(len(queue), fullBatch)
	select {
	case <-s.filled:
	default:
	}
	return queue
}

// send writes batches until ctx or the stream ends.
func (s *session) send(ctx context.Context, stream requestStream) {
	hold := time.NewTimer(maxHold)
	defer hold.Stop()
	var last []*waiter
	var lastSent time.Time
	for {
		select {
		case <-s.queued:
		case <-ctx.Done():
			return
		}
		if until := s.holdUntil(len(last)); until != nil {
			if left := maxHold - time.Since(lastSent); left > 0 {
				hold.Reset(left)
				select {
				case <-until:
					hold.Stop()
				case <-hold.C:
				}
			}
		}
		var batches [][]byte
		last, batches = s.takeBatches(last)
		lastSent = time.Now()
		for _, batch := range batches {
			if stream.SendMsg(rpc.Encoded(batch)) != nil {
				return // receive learns why
			}
		}
	}
}

// holdUntil returns what the next batch should wait for, or nil.
func (s *session) holdUntil(lastBatch int) <-chan struct{} {
	if lastBatch >= crowd {
		return s.filled
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sent) >= crowd {
		return s.answered
	}
	return nil
}

// takeBatches encodes the queue. From here on, its requests may have reached the node.
func (s *session) takeBatches(spare []*waiter) (taken []*waiter, batches [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken = s.swapQueue(spare)
	select {
	case <-s.answered:
	default:
	}
	size := 0
	for _, w := range taken {
		size += w.batchSize()
	}
	batch := make([]byte, 0, min(size, batchBytes))
	for _, w := range taken {
		if w.claimed.Swap(true) {
			continue // its caller has left
		}
		s.lastID++
		s.sent[s.lastID], w.sentAt = w, s.ticks
		if batch = w.appendTo(batch, s.lastID); len(batch) >= batchBytes {
			// The ping keeps a node audible while it takes in a long queue.
			batches, batch = append(batches, appendPing(batch)), nil
		}
	}
	if s.ping.Swap(false) {
		batch = appendPing(batch)
	}
	if len(batch) > 0 {
		batches = append(batches, batch)
	}
	clear(taken)
	return taken, batches
}

// receive hands out responses until the stream ends.
func (s *session) receive(stream requestStream) error {
	var waiters []*waiter
	for {
		in, err := stream.Recv()
		if err != nil {
			return err
		}
		s.heard.Store(true)
		s.silent.Store(false)
		s.link.hear(in)
		waiters = s.claim(waiters[:0], in.Responses)
		for i, w := range waiters {
			if w != nil {
				w.replies <- reply{resp: in.Responses[i]}
			}
		}
		clear(waiters)
		signal(s.answered)
	}
}

// claim appends each response's waiter, or nil if that was given up.
func (s *session) claim(waiters []*waiter, responses []*wire.Response) []*waiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, resp := range responses {
		waiters = append(waiters, s.sent[resp.Id])
		delete(s.sent, resp.Id)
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
	for _, w := range s.swapQueue(nil) {
		w.replies <- reply{err: err}
	}
}
