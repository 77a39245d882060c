package gateway

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/serving"
)

const maxBatchCalls = 1024

var (
	errManyCalls = api.Errorf(api.Code_INVALID, "the message is over the limit of %d calls", maxBatchCalls)
	errCallOrder = api.Errorf(api.Code_INVALID, "a call's id must be greater than that of every earlier call of its stream")
	errNoAccount = api.Errorf(api.Code_OVERLOADED, "the node has no room for more from this connection; have fewer calls and transactions open")
)

// Local is the node's own store. Without one, every get goes through the router.
type Local struct {
	// Peek answers those current reads that need neither the disk nor a wait. A value lasts only while answer runs.
	Peek      func(keys [][]byte, answer func(i int, v rows.Entry, at hlc.Timestamp))
	CountGets func(n int, took time.Duration)
	Sampler   Sampler
	// Idle, if set, returns how long ago the node last served a request that was no long read.
	Idle func() time.Duration
	// Facts, if set, returns what the node knows of its right to serve.
	Facts func() serving.Facts
}

type batchService struct {
	api.UnimplementedBatchServer
	*service
	local Local
}

// batchStream is one caller's stream. One goroutine reads it, one writes it and answers what gets it can from memory, and
// every other call or transaction has its own.
type batchStream struct {
	batchService
	ctx     context.Context
	caller  auth.Caller
	node    uint32
	intake  *pace.Intake
	out     *outbox
	workers *workers
	lastID  atomic.Uint64
	// receiving says that a large message is arriving, or waits for room.
	receiving atomic.Bool

	mu   sync.Mutex
	open map[uint64]*transaction
}

func (s batchService) Stream(stream grpc.BidiStreamingServer[api.Calls, api.Answers]) error {
	ctx, end := context.WithCancelCause(stream.Context())
	if len(metadata.ValueFromIncomingContext(ctx, beatsHeader)) > 0 {
		ctx = route.Impatient(ctx)
	}
	router := s.db.Router()
	b := &batchStream{
		batchService: s, ctx: ctx, caller: auth.CallerOf(ctx), node: wire.NodeOf(router.Node().Self),
		intake: rpc.ConnOf(ctx).Intake(), out: newOutbox(ctx), workers: newWorkers(ctx), open: map[uint64]*transaction{},
	}
	// The reader may be stuck in the stream until this returns, so it is not waited for.
	go func() { end(b.read()) }()
	defer b.workers.stop()
	send := rpc.Writing[*api.Answers](stream)
	if len(metadata.ValueFromIncomingContext(ctx, piecesHeader)) > 0 {
		send = inPieces(send)
	}
	first := &api.Answers{
		Node: b.node, Cluster: router.Cluster(), IdSpace: idSpaceOf(b.caller), Beat: b.beat(), GivenUp: router.Node().CountGivenUp(), Stamps: true,
	}
	end(b.out.write(first, b.beat, b.peek, send))
	if err := context.Cause(ctx); !rpc.NoMoreRequests(err) {
		return err
	}
	return nil
}

func (b *batchStream) beat() *api.Beat {
	// The count comes last, so that it has every transaction up to the last call.
	beat := &api.Beat{Receiving: b.receiving.Load(), LastCall: b.lastID.Load(), CutOff: b.cutOff(), Retired: rpc.ConnOf(b.ctx).Retired()}
	b.mu.Lock()
	defer b.mu.Unlock()
	beat.Transactions = uint32(len(b.open))
	return beat
}

func (b *batchStream) next(m *message) ([]*api.Call, error) {
	b.budget.AwaitCollector(admission.Cost{Calls: 1})
	request, err := rpc.NextRequest(b.ctx)
	if err != nil {
		return nil, err
	}
	b.receiving.Store(request.Size > smallBytes) // Nothing ends the wait for the rest of a small one.
	defer b.receiving.Store(false)
	return m.receive(b.ctx, request)
}

func (b *batchStream) read() error {
	for {
		if err := b.out.awaitRoom(); err != nil {
			return err
		}
		m := &message{holding: holding{service: b.service}}
		m.users.Store(1)
		calls, err := b.next(m)
		if err == nil {
			b.intake.Count(len(calls))
			err = b.serve(calls, m)
		}
		m.done()
		if err != nil {
			return err
		}
	}
}

