package transport

import (
	"bytes"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

var (
	probeOtherLife   = probe.New("transport_stream_for_another_life")
	probeSuperseded  = probe.New("transport_sender_superseded")
	probeNotAdmitted = probe.New("transport_batch_not_admitted")
)

const (
	admitGrace = 500 * time.Millisecond
	admitPoll  = 2 * time.Millisecond
	// A sender closes its own idle stream sooner than this.
	receivePatience = 3 * idlePeriod
)

// accept checks a stream's hello, and returns the sender.
func (t *Transport) accept(stream *rpc.Stream) (*sender, error) {
	first := &wire.PeerBatch{}
	if err := stream.Recv(first); err != nil {
		return nil, err
	}
	hello, cfg := first.Hello, &t.cfg
	if hello.GetCluster() != cfg.Cluster {
		return nil, api.Errorf(api.Code_REFUSED, "this node belongs to cluster %016x, not %016x", cfg.Cluster, hello.GetCluster())
	}
	if hello.To != cfg.Self {
		probeOtherLife.Hit()
		return nil, api.Errorf(api.Code_REFUSED, "this is life %d of node %d, not life %d of node %d",
			wire.LifeOf(cfg.Self), wire.NodeOf(cfg.Self), wire.LifeOf(hello.To), wire.NodeOf(hello.To))
	}
	from := &sender{t: t, stream: stream, id: hello.From}
	return from, from.acknowledge()
}

// acknowledge answers a hello or a ping, and fails if the sender must stop.
func (s *sender) acknowledge() error {
	superseded := s.t.cfg.Members.Superseded(s.id)
	if err := s.stream.Send(&wire.Ack{Superseded: superseded, Echo: s.t.liveness.Echo(s.id)}); err != nil || !superseded {
		return err
	}
	probeSuperseded.Hit()
	return api.Errorf(api.Code_REFUSED, "life %d of node %d has been superseded", wire.LifeOf(s.id), wire.NodeOf(s.id))
}

// sender is the other end of one stream.
type sender struct {
	t      *Transport
	stream *rpc.Stream
	id     wire.StoreID
	waited time.Duration
	batch  wire.PeerBatch
}

// admitted notes a batch's stamp, and reports whether its sender may take part in ranges.
func (s *sender) admitted(b *wire.PeerBatch) bool {
	s.t.cfg.Clock.Observe(b.Clock)
	return s.t.liveness.Admit(s.id, b.Incarnation, b.Position)
}

// admit is admitted, with some patience.
//
// A store's first range messages race, on another connection, with the heartbeat that completes its
// check. So each stream may wait a little for that, rather than lose them.
func (s *sender) admit(b *wire.PeerBatch) bool {
	for !s.admitted(b) {
		if len(b.Heartbeats) > 0 || s.waited >= admitGrace || s.stream.Context().Err() != nil {
			return false
		}
		time.Sleep(admitPoll)
		s.waited += admitPoll
	}
	return true
}

// receiveMessages delivers a peer's batches. Once the stream has shown itself to be for ranges' messages, the reactor
// takes those that need no waiting.
func (t *Transport) receiveMessages(stream *rpc.Stream) error {
	from, err := t.accept(stream)
	for joined := false; err == nil; {
		var b *wire.PeerBatch
		if joined {
			stream.Lend(reactor.Replication, func(frame []byte) bool {
				b, err = from.decode(frame)
				if err != nil {
					return false
				}
				if delivered := from.deliverAtOnce(b); !delivered {
					return false
				}
				b = nil
				return true
			})
		}
		if b == nil && err == nil {
			b, err = from.receive()
		}
		if err != nil {
			break
		}
		if !joined && len(b.Messages) > 0 {
			stream.Join(t.cfg.Reactor)
			joined = true
		}
		err = from.deliver(b)
	}
	return err
}

func (s *sender) receive() (*wire.PeerBatch, error) {
	frame, err := s.stream.RecvFrame()
	if err != nil {
		return nil, err
	}
	return s.decode(frame)
}

// decode makes one copy of the frame, which the entries share. The batch itself is good until the next call.
func (s *sender) decode(frame []byte) (*wire.PeerBatch, error) {
	clear(s.batch.Messages)
	s.batch = wire.PeerBatch{Messages: s.batch.Messages[:0]}
	return &s.batch, s.batch.UnmarshalVTUnsafe(bytes.Clone(frame))
}

// deliverAtOnce is deliver, unless that might wait.
func (s *sender) deliverAtOnce(b *wire.PeerBatch) (delivered bool) {
	if b.Ping || len(b.Heartbeats) > 0 || !s.admitted(b) {
		return false
	}
	s.t.deliver(s.id, b.Messages)
	return true
}

func (s *sender) deliver(b *wire.PeerBatch) error {
	if b.Ping {
		if err := s.acknowledge(); err != nil {
			return err
		}
	}
	for _, h := range b.Heartbeats {
		s.t.liveness.Receive(s.id, h)
		if h.Answer != nil {
			s.t.link(s.id).heartbeats.proven.Store(new(time.Now()))
		}
	}
	switch admitted := s.admit(b); {
	case len(b.Messages) == 0:
	case admitted:
		s.t.deliver(s.id, b.Messages)
	default:
		probeNotAdmitted.Hit()
	}
	return nil
}
