package kvservice

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// A stream starts with no more than firstCredit, since many others may be about to start, as after a restart.
const firstCredit = 16 * admission.OneCall

// A batch's answers share a packet with those of the batches behind it, if no more than sharedBytes of these have come.
// They then wait for less time than a packet takes.
const sharedBytes = 1 << 10

var (
	probeDeferred = probe.New("request_deferred_for_a_slow_reader")
	probeOverflow = probe.New("response_dropped_for_a_slow_reader")
)

// stream is the node's end of one router's request stream.
type stream struct {
	server     *Server
	conn       *rpc.Stream
	fromClient bool
	caller     auth.Caller
	author     []byte // the caller's name
	label      string // that, or its host
	sender     admission.Sender
	resubmit   submitter // the server's Submit, which would otherwise be allocated for each request
	out        outbox
	pinged     atomic.Bool
	blocked    chan struct{} // has the sender write what the socket had no room for
	sent       chan struct{} // what was in the outbox has been written

	// readingSince is not zero while the reader takes in a large frame.
	readingSince time.Duration
	// arriving watches it, if it is a client's.
	arriving  *admission.Transfer
	gapPeriod int64
	keys      [][]byte
	in        wire.RequestBatch

	// writing has a token while the sender or the reader writes, and guards what they write with. Simulated
	// time would stand still while a mutex was waited for.
	writing chan struct{}
	// offered is the bytes of the outbox that the socket has yet to take whole, if it is congested.
	congested bool
	offered   int64
	frames    []*rpc.Frame
	news      wire.ResponseBatch
	moveSeq   uint64
	granted   admission.Credits
	toldRun   run.ID

	// rereading has a token while a read waits for room for its answer. The others wait for that.
	rereading chan struct{}

	// deferred holds the reads that met congestion. They have given back their budget, so a router that
	// has stopped reading holds up only itself: its stream is not read until they have started again.
	deferredMu sync.Mutex
	deferred   []*wire.Request
}

func (s *Server) serveStream(conn *rpc.Stream, fromClient bool) error {
	defer context.AfterFunc(s.tasks.Context(), conn.Close)()
	st := &stream{server: s, conn: conn, fromClient: fromClient, sent: make(chan struct{}, 1), writing: make(chan struct{}, 1)}
	st.caller = conn.Caller()
	st.author, st.label = []byte(st.caller.Name), auth.LabelOf(conn.Context())
	defer s.admission.AddSender()()
	conn.Join(s.reactor)
	st.out.init(s.admission, conn.Account(), s.reactor.NewTask(reactor.Answers, st.flush))
	st.blocked, st.rereading, st.resubmit = make(chan struct{}, 1), make(chan struct{}, 1), s.Submit
	conn.OnProgress(st.noteProgress)
	opening := min(st.credits()[admission.Writes], firstCredit)
	st.granted = admission.Credits{opening, opening}
	_, st.moveSeq = s.store.MovesSince(0)
	first := &wire.ResponseBatch{
		Cluster: s.node.Cluster, Store: s.node.Self, Clock: s.node.Clock.Trusted(), Credit: uint32(opening), GivenUp: s.node.CountGivenUp(),
		Run: st.newRun(), ChecksRuns: s.node.Run != nil, Hedges: s.node.Hedges(),
	}
	if conn.Send(first) != nil {
		return nil
	}
	s.tasks.Go(func(context.Context) { st.receive() })
	st.send()
	st.writing <- struct{}{} // for good
	st.out.close()
	st.takeDeferred()
	return nil
}

// receive reads the stream until it ends. It does so itself only where it may have to wait, and otherwise leaves it to the reactor.
func (st *stream) receive() {
	defer st.conn.Close()
	for sound := true; sound && st.awaitRoom(); {
		roomy := true
		st.conn.Lend(reactor.Requests, func(frame []byte) bool {
			sound = st.take(share{}, st.in.Split(frame, nil))
			roomy = st.hasRoom()
			return sound && roomy
		})
		if sound && roomy {
			sound = st.take(st.read(&st.in))
		}
	}
}

