package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// An empty disk cannot say whether it replaced a full one, but the rest of a cluster keeps calling a member's
// address, several times a second. So a node listens for listenTime before it is part of a new cluster, and such
// a call stands in the way for callMemory.
const listenTime, callMemory = time.Second, 3 * time.Second

// memberCall is a call that was meant for a member of some cluster.
type memberCall struct {
	cluster uint64
	at      time.Time
}

// joiningGossip notes who gossips to a node that is joining.
type joiningGossip struct {
	wire.UnimplementedMembersServer
	n *Node
}

func (g joiningGossip) Exchange(_ context.Context, news *wire.Gossip) (*wire.Gossip, error) {
	return nil, g.n.noteCall(news.Cluster)
}

func (n *Node) noteCall(cluster uint64) error {
	if cluster != 0 {
		n.lastCall.Store(&memberCall{cluster, time.Now()})
	}
	return n.standing.Load().whyNotServing()
}

func (n *Node) newJoiningServer() *rpc.Server {
	server := n.newServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return n.standing.Load().whyNotServing() }))
	wire.RegisterMembersServer(server, joiningGossip{n: n})
	server.Handle(rpc.PeerMessages, handshakeTimeout, func(stream *rpc.Stream) error {
		first := &wire.PeerBatch{}
		if err := stream.Recv(first); err != nil {
			return err
		}
		return n.noteCall(first.Hello.GetCluster())
	})
	return server
}

// identify says who this node is, and what stands in the way of its being part of a new cluster. The caller's roll may be nil.
func (n *Node) identify(roll *wire.Roll) *wire.IdentifyResponse {
	s := n.standing.Load()
	answer := &wire.IdentifyResponse{
		Cluster: s.identity.GetCluster(), Nonce: s.nonce, Founding: s.founding, Addresses: n.cfg.Join, Listening: time.Since(s.since) < listenTime,
		Wall: n.clock.Wall(),
	}
	if s.incarnation == nil {
		answer.WhyNotServing = s.whyNotServing().Error()
	}
	switch call := n.lastCall.Load(); {
	case s.incarnation != nil:
		answer.Store, answer.Addresses = s.identity.Store, s.incarnation.otherAddresses()
		for _, m := range s.incarnation.members.Members() {
			answer.Addresses = append(answer.Addresses, m.Address)
		}
		answer.Roll = s.incarnation.answerRoll(roll)
	case s.muster != nil:
		s.muster.hear(roll)
		answer.Roll = s.muster.roll()
	case s.unusable != nil:
		answer.Objection = fmt.Sprintf("has the store of an earlier cluster in %s: %v", n.cfg.Dir, s.unusable)
	case n.cfg.Cluster != 0:
		answer.Objection = "was started to join cluster " + clusterid.Name(n.cfg.Cluster)
	case call != nil && time.Since(call.at) < callMemory:
		answer.Objection = fmt.Sprintf("is still called by running nodes of cluster %s, so it may have lost its disk: "+
			"start it with a --join that names them, or else stop them", clusterid.Name(call.cluster))
	}
	return answer
}

// found answers a call to Init. It fails only if the node cannot go on.
func (n *Node) found(call initRequest) (err error) {
	if !call.assumeNew {
		pace.Sleep(call.ctx, listenTime-time.Since(n.standing.Load().since))
	}
	// Saying so before looking means that of two nodes that are initialised at once, one sees the other.
	n.update(func(s *standing) { s.founding = !call.dryRun })
	listed, refusal := n.checks().MayFound(call.ctx, call.assumeNew, func() *wire.IdentifyResponse { return n.identify(nil) })
	if refusal == nil && !call.dryRun {
		// The founder is the only member, so its newest version is one that all speak (U3).
		table := &wire.Gossip{Policy: member.WithVersion(nil, n.cfg.Protocol.Newest)}
		err = n.adopt(&wire.Identity{Cluster: rand.Uint64() | 1, Store: enrol.Founder}, table)
	}
	n.update(func(s *standing) { s.founding = false })
	call.reply <- initReply{incarnation: n.current(), replicas: min(listed, balance.Replicas), err: errors.Join(refusal, err)}
	return err
}
