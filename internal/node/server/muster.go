package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/node/startup"
)

// beginMuster keeps a store from running until awaitSurvivors has returned.
func (n *Node) beginMuster(identity *wire.Identity, own *share.Share) error {
	n.update(func(s *standing) { s.Muster = startup.NewMuster(identity, own) })
	return enrol.CheckVersion(member.WithVersion(nil, own.Version), n.cfg.Protocol.Newest)
}

// awaitSurvivors returns once the store has carried its share out and started, or the node is closed.
func (n *Node) awaitSurvivors(s *standing) error {
	own := s.Muster.Share()
	addresses := n.cfg.list().Others(slices.Concat(n.contacts(), own.Addresses))
	save := func() error { return n.withRoom(func() error { return own.Save(n.cfg.FS, n.dir.Store()) }) }
	clocks, err := s.Muster.Await(n.ctx, n.cfg.dial, addresses, n.cfg.Logger, save, func() bool {
		select {
		case <-n.ctx.Done():
			return false
		case call := <-n.inits:
			call.reply <- initReply{err: preflight.HasCluster("this node", s.Identity.Cluster)}
		case <-time.After(startup.RetryEvery):
		}
		return true
	})
	if err == nil {
		if err = n.withRoom(func() error { return n.carryOut(own, min(clocks, n.clock.Wall())) }); err == nil {
			err = n.withRoom(func() error { return n.startStore(n.dir.Identity()) })
		}
		n.update(func(s *standing) { s.Muster = nil })
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (n *Node) carryOut(own *share.Share, clocks hlc.Timestamp) error {
	identity := n.standing.Load().Identity
	if identity.Retired {
		if err := n.dir.Amend(&wire.Identity{Cluster: identity.Cluster, Store: identity.Store}); err != nil {
			return err
		}
	}
	store, err := n.openStopped(identity)
	if err != nil {
		return err
	}
	store.Amend = n.dir.Amend
	return errors.Join(own.CarryOut(n.ctx, store, clocks), closeStopped(store))
}

// answerRoll says which plan a running store has carried out. It ends the node if the store has missed a later one.
func (inc *incarnation) answerRoll(call *wire.Roll) *wire.Roll {
	if err := startup.MissedPlan(call, inc.identity, inc.recovery, inc.cfg.Dir); err != nil {
		select {
		case inc.twin <- err:
		default:
		}
	}
	order := inc.recovery.Order()
	return &wire.Roll{Plan: order.Plan, CarriedOut: true, Formerly: order.Formerly}
}

func errRival(store wire.StoreID) error {
	return api.Errorf(api.Code_REFUSED, "this node and node %d have each been recovered without the other, so each may have writes of its own: "+
		"keep one side stopped, copy what you need from it, and then start its nodes with empty store directories", wire.NodeOf(store))
}
