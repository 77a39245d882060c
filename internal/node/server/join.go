package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

const (
	joinEvery     = 100 * time.Millisecond
	rereadEvery   = 2 * time.Second
	complainEvery = 10 * time.Second
)

func (s *standing) whyNotServing() error {
	switch {
	case s.muster != nil:
		return s.muster.explain()
	case s.unusable != nil && s.cannotJoin != nil:
		return api.Errorf(api.Code_UNAVAILABLE, "the node is waiting to rejoin its cluster, because %v; it cannot yet: %v", s.unusable, s.cannotJoin)
	case s.unusable != nil:
		return api.Errorf(api.Code_UNAVAILABLE, "the node is waiting to rejoin its cluster, because %v", s.unusable)
	case s.identity != nil || s.founding:
		return api.Errorf(api.Code_UNAVAILABLE, "the node is starting")
	case s.cannotJoin != nil:
		return api.Errorf(api.Code_UNAVAILABLE, "the node cannot join a cluster yet: %v", s.cannotJoin)
	default:
		return api.Errorf(api.Code_UNAVAILABLE, "the node belongs to no cluster yet: run 'waybill init', or check its --join list")
	}
}

// joinOrFound tries to join, and takes calls to Init, until the node has a store or is closed.
func (n *Node) joinOrFound() error {
	s := n.standing.Load()
	if s.unusable != nil && len(n.contacts()) == 0 {
		return fmt.Errorf("%w, and no other node is known that could replace it: pass --join, or restore a backup into a new cluster", s.unusable)
	}
	n.cfg.Logger.Warn(s.whyNotServing().Error(), "address", n.cfg.Advertise)
	req := &wire.JoinRequest{
		Cluster: cmp.Or(s.identity.GetCluster(), n.cfg.Cluster), Previous: s.identity.GetStore(),
		Address: n.cfg.Advertise, Nonce: s.nonce, Protocol: n.cfg.Protocol.Newest,
	}
	var complained, reread time.Time
	unread := s.unusable != nil && s.unusable != errRetired && len(n.sectors.suspects()) > 0 //nolint:errorlint // Is goes by the code alone.
	for n.current() == nil {
		contacts := n.contactList()
		granted, err := enrol.Dial(n.cfg.dial).Join(n.ctx, contacts.Addresses, contacts.Aliases, req)
		switch {
		case err == nil:
			identity := &wire.Identity{Cluster: granted.Table.GetCluster(), Store: granted.Store}
			if _, foreign := errors.AsType[foreignError](s.unusable); granted.PreviousSpare && !foreign {
				if next, err := n.dir.NextAside(); err == nil { // Otherwise the old store is kept.
					identity.SpareAside = next
				}
			}
			return n.adopt(identity, granted.Table)
		case api.HasCode(err, api.Code_ABORTED):
			return err
		case api.HasCode(err, api.Code_ALREADY_EXISTS) && s.identity != nil:
			// Were it to go on asking, it would end that node's life at its next restart.
			return errors.Join(preflight.Displaced(n.cfg.Dir, s.identity, err.Error()), n.dir.Displace(s.identity))
		case api.HasCode(err, api.Code_NOT_FOUND):
			err = nil
		case time.Since(complained) > complainEvery:
			n.cfg.Logger.Warn("cannot join yet", "error", err)
			complained = time.Now()
		}
		n.update(func(s *standing) { s.cannotJoin = err })
		if unread && time.Since(reread) > rereadEvery {
			if reread = time.Now(); n.sectors.readable() {
				n.cfg.Logger.Warn("the disk can be read again, so the store is tried once more")
				identity, err := n.dir.Identity()
				n.beginJoining(identity, nil)
				return n.withRoom(func() error { return n.startStore(identity, err) })
			}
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
func (n *Node) contacts() []string { return n.contactList().Addresses }

func (n *Node) contactList() rpc.List {
	saved, _ := member.Load(n.cfg.FS, n.dir.Store().Members) // The join list stands in for it.
	addresses := slices.Clone(n.cfg.Join)
	for _, m := range saved.GetMembers() {
		addresses = append(addresses, m.Address)
	}
	return n.cfg.list().Resolve(n.ctx, addresses, saved.GetMembers())
}

// adopt makes an empty store under an identity that is now this node's, and starts it.
func (n *Node) adopt(identity *wire.Identity, table *wire.Gossip) error {
	// A new store that reads as damaged is on a disk that fails. Another life would not help.
	run, aside := func(step func() error) error { return n.withRoom(step, api.Code_DAMAGED) }, ""
	if identity.Store == enrol.Founder {
		run = func(step func() error) error { return step() } // The caller of Init is waiting to be told.
	}
	if err := run(func() error {
		moved, err := n.dir.Replace(identity, func(paths datadir.Paths) error { return n.createStore(paths, identity, table) })
		aside = cmp.Or(aside, moved)
		return err
	}); err != nil {
		return fmt.Errorf("creating a store in %s: %w", n.cfg.Dir, err)
	}
	if _, spare := n.dir.Spare(identity); spare {
		n.cfg.Logger.Warn("set the old store aside; remove it once 'waybill status' is healthy", "path", aside)
	} else if aside != "" {
		n.cfg.Logger.Warn("set the old store aside; keep it, since it may hold acknowledged writes that no node has", "path", aside)
	}
	n.diskCurrent = true
	return run(func() error { return n.beginIncarnation(identity) })
}
