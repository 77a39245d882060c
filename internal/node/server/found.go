package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/hlc"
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
	listed, refusal := n.mayFound(call)
	if refusal == nil && !call.dryRun {
		// The founder is the only member, so its newest version is one that all speak (U3).
		table := &wire.Gossip{Policy: member.WithVersion(nil, n.cfg.Protocol.Newest)}
		err = n.adopt(&wire.Identity{Cluster: rand.Uint64() | 1, Store: enrol.Founder}, table)
	}
	n.update(func(s *standing) { s.founding = false })
	call.reply <- initReply{incarnation: n.current(), replicas: min(listed, balance.Replicas), err: errors.Join(refusal, err)}
	return err
}

// mayFound refuses a second cluster (U5), and otherwise counts the nodes that are expected to form this one.
func (n *Node) mayFound(call initRequest) (listed int, err error) {
	for {
		asked, joined := n.clock.Wall(), n.cfg.resolve(call.ctx, n.cfg.Join, nil)
		sightings := n.identifyListed(call.ctx, joined)
		own := n.identify(nil)
		if own.Objection != "" {
			return 0, api.Errorf(api.Code_REFUSED, "this node %s", own.Objection)
		}
		if len(n.cfg.Join) == 0 && !call.assumeNew && !onLoopback(n.cfg.Advertise) {
			return 0, api.Errorf(api.Code_REFUSED, "this node has no --join list, so it cannot ask whether it belongs to a cluster whose other "+
				"nodes are off: start it with one, or pass --assume-new if it has never had a cluster")
		}
		if err := n.checkOwnName(call.ctx, own.Nonce); err != nil {
			return 0, err
		}
		if len(sightings) == 0 && !call.assumeNew {
			if err := n.checkNeighbours(); err != nil {
				return 0, err
			}
		}
		nonces, listening := map[uint64]bool{own.Nonce: true}, false
		var silent []string
		for _, s := range sightings {
			if err := objection(s, own.Nonce); err != nil {
				return 0, err
			}
			if listening = listening || s.GetListening(); s.Err != nil {
				silent = append(silent, s.Address)
			}
			if slices.Contains(joined.Addresses, s.Address) && (s.Err != nil || !nonces[s.Nonce]) {
				nonces[s.GetNonce()], listed = true, listed+1
			}
		}
		if err := checkNotAhead(asked, sightings, own.Nonce); err != nil {
			return 0, err
		}
		switch {
		case len(silent) > 0 && !call.assumeNew:
			return 0, api.Errorf(api.Code_UNAVAILABLE, "no node answers at %s, where one may have a cluster already: start every node of the "+
				"join list, or pass --assume-new if none has ever run", strings.Join(silent, ", "))
		case listed == 0 && n.cfg.sharedName() != "" && !call.assumeNew:
			return 0, api.Errorf(api.Code_UNAVAILABLE, "%s of the join list leads to this node alone, and may lack others that are off: "+
				"start them, or leave it out of --join for a cluster of one", n.cfg.sharedName())
		case !listening || call.assumeNew || !pace.Sleep(call.ctx, joinEvery):
			// Calls that were cut short say nothing of the nodes that they missed.
			return listed + 1, call.ctx.Err()
		}
		listed = 0
	}
}

// checkNotAhead refuses a founder whose clock, read before the others were asked, is ahead of most of theirs. The first ranges
// have its clock alone to go by, and would wait for the time that it showed even once it is set right (T3).
func checkNotAhead(asked hlc.Timestamp, sightings []enrol.Sighting, ownNonce uint64) error {
	leads := map[uint64]time.Duration{}
	for _, s := range sightings {
		if s.GetWall() != 0 && s.Nonce != ownNonce {
			leads[s.Nonce] = time.Duration(asked) - time.Duration(s.Wall)
		}
	}
	if sorted := slices.Sorted(maps.Values(leads)); len(sorted) > 0 {
		if lead := sorted[(len(sorted)-1)/2]; lead > hlc.MaxOffset {
			return api.Errorf(api.Code_REFUSED, "this node's clock is %v ahead of most others in its join list: bring them within %v of "+
				"each other, and run init again", lead.Round(10*time.Millisecond), hlc.MaxOffset)
		}
	}
	return nil
}

// onLoopback reports whether no other machine can have known a node by an address.
func onLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address) // A malformed one has no host.
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// checkOwnName refuses to found a cluster under a name that leads to other nodes too, which this one would take for itself.
func (n *Node) checkOwnName(ctx context.Context, ownNonce uint64) error {
	addresses := n.cfg.others(n.cfg.rpcOptions().Resolve(ctx, []string{n.cfg.Advertise}).Addresses)
	for _, s := range enrol.Dial(n.cfg.dial).Identify(ctx, addresses) {
		if s.Err == nil && s.Nonce != ownNonce {
			return api.Errorf(api.Code_REFUSED, "this node goes by %s, which also leads to the node at %s: give each an --advertise of its own", n.cfg.Advertise, s.Address)
		}
	}
	return nil
}

// identifyListed asks the nodes of the join list, and those of their lists in turn. A name whose lookup failed counts as silent.
func (n *Node) identifyListed(ctx context.Context, next rpc.List) (sightings []enrol.Sighting) {
	seen := slices.Clone(n.cfg.Join)
	for len(next.Addresses) > 0 {
		var named []string
		for _, s := range enrol.Dial(n.cfg.dial).Identify(ctx, next.Addresses) {
			if s.Err == nil && s.Cluster == 0 && slices.Contains(next.Unresolved, s.Address) {
				s.Err = errors.New("its lookup failed")
			}
			if sightings = append(sightings, s); s.GetCluster() == 0 {
				named = append(named, s.GetAddresses()...)
			}
		}
		named = slices.DeleteFunc(n.cfg.others(named), func(address string) bool { return slices.Contains(seen, address) })
		seen, next = append(seen, named...), n.cfg.resolve(ctx, named, nil)
		next.Addresses = slices.DeleteFunc(next.Addresses, func(address string) bool {
			return slices.ContainsFunc(sightings, func(s enrol.Sighting) bool { return s.Address == address })
		})
	}
	return sightings
}

func objection(s enrol.Sighting, ownNonce uint64) error {
	switch {
	case s.Incompatible():
		return s.Refusal()
	case s.IdentifyResponse == nil || s.Nonce == ownNonce:
		return nil
	case s.Cluster != 0:
		return hasCluster("the node at "+s.Address, s.Cluster)
	case s.Founding:
		return api.Errorf(api.Code_REFUSED, "the node at %s is being initialised: run init on one node only", s.Address)
	case s.Objection != "":
		return api.Errorf(api.Code_REFUSED, "the node at %s %s", s.Address, s.Objection)
	}
	return nil
}

func hasCluster(who string, cluster uint64) error {
	return api.Errorf(api.Code_REFUSED, "%s already belongs to cluster %s", who, clusterid.Name(cluster))
}