// take serves the batch that has been read, and reports whether the stream may go on.
func (st *stream) take(held share, err error) bool {
	in := &st.in
	if err != nil || st.floods(in) {
		held.release(st.server.admission)
		return false
	}
	gets := in.Gets
	st.takeBatch(in, held)
	clear(gets)
	*in = wire.RequestBatch{Gets: gets[:0]}
	return true
}

// read takes in the next batch, and returns the budget that it holds.
func (st *stream) read(into *wire.RequestBatch) (held share, err error) {
	size, held, err := st.awaitFrame()
	if err != nil {
		return held, err
	}
	if held.bytes > 0 {
		if st.readingSince = st.server.mono() + 1; st.fromClient {
			st.arriving = st.server.admission.Receiving(size, st.conn.Close)
		}
	}
	frame, err := st.conn.RecvFrame()
	if st.arriving != nil {
		st.arriving.End()
		st.arriving = nil
	}
	if st.readingSince = 0; err != nil {
		return held, err
	}
	switch {
	case held.bytes == 0:
	case !st.fromClient:
		return held, into.Split(frame, st.setAside)
	default:
		if held, err = st.awaitRows(frame, held); err != nil {
			return held, err
		}
	}
	return held, into.Split(frame, nil)
}

// takeBatch serves what it can of a batch without waiting, and leaves the rest to the workers.
func (st *stream) takeBatch(in *wire.RequestBatch, frame share) {
	st.server.admission.NoteUse(inFlight(in))
	requests := len(in.Gets) + len(in.Requests) + len(in.Forwarded)
	st.server.gaps.note(st.server.mono(), &st.gapPeriod, requests, in.Steady, st.server.reactor.RestAs)
	st.sample(in, requests)
	st.out.expect(requests, in.Steady)
	if in.Ping {
		st.pinged.Store(true)
	}
	if !st.conn.OpenerSpeaks(protocol.V6) {
		markBareStarts(slices.Concat(in.Requests, in.Forwarded))
	}
	st.takeTurns(in)
	if in.Relay {
		in.Gets = slices.DeleteFunc(in.Gets, st.passedOn)
	}
	for _, req := range in.Forwarded {
		st.relay(req)
	}
	if st.fromClient {
		in.Requests = slices.DeleteFunc(in.Requests, st.answeredAsLookup)
	} else {
		in.Requests = slices.DeleteFunc(in.Requests, st.startedAsBulk)
	}
	j := st.admit(st.peek(in.Gets, in.Requests))
	frame.release(st.server.admission)
	if j != nil {
		j.startInline()
	}
	switch due, next := st.out.uncork() || in.Ping, st.conn.Buffered(); {
	case !due:
	case next > 0 && next <= sharedBytes:
		st.out.hurry() // The rest of the next batch may be long in coming.
	default:
		st.flush()
	}
}

// markBareStarts is for a client that does not say whether its feed has a cursor. Each period then counts as one that has none (S11).
func markBareStarts(requests []*wire.Request) {
	for _, req := range requests {
		if req.Export != nil {
			req.Export.BareStart = true
		}
	}
}

func (st *stream) hasRoom() bool {
	return !st.out.congested() && !st.deferring() && st.out.owed.Load() <= maxOwed
}

// awaitRoom returns false if the stream ends first.
func (st *stream) awaitRoom() bool {
	for !st.hasRoom() {
		select {
		case <-st.sent:
		case <-st.conn.Context().Done():
			return false
		}
	}
	return true
}

func (st *stream) startedAsBulk(req *wire.Request) bool {
	if !req.Bulk() {
		return false
	}
	st.server.Submit(req, func(resp *wire.Response) { st.answer(req, share{}, st.resubmit, resp) })
	return true
}

// serve runs on a worker or on the stream's reader, with the request's share of the budget.
func (st *stream) serve(req *wire.Request, waited time.Duration, to submitter) {
	held, read := st.shareOf(req), isRead(req)
	if st.conn.Context().Err() != nil {
		probeAbandoned.Hit()
		held.release(st.server.admission)
		return
	}
	if read && st.out.congested() {
		held.release(st.server.admission)
		st.putOff(req)
		return
	}
	done := func(resp *wire.Response) {
		// A hot key's next turn waits for the vote or the refresh.
		resp.Contended = resp.Contended || req.Urgent && (req.Prepare != nil || req.Refresh != nil)
		st.answer(req, held, st.resubmit, resp)
	}
	if err := st.check(req); err != nil {
		done(wire.Failure(err))
		return
	}
	st.server.submit(req, waited, to, st.followingLease(req, st.withinRoom(req, st.resubmit, done)))
}

