package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

const (
	joinEvery     = 100 * time.Millisecond
	complainEvery = 10 * time.Second
)

func (s *standing) whyNotServing() error {
	switch {
	case s.unusable != nil:
		return api.Errorf(api.Code_UNAVAILABLE, "the node is waiting to rejoin its cluster, because %v", s.unusable)
	case s.identity != nil || s.founding:
		return api.Errorf(api.Code_UNAVAILABLE, "the node is starting")
	default:
		return api.Errorf(api.Code_UNAVAILABLE, "the node belongs to no cluster yet: run 'waybill init', or check its --join list")
	}
}

// waitInLobby tries to join, and takes calls to Init, until the node has a life or is closed.
func (n *Node) waitInLobby() error {
	s := n.standing.Load()
	addresses := n.contacts()
	if s.unusable != nil && len(addresses) == 0 {
		return fmt.Errorf("%w, and no other node is known that could replace it: pass --join, or restore a backup into a new cluster", s.unusable)
	}
	n.cfg.Logger.Warn(s.whyNotServing().Error(), "address", n.cfg.Advertise)
	req := &wire.JoinRequest{
		Cluster: s.identity.GetCluster(), Previous: s.identity.GetStore(),
		Address: n.cfg.Advertise, Nonce: s.nonce,
	}
	var complained time.Time
	for n.current() == nil {
		granted, err := enrol.Dial(n.cfg.dial).Join(n.ctx, addresses, req)
		switch {
		case err == nil:
			return n.adopt(&wire.Identity{Cluster: granted.Table.GetCluster(), Store: granted.Store}, granted.Table)
		case api.HasCode(err, api.Code_ABORTED):
			return err
		case !api.HasCode(err, api.Code_NOT_FOUND) && time.Since(complained) > complainEvery:
			n.cfg.Logger.Warn("cannot join yet", "error", err)
			complained = time.Now()
		}
		select {
		case <-n.ctx.Done():
			return nil
		case call := <-n.inits:
			if err := n.found(call); err != nil {
				return err
			}
		case <-time.After(joinEvery):
		}
	}
	return nil
}

// contacts returns the other nodes in the join list, and those that the disk remembers.
func (n *Node) contacts() []string {
	addresses := slices.Clone(n.cfg.Join)
	saved, _ := member.Load(n.cfg.FS, n.dir.Store().Members) // The join list stands in for it.
	for _, m := range saved.GetMembers() {
		addresses = append(addresses, m.Address)
	}
	return n.others(addresses)
}

func (n *Node) others(addresses []string) []string {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	return slices.DeleteFunc(addresses, func(a string) bool { return a == n.cfg.Advertise })
}

// found answers a call to Init. It fails only if the node cannot go on.
func (n *Node) found(call initRequest) (err error) {
	// Saying so before looking means that of two nodes that are initialised at once, one sees the other.
	n.update(func(s *standing) { s.founding = true })
	listed, refusal := n.mayFound(call.ctx)
	if refusal == nil {
		err = n.adopt(&wire.Identity{Cluster: rand.Uint64() | 1, Store: enrol.Founder}, &wire.Gossip{})
	}
	n.update(func(s *standing) { s.founding = false })
	call.reply <- initReply{life: n.current(), replicas: min(listed, balance.Replicas), err: errors.Join(refusal, err)}
	return err
}

// mayFound refuses a second cluster, and otherwise counts the nodes that are expected to form this one.
func (n *Node) mayFound(ctx context.Context) (listed int, err error) {
	own := n.standing.Load()
	if own.unusable != nil {
		return 0, api.Errorf(api.Code_REFUSED, "this node has the store of an earlier cluster in %s: %v", n.cfg.Dir, own.unusable)
	}
	nonces, silent := map[uint64]bool{own.nonce: true}, 0
	for _, s := range enrol.Dial(n.cfg.dial).Survey(ctx, n.others(n.cfg.Join)) {
		switch {
		case s.IdentifyResponse == nil:
			silent++
		case s.Cluster != 0:
			return 0, hasCluster("the node at "+s.Address, s.Cluster)
		case s.Founding && s.Nonce != own.nonce:
			return 0, api.Errorf(api.Code_REFUSED, "the node at %s is being initialised: run init on one node only", s.Address)
		default:
			nonces[s.Nonce] = true
		}
	}
	if len(nonces) == 1 && silent > 0 {
		// This may be a lost disk of a cluster that is off, whose clients would take the new one for theirs.
		return 0, api.Errorf(api.Code_UNAVAILABLE, "no other node of the join list answers, so they may have a cluster already: start them first")
	}
	// A survey that was cut short says nothing of the nodes that it missed.
	return len(nonces) + silent, ctx.Err()
}

func hasCluster(who string, cluster uint64) error {
	return api.Errorf(api.Code_REFUSED, "%s already belongs to cluster %s", who, admin.ClusterName(cluster))
}

// adopt makes an empty store under an identity that is now this node's, and starts its life.
func (n *Node) adopt(identity *wire.Identity, table *wire.Gossip) error {
	aside, err := n.dir.Replace(identity, func(paths datadir.Paths) error { return n.createStore(paths, identity, table) })
	if err != nil {
		return fmt.Errorf("creating a store in %s: %w", n.cfg.Dir, err)
	}
	if aside != "" {
		n.cfg.Logger.Warn("set the old store aside; remove it once 'waybill status' is healthy", "path", aside)
	}
	return n.enterLife(identity)
}