func (b *batchStream) serve(calls []*api.Call, m *message) error {
	plain, lastID := calls[:0], b.lastID.Load()
	for _, call := range calls {
		// A step that came twice could otherwise be taken for one of the next run.
		if call.Id <= lastID {
			return errCallOrder
		}
		lastID = call.Id
		err := m.refused[call]
		if err == nil || call.Step.GetAbandon() {
			err = b.permit(call)
		}
		var wait time.Duration
		if err == nil {
			wait, err = b.turnOf(call)
		}
		switch {
		case err != nil && wait > 0:
			refused := &api.Call{Id: call.Id} // The call itself would keep its message.
			time.AfterFunc(wait, func() { b.refuse(refused, err) })
		case err != nil:
			if id := call.Step.GetTransaction(); id != 0 { // Any error ends it.
				b.step(&api.Call{Id: call.Id, Step: &api.Step{Transaction: id, Abandon: true}}, m)
			}
			b.refuse(call, err)
		case call.Step != nil && call.Step.Transaction == 0:
			b.begin(call, m, wait)
		case call.Step != nil:
			b.step(call, m)
		case wait == 0 && !call.Timed && b.local.Peek != nil && peekable(call.Get):
			plain = append(plain, call)
		default:
			b.start(call, m, wait)
		}
	}
	b.lastID.Store(lastID)
	b.out.addGets(plain)
	return nil
}

// permit checks a call's shape, and its caller's right to make it.
func (b *batchStream) permit(call *api.Call) error {
	if given(call.Get != nil, call.Scan != nil, call.Lookup != nil, call.Count != nil, call.Fingerprint != nil, call.History != nil, call.Wait != nil,
		call.Txn != nil, call.Status != nil, call.Now != nil, call.Cursor != nil, call.Step != nil) != 1 {
		return api.Errorf(api.Code_INVALID, "a call needs exactly one request that this node knows")
	}
	if step := call.Step; call.Txn != nil || call.Status != nil || step != nil && step.Transaction == 0 && !step.ReadOnly {
		if err := b.caller.May(auth.Write, auth.NoKeys); err != nil {
			return auth.Report(b.ctx, err)
		}
	}
	return b.checkRemit(b.ctx, b.caller, call)
}

func given(fields ...bool) (n int) {
	for _, set := range fields {
		if set {
			n++
		}
	}
	return n
}

// start runs a call that is no step of a transaction, after a wait for its turn.
func (b *batchStream) start(call *api.Call, m *message, wait time.Duration) {
	open := account.Of(b.ctx).Hold(account.Call)
	if fits := open.Try(account.CallBytes); !fits {
		b.refuse(call, errNoAccount)
		return
	}
	m.users.Add(1)
	b.workers.run(func() {
		defer open.Release()
		ctx, cancel := context.WithTimeout(timedCall(b.ctx, call), timeoutOf(call))
		defer cancel()
		sitOut(ctx, wait) // If ctx has ended, the call fails with that.
		h := holding{service: b.service, within: m.large}
		if call.Wait != nil { // It may last for a minute, so it does not keep its message's budget.
			m.done()
		}
		answer, err := h.call(ctx, call)
		if call.Wait == nil {
			m.done()
		}
		b.answer(call, &h, addTimes(ctx, answer), err)
	})
}

func timeoutOf(call *api.Call) time.Duration {
	return cmp.Or(time.Duration(call.TimeoutMs)*time.Millisecond, defaultTimeout)
}

func (b *batchStream) refuse(call *api.Call, err error) {
	b.out.add(&api.Answer{Id: call.Id, Error: api.AsError(err).Portable()})
}

// answer keeps the room of a large answer until that has been written.
func (b *batchStream) answer(call *api.Call, h *holding, answer *api.Answer, err error) {
	defer h.releaseRoom()
	h.release()
	if err != nil {
		b.refuse(call, err)
		return
	}
	answer.Id = call.Id
	b.chargePage(call, answer)
	if call.Hint {
		answer.Hint = b.hint(firstKey(call))
	}
	written := b.out.add(answer)
	if answer.SizeVT() > smallBytes {
		select {
		case <-written:
		case <-b.ctx.Done():
		}
	}
}

// hint is nil if this node holds the key, or does not know who does.
func (b *batchStream) hint(key []byte) *api.Hint {
	if len(key) == 0 {
		return nil
	}
	known := b.db.Router().Table().Hint(keys.User(key), false)
	node := wire.NodeOf(known.Holder())
	if node == 0 || node == b.node {
		return nil
	}
	held := known.Route().Range.Span()
	if remit := b.caller.Remit; remit != nil {
		held.Start, held.End = remit.Veil(held.Start), remit.Veil(held.End)
	}
	return &api.Hint{Span: publicSpan(held), Node: node}
}
