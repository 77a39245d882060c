package route

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/rpc"
)

const (
	// A batch takes no more requests once it has this many bytes.
	batchBytes = 256 << 10

	// With at least crowd calls waiting, a batch is kept until the last one has had an answer, or for
	// maxHold. A packet costs a node as much as several reads, so batches should grow with its load.
	crowd   = 8
	maxHold = time.Millisecond
)

// Field numbers in wire.RequestBatch and wire.Request.
const (
	requestsField  = 1
	forwardedField = 2
	pingField      = 3
	idField        = 1
)

type requestStream = grpc.BidiStreamingClient[wire.RequestBatch, wire.ResponseBatch]

// reply is how one copy of a request ended.
type reply struct {
	resp *wire.Response
	// Without a response: why, and whether the node may have got the request.
	err    error
	sent   bool
	silent bool
}

// waiter is a call that waits for its reply. Whoever removes it from the session sends that.
type waiter struct {
	replies  chan<- reply
	patience int // in ticks of silence
}

// batch is an encoded wire.RequestBatch.
type batch struct {
	data   []byte
	lastID uint64
}

// session is one connection to a node, and the request stream on it.
type session struct {
	link     *link
	conn     *grpc.ClientConn
	queued   chan struct{} // the sender has work
	answered chan struct{} // a batch has come in
	heard    atomic.Bool   // since the last tick
	silent   atomic.Bool

	mu       sync.Mutex
	err      error // set once the stream has ended
	lastID   uint64
	sentID   uint64 // no later request has been given to the stream
	queue    []batch
	sizeHint int
	waiters  map[uint64]waiter
	watchers map[uint64]context.CancelFunc
	quiet    int // ticks since a ping that is still unanswered
	idle     int // ticks with nothing to wait for
}

func newSession(l *link, conn *grpc.ClientConn) *session {
	return &session{
		link: l, conn: conn,
		queued: make(chan struct{}, 1), answered: make(chan struct{}, 1),
		waiters: map[uint64]waiter{}, watchers: map[uint64]context.CancelFunc{},
	}
}

// enqueue encodes the request straight into the next batch, so that the caller has it back at once.
func (s *session) enqueue(req *wire.Request, forward bool, silences int, replies chan<- reply) (uint64, error) {
	size := req.SizeVT()
	s.mu.Lock()
	if s.err != nil {
		s.mu.Unlock()
		return 0, s.err
	}
	s.lastID++
	id, wasEmpty := s.lastID, len(s.queue) == 0
	s.waiters[id] = waiter{replies, patience(size, silences)}
	b := s.openBatch()
	b.data, b.lastID = appendRequest(b.data, req, size, id, forward), id
	if len(b.data) >= batchBytes {
		b.data = appendPing(b.data) // keeps a node audible while it takes in a long queue
	}
	s.mu.Unlock()
	if wasEmpty {
		signal(s.queued)
	}
	return id, nil
}

func (s *session) openBatch() *batch {
	if n := len(s.queue); n == 0 || len(s.queue[n-1].data) >= batchBytes {
		s.queue = append(s.queue, batch{data: make([]byte, 0, s.sizeHint), lastID: s.lastID})
	}
	return &s.queue[len(s.queue)-1]
}

// appendRequest writes the ID after the request's own fields, where it overrides any that they have.
func appendRequest(data []byte, req *wire.Request, size int, id uint64, forward bool) []byte {
	field := protowire.Number(requestsField)
	if forward {
		field = forwardedField
	}
	data = protowire.AppendTag(data, field, protowire.BytesType)
	data = protowire.AppendVarint(data, uint64(size+protowire.SizeTag(idField)+protowire.SizeVarint(id)))
	data = slices.Grow(data, size+32)[:len(data)+size]
	_, _ = req.MarshalToSizedBufferVT(data) // fails only for messages without generated code
	return protowire.AppendVarint(protowire.AppendTag(data, idField, protowire.VarintType), id)
}

func appendPing(data []byte) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, pingField, protowire.VarintType), 1)
}

// abandon returns false if the call's reply is already on its way.
func (s *session) abandon(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, waiting := s.waiters[id]
	delete(s.waiters, id)
	return waiting
}

// send writes batches until ctx or the stream ends.
func (s *session) send(ctx context.Context, stream requestStream) {
	hold := time.NewTimer(maxHold)
	defer hold.Stop()
	for {
		select {
		case <-s.queued:
		case <-ctx.Done():
			return
		}
		s.awaitTurn(hold)
		for _, b := range s.takeQueue() {
			if stream.SendMsg(rpc.Encoded(b.data)) != nil {
				return // receive learns why
			}
		}
	}
}

// awaitTurn holds the next batch back while a busy node has yet to answer the last.
func (s *session) awaitTurn(hold *time.Timer) {
	select {
	case <-s.answered:
		return
	default:
	}
	s.mu.Lock()
	crowded := len(s.waiters) >= crowd
	s.mu.Unlock()
	if crowded {
		hold.Reset(maxHold)
		select {
		case <-s.answered:
			hold.Stop()
		case <-hold.C:
		}
	}
}

func (s *session) takeQueue() []batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.queue
	s.queue = nil
	if len(queue) > 0 {
		s.sentID = queue[len(queue)-1].lastID
		s.sizeHint = min(len(queue[0].data)*3/2, batchBytes/4)
	}
	return queue
}

// receive hands out responses until the stream ends.
func (s *session) receive(stream requestStream) error {
	var targets []chan<- reply
	for {
		in, err := stream.Recv()
		if err != nil {
			return err
		}
		s.heard.Store(true)
		s.silent.Store(false)
		s.link.hear(in)
		targets = s.claim(targets[:0], in.Responses)
		for i, replies := range targets {
			if replies != nil {
				replies <- reply{resp: in.Responses[i]}
			}
		}
		signal(s.answered)
	}
}

// claim appends where each response goes, or nil if its call has left.
func (s *session) claim(targets []chan<- reply, responses []*wire.Response) []chan<- reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, resp := range responses {
		targets = append(targets, s.waiters[resp.Id].replies)
		delete(s.waiters, resp.Id)
	}
	return targets
}

// end fails the waiting calls. Those that never left the queue are known not to have been sent.
func (s *session) end(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err, s.queue = err, nil
	for id, w := range s.waiters {
		w.replies <- reply{err: err, sent: id <= s.sentID}
	}
	clear(s.waiters)
}
