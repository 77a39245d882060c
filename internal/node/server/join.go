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
	"github.com/tallowmere/waybill/internal/node/startup"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

const (
	rereadEvery   = 2 * time.Second
	complainEvery = 10 * time.Second
)

// joinOrFound tries to join, and takes calls to Init, until the node has a store or is closed.
func (n *Node) joinOrFound() error {
	s := n.standing.Load()
	if s.Unusable != nil && len(n.contacts()) == 0 {
		return fmt.Errorf("%w, and no other node is known that could replace it: pass --join, or restore a backup into a new cluster", s.Unusable)
	}
	n.cfg.Logger.Warn(s.WhyNotServing().Error(), "address", n.cfg.Advertise)
	_, foreign := errors.AsType[foreignError](s.Unusable)
	applicant := startup.Applicant{
		Request: &wire.JoinRequest{
			Cluster: cmp.Or(s.Identity.GetCluster(), n.cfg.Cluster), Previous: s.Identity.GetStore(),
			Address: n.cfg.Advertise, Nonce: s.Nonce, Protocol: n.cfg.Protocol.Newest,
		},
		Previous: s.Identity, Foreign: foreign, Dial: n.cfg.dial, Dir: n.dir, DirName: n.cfg.Dir, Logger: n.cfg.Logger,
	}
	var reread time.Time
	unread := s.Unusable != nil && s.Unusable != errRetired && len(n.sectors.suspects()) > 0 //nolint:errorlint // Is goes by the code alone.
	for n.current() == nil {
		switch identity, table, err := applicant.Try(n.ctx, n.contactList()); {
		case err != nil:
			return err
		case identity != nil:
			return n.adopt(identity, table)
		}
		n.update(func(s *standing) { s.CannotJoin = applicant.Hindrance })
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
		case <-time.After(startup.RetryEvery):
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