// isRead reports whether the request returns rows, and leaves nothing behind that its router must hear of.
func isRead(req *wire.Request) bool {
	return req.Get != nil || req.Scan != nil || req.History != nil || req.Export != nil || req.Lookup != nil || len(req.Settle.GetDigest()) > 0
}

func (st *stream) putOff(req *wire.Request) {
	probeDeferred.Hit()
	st.deferredMu.Lock()
	if st.conn.Context().Err() == nil {
		st.deferred = append(st.deferred, req)
		st.server.unbudgeted.Add(1)
	}
	st.deferredMu.Unlock()
	st.out.hurry() // in case the sender has just caught up
}

func (st *stream) takeDeferred() (requests []*wire.Request) {
	st.deferredMu.Lock()
	defer st.deferredMu.Unlock()
	if requests, st.deferred = st.deferred, nil; len(requests) > 0 {
		st.server.unbudgeted.Add(-int64(len(requests)))
	}
	return requests
}

func (st *stream) deferring() bool {
	st.deferredMu.Lock()
	defer st.deferredMu.Unlock()
	return len(st.deferred) > 0
}

func (st *stream) resume() {
	if j := st.admit(st.takeDeferred()); j != nil {
		j.start()
	}
}

// respond queues a response, whether or not it has room.
func (st *stream) respond(id uint64, held share, resp *wire.Response) {
	resp.Id = id
	st.veil(resp)
	st.out.add(resp, false, held)
}

// send writes the responses that flush has not, and so is the only one to wait for a router that does not read.
func (st *stream) send() {
	for {
		select {
		case <-st.blocked:
		case <-st.conn.Context().Done():
			return
		}
		st.writing <- struct{}{}
		if st.conn.Drain() == nil {
			st.out.shrink(st.offered)
			st.congested, st.offered = false, 0
			st.write(func(f *rpc.Frame) (bool, error) { return true, st.conn.SendFrame(f) })
		}
		<-st.writing
	}
}

// flush writes the responses if they are few and the socket has room, and otherwise has the sender do that.
func (st *stream) flush() {
	select {
	case st.writing <- struct{}{}:
		few := st.out.bytes.Load() < frameBytes
		if few && !st.congested {
			st.write(st.conn.Offer)
		}
		if !few || st.congested {
			pace.Signal(st.blocked)
		}
		<-st.writing
	default:
		pace.Signal(st.blocked)
	}
}

// newRun returns the node's run if the router has yet to be told of it, or else zero.
func (st *stream) newRun() uint64 {
	id := st.server.router.Run()
	if id == st.toldRun {
		return 0
	}
	st.toldRun = id
	return uint64(id)
}

// write empties the outbox. It needs the token. An error ends the stream.
func (st *stream) write(send func(*rpc.Frame) (whole bool, err error)) {
	s := st.server
	st.frames = st.out.take(st.frames)
	defer clear(st.frames)
	if st.pinged.Swap(false) && len(st.frames) == 0 {
		st.frames = append(st.frames, rpc.NewFrame())
	}
	for _, f := range st.frames {
		size, news := f.Size(), &st.news
		news.Clock, news.GapUs, news.Crowded = s.node.Clock.Trusted(), uint32(s.gaps.wanted().Microseconds()), s.gaps.crowded.Load()
		news.Moves, st.moveSeq = s.store.MovesSince(st.moveSeq)
		news.Moves, news.Run = st.veiledMoves(news.Moves), st.newRun()
		news.Hedges = s.node.Hedges()
		grant(news, admission.Credits{})
		if credits := st.credits(); credits != st.granted {
			st.granted = credits
			grant(news, credits)
		}
		f.Append(news, news.SizeVT())
		switch whole, err := send(f); {
		case err != nil:
			return
		case whole:
			st.out.shrink(int64(size))
		default:
			st.congested, st.offered = true, st.offered+int64(size)
		}
	}
	if !st.out.congested() {
		st.resume()
	}
	pace.Signal(st.sent)
}
