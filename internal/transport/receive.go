package transport

import (
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/probe"
)

var (
	probeOtherLife   = probe.New("transport_stream_for_another_life")
	probeSuperseded  = probe.New("transport_sender_superseded")
	probeNotAdmitted = probe.New("transport_batch_not_admitted")
)

type inbound = grpc.BidiStreamingServer[wire.PeerBatch, wire.Ack]

// receiver serves wire.Peer.
type receiver struct {
	wire.UnimplementedPeerServer
	t *Transport
}

// CheckVersion refuses a node that speaks another wire version.
func CheckVersion(version uint32) error {
	if version != WireVersion {
		return api.Errorf(api.Code_REFUSED, "wire version %d is not supported: this node speaks version %d", version, WireVersion)
	}
	return nil
}

// accept checks a stream's hello, and returns the sender.
func (r receiver) accept(stream inbound) (wire.StoreID, error) {
	first, err := stream.Recv()
	if err != nil {
		return 0, err
	}
	hello, cfg := first.Hello, &r.t.cfg
	if err := CheckVersion(hello.GetWireVersion()); err != nil {
		return 0, err
	}
	if hello.Cluster != cfg.Cluster {
		return 0, api.Errorf(api.Code_REFUSED, "this node belongs to cluster %016x, not %016x", cfg.Cluster, hello.Cluster)
	}
	if hello.To != cfg.Self {
		probeOtherLife.Hit()
		return 0, api.Errorf(api.Code_REFUSED, "this is life %d of node %d, not life %d of node %d",
			wire.LifeOf(cfg.Self), wire.NodeOf(cfg.Self), wire.LifeOf(hello.To), wire.NodeOf(hello.To))
	}
	return hello.From, r.acknowledge(stream, hello.From)
}

// acknowledge answers a hello or a ping, and fails if the sender must stop.
func (r receiver) acknowledge(stream inbound, from wire.StoreID) error {
	superseded := r.t.cfg.Members.Superseded(from)
	if err := stream.Send(&wire.Ack{Superseded: superseded}); err != nil || !superseded {
		return err
	}
	probeSuperseded.Hit()
	return api.Errorf(api.Code_REFUSED, "life %d of node %d has been superseded", wire.LifeOf(from), wire.NodeOf(from))
}

// admit notes a batch's stamp, and reports whether its sender may take part in ranges.
func (r receiver) admit(from wire.StoreID, b *wire.PeerBatch) bool {
	r.t.cfg.Clock.Observe(b.Clock)
	return r.t.liveness.Admit(from, b.Incarnation, b.Position)
}

// Messages delivers a peer's batches.
func (r receiver) Messages(stream inbound) error {
	from, err := r.accept(stream)
	for err == nil {
		err = r.deliverNext(stream, from)
	}
	return err
}

func (r receiver) deliverNext(stream inbound, from wire.StoreID) error {
	b, err := stream.Recv()
	if err != nil {
		return err
	}
	if b.Ping {
		if err := r.acknowledge(stream, from); err != nil {
			return err
		}
	}
	admitted := r.admit(from, b)
	for _, h := range b.Heartbeats {
		r.t.liveness.Receive(from, h)
	}
	switch {
	case len(b.Messages) == 0:
	case admitted:
		r.t.store.Deliver(from, b.Messages)
	default:
		probeNotAdmitted.Hit()
	}
	return nil
}
