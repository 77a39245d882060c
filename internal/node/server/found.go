package server

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/tallowmere/waybill/internal/node/preflight"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// joiningGossip notes who gossips to a node that is joining.
type joiningGossip struct {
	wire.UnimplementedMembersServer
	n *Node
}

func (g joiningGossip) Exchange(_ context.Context, news *wire.Gossip) (*wire.Gossip, error) {
	return nil, g.n.noteCall(news.Cluster)
}

func (n *Node) noteCall(cluster uint64) error {
	n.calls.Note(cluster)
	return n.standing.Load().WhyNotServing()
}

func (n *Node) newJoiningServer() *rpc.Server {
	server := n.newServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return n.standing.Load().WhyNotServing() }))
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
		Cluster: s.Identity.GetCluster(), Nonce: s.Nonce, Founding: s.Founding, Addresses: n.cfg.Join, Listening: s.ListensFor() > 0,
		Wall: n.clock.Wall(),
	}
	if s.incarnation == nil {
		answer.WhyNotServing = s.WhyNotServing().Error()
	}
	switch {
	case s.incarnation != nil:
		answer.Store, answer.Addresses = s.Identity.Store, s.incarnation.otherAddresses()
		for _, m := range s.incarnation.members.Members() {
			answer.Addresses = append(answer.Addresses, m.Address)
		}
		answer.Roll = s.incarnation.answerRoll(roll)
	case s.Muster != nil:
		s.Muster.Hear(roll)
		answer.Roll = s.Muster.Roll()
	default:
		answer.Objection = s.Objection(n.cfg.Dir, n.cfg.Cluster, &n.calls)
	}
	return answer
}

// found answers a call to Init. It fails only if the node cannot go on.
func (n *Node) found(call initRequest) (err error) {
	if !call.assumeNew {
		pace.Sleep(call.ctx, n.standing.Load().ListensFor())
	}
	// Saying so before looking means that of two nodes that are initialised at once, one sees the other.
	n.update(func(s *standing) { s.Founding = !call.dryRun })
	listed, refusal := n.checks().MayFound(call.ctx, call.assumeNew, func() *wire.IdentifyResponse { return n.identify(nil) })
	if refusal == nil && !call.dryRun {
		// The founder is the only member, so its newest version is one that all speak (U3).
		table := &wire.Gossip{Policy: member.WithVersion(nil, n.cfg.Protocol.Newest)}
		err = n.adopt(&wire.Identity{Cluster: rand.Uint64() | 1, Store: enrol.Founder}, table)
	}
	n.update(func(s *standing) { s.Founding = false })
	reply := initReply{incarnation: n.current(), replicas: min(listed, balance.Replicas), err: errors.Join(refusal, err)}
	if reply.incarnation != nil && call.caller != "" {
		reply.incarnation.founded = map[string]initReply{call.caller: reply}
	}
	call.reply <- reply
	return err
}

// answerInit refuses all but the caller that has founded the cluster, and lost the answer.
func (inc *incarnation) answerInit(call initRequest) {
	reply, repeated := inc.founded[call.caller]
	if !repeated {
		reply.err = preflight.HasCluster("this node", inc.identity.Cluster)
	}
	call.reply <- reply
}
