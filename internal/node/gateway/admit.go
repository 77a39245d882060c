package gateway

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A request of up to smallBytes is covered by its call.
	smallBytes = 16 << 10
	// Each byte of a larger one is held this many times over, on its way from the socket to the engine.
	copies = 8
)

// callCost is that of six calls on a stream, since this one also has a goroutine and buffers.
var callCost = admission.Cost{Calls: 6}

var errOverloaded = api.Errorf(api.Code_OVERLOADED, "the node has no room for another call; send fewer, or add nodes")

// admit runs a call, unless the node has no room for one. These callers take no credit, so one that
// waited would only be joined by more.
func (s *service) admit(call func() error) error {
	if !s.budget.TryAcquire(admission.New, callCost) {
		return errOverloaded
	}
	defer s.budget.Release(admission.New, callCost)
	return call()
}

// holding is what one request has of the budget.
type holding struct {
	*service
	held [admission.Classes]admission.Cost
	// within says that it is part of a request which holds bytes or rows. It must not wait in the budget's queues, and nor must one
	// that holds those itself, so its pages are an extension (A5).
	within    bool
	extension admission.Extension
	// body is set if that is what the bytes are held for.
	body *steadyBody
	// room, unless nil, is what its answer has of its connection's account. Whoever sends the answer releases that.
	room *account.Hold
}

type holdingKey struct{}

// holdingOf returns that of a gRPC call with one answer.
func holdingOf(ctx context.Context) *holding { return ctx.Value(holdingKey{}).(*holding) }

func (h *holding) answerRoom(ctx context.Context) *account.Hold {
	if h.room == nil {
		h.room = account.Of(ctx).Hold(account.Answer)
	}
	return h.room
}

func (h *holding) releaseRoom() {
	if h.room != nil {
		h.room.Release()
	}
}

func (h *holding) release() {
	if h.body != nil {
		h.body.end()
	}
	for class, cost := range h.held {
		if cost != (admission.Cost{}) {
			h.budget.Release(admission.Class(class), cost)
		}
	}
	clear(h.held[:])
	h.extension.Release()
	h.extension = admission.Extension{}
}

// holdsMemory reports whether the request has bytes or rows of the budget.
func (h *holding) holdsMemory() bool {
	return h.within || h.held != [admission.Classes]admission.Cost{}
}

// takeBytes waits until the node has room for a request that has yet to be read.
func (h *holding) takeBytes(ctx context.Context, bytes int64) error {
	return h.take(ctx, admission.New, admission.Cost{Bytes: bytes}, rpc.UnreadBytes)
}

// classOfScan keeps long scans from using up the room for new calls.
func classOfScan(long bool) admission.Class {
	if long {
		return admission.Bulk
	}
	return admission.New
}

// takePages waits until the node has room for a scan's pages.
func (h *holding) takePages(ctx context.Context, long bool) error {
	return h.take(ctx, classOfScan(long), admission.Cost{Bytes: pagesBytes}, 0)
}

// turnLong moves a scan's pages to the class of long scans, and reports false if it would have to wait for that.
func (h *holding) turnLong() bool {
	pages := h.held[admission.New]
	if pages == (admission.Cost{}) {
		return true
	}
	if !h.budget.TryAcquire(admission.Bulk, pages) {
		return false
	}
	h.release()
	h.held[admission.Bulk] = pages
	return true
}

// takePage is takePages for a scan that reads none ahead.
func (h *holding) takePage(ctx context.Context, long bool) error {
	return h.take(ctx, classOfScan(long), admission.Cost{Bytes: pagesBytes / 2}, 0)
}

func (s *service) checkRows(rows int) error {
	return cmp.Or(api.CheckTxnRows(rows), s.budget.CheckRows(rows))
}

func (h *holding) takeRows(ctx context.Context, rows int) error {
	if err := h.checkRows(rows); err != nil {
		return err
	}
	if cost := h.budget.RowsCost(rows); cost.Rows > 0 {
		return h.take(ctx, admission.Finishing, cost, rpc.UnreadBytes)
	}
	return nil
}

