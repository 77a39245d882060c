package serve

import (
	"context"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/probe"
)

const (
	// A request counts once more against the budget for each bytesPerUnit that it holds.
	bytesPerUnit = 16 << 10
	// A batch takes no more responses once it has this many bytes.
	batchBytes = 1 << 20
	// A stream is not read while its router leaves this many responses unread.
	maxUnsent = 16 << 10
)

var (
	probeRefused  = probe.New("request_refused_overloaded")
	errOverloaded = api.Errorf(api.Code_OVERLOADED, "the node has too many requests in flight")
)

type requestStream = grpc.BidiStreamingServer[wire.RequestBatch, wire.ResponseBatch]

// stream is the node's end of one router's request stream.
type stream struct {
	server *Server
	conn   requestStream
	budget *budget
	check  func(*wire.Request) error
	wake   chan struct{} // the sender has work
	sent   chan struct{} // the sender has caught up

	mu     sync.Mutex
	unsent []*wire.Response
	owed   int64 // the budget that those responses hold
	pinged bool
	// corks counts the jobs that will wake the sender soon, so that responses need not.
	corks  int
	closed bool
}

// serveStream runs in the gRPC handler, whose return is what ends a blocked Send or Recv.
func (s *Server) serveStream(conn requestStream, b *budget, check func(*wire.Request) error) error {
	st := &stream{server: s, conn: conn, budget: b, check: check, wake: make(chan struct{}, 1), sent: make(chan struct{}, 1)}
	defer st.close()
	ended := make(chan error, 2)
	if !s.tasks.Go(func(context.Context) { ended <- st.send() }) || !s.tasks.Go(func(context.Context) { ended <- st.receive() }) {
		return errNotServing
	}
	select {
	case err := <-ended:
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	case <-s.tasks.Context().Done():
		return errNotServing
	}
}

func (st *stream) close() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.closed = true
	st.budget.used.Add(-st.owed)
	st.unsent, st.owed = nil, 0
}

func (st *stream) receive() error {
	for {
		in, err := st.conn.Recv()
		if err != nil {
			return err
		}
		st.start(in.Requests)
		for _, req := range in.Forwarded {
			st.relay(req)
		}
		for st.backlog(in.Ping) > maxUnsent {
			select {
			case <-st.sent:
			case <-st.conn.Context().Done():
				return st.conn.Context().Err()
			}
		}
	}
}

// backlog returns how many responses wait for the sender, and has it answer a ping.
func (st *stream) backlog(ping bool) int {
	st.mu.Lock()
	defer st.mu.Unlock()
	if ping {
		st.pinged = true
		signal(st.wake)
	}
	return len(st.unsent)
}

// units is a request's share of the budget. Only those that carry rows can be large.
func units(req *wire.Request) int64 {
	if req.Commit == nil && req.Prepare == nil && req.ImportStep == nil {
		return 1
	}
	return 1 + int64(req.SizeVT()/bytesPerUnit)
}

// start hands a batch to the workers, or refuses all of it at once.
func (st *stream) start(requests []*wire.Request) {
	if len(requests) == 0 {
		return
	}
	var total int64
	for _, req := range requests {
		total += units(req)
	}
	if st.budget.take(total) {
		if startJob(st, requests) {
			return
		}
		st.budget.used.Add(-total)
	}
	for _, req := range requests {
		st.refuse(req)
	}
}

func (st *stream) refuse(req *wire.Request) {
	probeRefused.Hit()
	st.respond(req.Id, 0, &wire.Response{Error: errOverloaded})
}

func (st *stream) serve(req *wire.Request) {
	id, cost := req.Id, units(req)
	if err := st.check(req); err != nil {
		st.respond(id, cost, wire.Failure(err))
		return
	}
	st.server.submit(req, func(resp *wire.Response) { st.respond(id, cost, resp) })
}

// relay passes on a request whose holder the stream's router cannot reach.
func (st *stream) relay(req *wire.Request) {
	if err := st.check(req); err != nil {
		st.respond(req.Id, 0, wire.Failure(err))
		return
	}
	cost := units(req)
	if !st.budget.take(cost) {
		st.refuse(req)
		return
	}
	pass := func(context.Context) { st.respond(req.Id, cost, st.server.router.Relay(st.conn.Context(), req)) }
	if !st.server.tasks.Go(pass) {
		st.respond(req.Id, cost, wire.Failure(errNotServing))
	}
}

// respond queues a response. It never waits, since it may run on one of the store's loops.
func (st *stream) respond(id uint64, cost int64, resp *wire.Response) {
	resp.Id = id
	st.mu.Lock()
	if st.closed {
		st.mu.Unlock()
		st.budget.used.Add(-cost)
		return
	}
	st.unsent = append(st.unsent, resp)
	st.owed += cost
	corked := st.corks > 0
	st.mu.Unlock()
	if !corked {
		signal(st.wake)
	}
}

// cork adds or removes a cork. Removing any lets the queued responses go.
func (st *stream) cork(change int) {
	st.mu.Lock()
	st.corks += change
	waiting := len(st.unsent) > 0
	st.mu.Unlock()
	if waiting && change < 0 {
		signal(st.wake)
	}
}

func (st *stream) send() error {
	s := st.server
	_, moveSeq := s.store.MovesSince(0)
	if err := st.conn.Send(&wire.ResponseBatch{Cluster: s.node.Cluster, Store: s.node.Self, Clock: s.node.Clock.Now()}); err != nil {
		return err
	}
	var responses []*wire.Response
	for {
		select {
		case <-st.wake:
		case <-st.conn.Context().Done():
			return st.conn.Context().Err()
		}
		var pinged bool
		responses, pinged = st.take(responses)
		for rest := responses; pinged || len(rest) > 0; pinged = false {
			out := &wire.ResponseBatch{Clock: s.node.Clock.Now()}
			out.Responses, rest = cutBatch(rest)
			out.Moves, moveSeq = s.store.MovesSince(moveSeq)
			if err := st.conn.Send(out); err != nil {
				return err
			}
		}
		clear(responses)
		signal(st.sent)
	}
}

// take swaps the queue for a spare slice. It frees the budget now, so that a router which has stopped
// reading holds up only its own later requests.
func (st *stream) take(spare []*wire.Response) (responses []*wire.Response, pinged bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.budget.used.Add(-st.owed)
	responses, pinged = st.unsent, st.pinged
	st.unsent, st.owed, st.pinged = spare[:0], 0, false
	return responses, pinged
}

func cutBatch(responses []*wire.Response) (batch, rest []*wire.Response) {
	size := 0
	for i, resp := range responses {
		if size >= batchBytes {
			return responses[:i], responses[i:]
		}
		size += resp.SizeVT()
	}
	return responses, nil
}

// signal leaves a token in a channel of capacity one, unless it has one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
