package gateway

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

var errStalled = api.Errorf(api.Code_OVERLOADED, "the stream was not read for %v, and the node needs its memory; go on from a scan's last key, as of the same time, or from the last resolved time", stallLimit)

// sending is a message on its way to the caller.
type sending struct {
	// bytes is what its stream holds meanwhile.
	bytes int
	sent  chan error
}

func startSending(bytes int, send func() error) *sending {
	message := &sending{bytes: bytes, sent: make(chan error, 1)}
	go func() { message.sent <- send() }()
	return message
}

// streaming serves a gRPC stream with a send that returns once its message has been written. gRPC's own only queues it,
// whatever its size, and lets go of a message that its caller does not take only with the whole connection.
func streaming[M proto.Message](stream grpc.ServerStream, serve func(send func(M) error) error) error {
	ctx := stream.Context()
	conn := rpc.ConnOf(ctx)
	var queued atomic.Bool
	err := serve(func(message M) error {
		written := make(chan struct{})
		queued.Store(true)
		defer queued.Store(false)
		if err := stream.SendMsg(rpc.Watched{Message: message, Conn: conn, Freed: func() { close(written) }}); err != nil {
			return err
		}
		select {
		case <-written:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if ctx.Err() == nil && queued.Load() {
		conn.HangUp()
	}
	return err
}

func (s *service) othersWait() bool {
	return !s.budget.HasRoom(admission.New, admission.Cost{Bytes: 1})
}

// await waits for a slow caller to take a message. abort makes its send fail; without it, that fails when the call returns.
func (s *service) await(ctx context.Context, message *sending, abort func()) error {
	held := admission.Cost{Bytes: int64(message.bytes)}
	s.budget.Charge(admission.New, held)
	defer s.budget.Release(admission.New, held)
	s.stalled.Add(held.Bytes)
	defer s.stalled.Add(-held.Bytes)
	for {
		var cause error
		admitted := s.admitted.Load()
		select {
		case err := <-message.sent:
			return err
		case <-ctx.Done():
			cause = ctx.Err()
		case <-time.After(stallLimit):
			inTheWay := s.admitted.Load() == admitted || s.stalled.Load() > s.budget.Limit().Bytes/2
			if s.budget.HasRoom(admission.New, callCost) && (!inTheWay || !s.othersWait()) {
				continue
			}
			cause = errStalled
		}
		if abort != nil {
			abort()
			cause = cmp.Or(cause, <-message.sent)
		}
		return cause
	}
}