// take has the unread start of the request on its account while it waits. Nothing takes more than half of the
// budget's bytes, so that the largest request need not wait for all other work to end.
func (h *holding) take(ctx context.Context, class admission.Class, cost admission.Cost, unread int) error {
	cost.Bytes = min(cost.Bytes, h.budget.Limit().Bytes/2)
	if cost.Bytes > 0 && h.holdsMemory() {
		return h.extend(ctx, cost)
	}
	if !h.budget.TryAcquire(class, cost) {
		start := account.Of(ctx).Hold(account.Call)
		defer start.Release()
		if fits := start.Try(unread); !fits {
			return errOverloaded
		}
		ctx, cancel := withDeadline(ctx)
		defer cancel()
		if h.budget.Acquire(ctx, class, cost) != nil {
			return errOverloaded
		}
	}
	h.held[class] = h.held[class].Plus(cost)
	h.budget.AwaitCollector(cost)
	return nil
}

// extend takes the room of a page for a request that has been admitted. It replaces that of an earlier page.
func (h *holding) extend(ctx context.Context, cost admission.Cost) (err error) {
	h.extension.Release()
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	h.extension, err = h.budget.Extend(ctx, cost)
	if err != nil {
		return errOverloaded
	}
	h.budget.AwaitCollector(cost)
	return nil
}

func withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, defaultTimeout)
}

// admitting returns the KV service, with each large request admitted before it is read.
func (s *service) admitting(desc grpc.ServiceDesc) *grpc.ServiceDesc {
	desc.Methods, desc.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		desc.Methods[i].Handler = func(server any, ctx context.Context, _ func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
			h := holding{service: s}
			defer h.release()
			answer, err := method.Handler(server, context.WithValue(ctx, holdingKey{}, &h), func(into any) error { return h.receive(ctx, into.(proto.Message)) }, next)
			if h.room == nil || err != nil {
				h.releaseRoom()
				return answer, err
			}
			message := answer.(proto.Message)
			return rpc.Watched{Message: message, Conn: rpc.ConnOf(ctx), Encoded: h.room.Send, Freed: h.room.Release}, nil
		}
	}
	for i, stream := range desc.Streams {
		desc.Streams[i].Handler = func(server any, in grpc.ServerStream) error { return stream.Handler(server, admittingStream{in, s}) }
	}
	return &desc
}

type admittingStream struct {
	grpc.ServerStream
	service *service
}

// RecvMsg keeps nothing, since the call goes on to wait for room for its pages.
func (s admittingStream) RecvMsg(into any) error {
	h := holding{service: s.service}
	defer h.release()
	return h.receive(s.Context(), into.(proto.Message))
}

// receive reads a gRPC request once there is room for its bytes, and decodes it once there is room for its rows.
func (h *holding) receive(ctx context.Context, into proto.Message) error {
	h.budget.AwaitCollector(callCost)
	request, err := rpc.NextRequest(ctx)
	if err == nil {
		err = h.takeRequest(ctx, request)
	}
	if err != nil {
		return err
	}
	data, err := h.read(ctx, request)
	if err != nil {
		return err
	}
	if err := h.takeRows(ctx, wire.CountRows(data, into.ProtoReflect().Descriptor())); err != nil {
		return err
	}
	if err := proto.Unmarshal(data, into); err != nil {
		return api.Errorf(api.Code_INVALID, "the request is not valid: %v", err)
	}
	return h.inspect(ctx, auth.CallerOf(ctx), into)
}

func (h *holding) takeRequest(ctx context.Context, request rpc.Unread) error {
	if request.Size <= smallBytes {
		return nil
	}
	return h.takeBytes(ctx, copies*int64(request.Size))
}

// read needs the room from takeRequest.
func (h *holding) read(ctx context.Context, request rpc.Unread) ([]byte, error) {
	if request.Size <= smallBytes {
		return request.ReadSmall()
	}
	ctx, giveWay := context.WithCancelCause(ctx)
	defer giveWay(nil)
	transfer := h.budget.Receiving(request.Size, func() { giveWay(admission.ErrTooSlow) })
	defer transfer.End()
	return request.Read(ctx, stallLimit, func(bytes int) { _ = transfer.Moved(bytes) })
}
