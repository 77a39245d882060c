package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
)

const (
	// A request of up to smallBytes is covered by its call.
	smallBytes = 16 << 10
	// Each byte of a larger one is held this many times over, on its way from the socket to the engine. In
	// protobuf, a row may be a few bytes, and takes rowBytes more.
	copies   = 8
	rowBytes = 512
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

// hold waits until the node has room for some bytes. Nothing takes more than half of the budget, so that the
// largest request need not wait for all other work to end.
func (s *service) hold(ctx context.Context, bytes int64) (release func(), err error) {
	cost := admission.Cost{Bytes: min(bytes, s.budget.Limit().Bytes/2)}
	if !s.budget.TryAcquire(admission.New, cost) {
		ctx, cancel := withDeadline(ctx)
		defer cancel()
		if s.budget.Acquire(ctx, admission.New, cost) != nil {
			return nil, errOverloaded
		}
	}
	s.admitted.Add(1)
	return func() { s.budget.Release(admission.New, cost) }, nil
}

func withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, defaultTimeout)
}

// admitBody waits until the node has room for an HTTP request's body, before that is read.
func (s *service) admitBody(w http.ResponseWriter, r *http.Request) (release func(), err error) {
	size := r.ContentLength
	if size < 0 {
		// Its length is not known, so unless it ends soon it may be the longest.
		head, _ := io.ReadAll(io.LimitReader(r.Body, smallBytes+1)) // an error comes again
		if r.Body, size = io.NopCloser(io.MultiReader(bytes.NewReader(head), r.Body)), int64(len(head)); size > smallBytes {
			size = maxBodyBytes
		}
	}
	if size <= smallBytes {
		return func() {}, nil
	}
	r.Body = io.NopCloser(steadyBody{r.Body, http.NewResponseController(w)})
	return s.hold(r.Context(), copies*min(size, maxBodyBytes))
}

// steadyBody fails if its sender stalls, who would keep the budget from others.
type steadyBody struct {
	io.Reader
	conn *http.ResponseController
}

func (b steadyBody) Read(p []byte) (int, error) {
	_ = b.conn.SetReadDeadline(time.Now().Add(stallLimit)) // fails only without a connection
	defer func() { _ = b.conn.SetReadDeadline(time.Time{}) }()
	return b.Reader.Read(p)
}

// admitting returns the KV service, with each large request admitted before it is decoded.
func (s *service) admitting(desc grpc.ServiceDesc) *grpc.ServiceDesc {
	desc.Methods = slices.Clone(desc.Methods)
	for i, method := range desc.Methods {
		desc.Methods[i].Handler = func(server any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
			in := &encoded{admit: func(data []byte) (func(), error) { return s.admitMessage(ctx, data) }, release: func() {}}
			defer func() { in.release() }()
			return method.Handler(server, ctx, func(into any) error {
				in.into = into.(proto.Message)
				if err := decode(in); err != nil {
					return err
				}
				return in.refusal
			}, next)
		}
	}
	return &desc
}

// admitMessage waits for room to decode a request. gRPC has read it already, so only so many may wait.
func (s *service) admitMessage(ctx context.Context, data []byte) (release func(), err error) {
	size := int64(len(data))
	defer s.undecoded.Add(-size)
	if waiting := s.undecoded.Add(size); waiting > size && waiting > s.budget.Limit().Bytes/2 {
		return nil, errOverloaded
	}
	cost := copies * size
	for n := 1; n > 0 && len(data) > 0; cost += rowBytes {
		_, _, n = protowire.ConsumeField(data)
		data = data[max(n, 0):]
	}
	return s.hold(ctx, cost)
}

// encoded stands in for a request while gRPC's codec decodes it.
type encoded struct {
	into    proto.Message
	admit   func([]byte) (release func(), err error)
	release func()
	refusal error
}

func (e *encoded) UnmarshalVT(data []byte) error {
	if len(data) > smallBytes {
		release, err := e.admit(data)
		if e.refusal = err; err != nil {
			return nil //nolint:nilerr // gRPC would answer with an internal error
		}
		e.release = release
	}
	return proto.Unmarshal(data, e.into)
}
