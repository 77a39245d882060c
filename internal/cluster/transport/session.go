package transport

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A new attempt to connect starts this often, without waiting for earlier ones, whose first
	// packets may have been lost in a partition that has since healed.
	attemptEvery = 250 * time.Millisecond
	// After this many failures, what was waiting to be sent is given up.
	maxFailures = 4
	// attemptTimeout bounds one attempt, from dialling to the answer to its hello.
	// It falls between attempts, so that a queue is not given up just as one of them gets through.
	attemptTimeout = 2*time.Second + attemptEvery/2
)

// session is an outgoing stream whose hello was accepted, on a connection of its own.
type session struct {
	*rpc.Stream
	t      *Transport
	to     wire.StoreID
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (s *session) close() { s.cancel(nil) }

func (s *session) awaitAck() error {
	ack := &wire.Ack{}
	err := s.Recv(ack)
	if ack.Superseded {
		s.t.cfg.Superseded()
		return api.Errorf(api.Code_REFUSED, "this store has been superseded")
	}
	if ack.Echo != nil {
		s.t.liveness.HeedEcho(s.to, ack.Echo)
	}
	return err
}

// Greet opens a stream to a store only for the answer to its hello, which liveness has heeded when it returns nil.
func (t *Transport) Greet(ctx context.Context, to wire.StoreID) error {
	s, err := t.attempt(ctx, ctx, to, rpc.PeerMessages)
	if err == nil {
		s.close()
	}
	return err
}

// connect returns the first of several overlapping attempts to succeed. The session ends with ctx.
func (t *Transport) connect(ctx context.Context, to wire.StoreID, kind rpc.Kind) (*session, error) {
	var wg sync.WaitGroup
	defer wg.Wait()
	racing, decided := context.WithCancel(ctx)
	defer decided()
	won, failed := make(chan *session), make(chan error)
	try := func() {
		s, err := t.attempt(ctx, racing, to, kind)
		if err != nil {
			offer(racing, failed, err)
		} else if !offer(racing, won, s) {
			s.close()
		}
	}
	ticker := time.NewTicker(attemptEvery)
	defer ticker.Stop()
	wg.Go(try)
	for failures := 0; ; {
		select {
		case <-ticker.C:
			wg.Go(try)
		case s := <-won:
			return s, nil
		case err := <-failed:
			failures++
			if failures == maxFailures {
				return nil, err
			}
		case <-ctx.Done():
			return nil, api.AsError(ctx.Err())
		}
	}
}

// offer sends v on c, and reports false if ctx ends first.
func offer[T any](ctx context.Context, c chan<- T, v T) bool {
	select {
	case c <- v:
		return true
	case <-ctx.Done():
		return false
	}
}

// attempt dials and greets a peer, giving up when racing ends.
func (t *Transport) attempt(ctx, racing context.Context, to wire.StoreID, kind rpc.Kind) (*session, error) {
	address, ok := t.cfg.Members.Address(to)
	if !ok {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "life %d of node %d has no known address", wire.LifeOf(to), wire.NodeOf(to))
	}
	s := &session{t: t, to: to}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	racing, release := context.WithTimeout(racing, attemptTimeout)
	defer release()
	stop := context.AfterFunc(racing, func() { s.cancel(errSilent) })
	err := s.greet(address, kind)
	if !stop() {
		err = api.Errorf(api.Code_UNAVAILABLE, "node %d at %s does not answer", wire.NodeOf(to), address)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *session) greet(address string, kind rpc.Kind) (err error) {
	if s.Stream, err = rpc.OpenStream(s.ctx, address, kind, s.t.cfg.RPC); err != nil {
		return err
	}
	hello := &wire.Hello{Cluster: s.t.cfg.Cluster, From: s.t.cfg.Self, To: s.to}
	if err := s.Send(&wire.PeerBatch{Hello: hello}); err != nil {
		return err
	}
	return s.awaitAck()
}
