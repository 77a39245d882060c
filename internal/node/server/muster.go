package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

const planAgain = "stop all nodes, survey each one that has its disk, and give each the same 'waybill recover apply'"

// muster is the wait of a store that has a share of a recovery, until all survivors have shown the same plan (R21).
type muster struct {
	cluster uint64
	self    wire.StoreID
	share   *share.Share

	// mu also guards the share's Refuted.
	mu sync.Mutex
	// present are the survivors that are known to have the plan.
	present []wire.StoreID
	// begun says that one of them has carried its share out.
	begun bool
	// dissenter is where the last round of calls met a survivor without the plan, if it did.
	dissenter string
	// clocks is the lowest that a survivor showed in that round.
	clocks hlc.Timestamp
	// complete is since when all survivors have shown the plan. None of them has gossiped since.
	complete time.Time
}

func (m *muster) roll() *wire.Roll {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.share.Refuted != "" {
		return &wire.Roll{Cluster: m.cluster, From: m.self}
	}
	order := m.share.Order
	return &wire.Roll{Cluster: m.cluster, From: m.self, Plan: order.Plan, Serial: order.Serial, Survivors: m.share.Survivors, Present: m.present}
}

// hear takes the rolls of callers too, so that a survivor which has moved is counted.
func (m *muster) hear(roll *wire.Roll) {
	if roll.GetPlan() != m.share.Order.Plan {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.present, m.begun = member.Union(m.present, roll.Present), m.begun || roll.CarriedOut
}

// conclude takes in a round of answers, and reports whether the share may be carried out.
func (m *muster) conclude(sightings []enrol.Sighting) bool {
	var running, dissenter string
	clocks := hlc.Max
	for _, s := range sightings {
		m.hear(s.GetRoll())
		switch store := max(s.GetStore(), s.GetRoll().GetFrom()); {
		case s.GetCluster() != m.cluster && !m.share.Concerns(s.GetCluster()):
		case s.Roll.GetPlan() == m.share.Order.Plan:
			clocks = min(clocks, s.Wall)
		case slices.Contains(m.share.Survivors, store):
			dissenter = s.Address
		case store != 0:
			running = s.Address
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.clocks = clocks
	if m.begun {
		return true
	}
	m.share.Refuted, m.dissenter = cmp.Or(m.share.Refuted, running), dissenter
	if agreed := m.share.Refuted == "" && dissenter == "" && slices.Equal(m.present, m.share.Survivors); !agreed {
		m.complete = time.Time{}
		return false
	}
	m.complete = cmp.Or(m.complete, time.Now())
	return time.Since(m.complete) >= m.share.Wait
}

func (m *muster) explain() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	var absent []uint32
	for _, store := range m.share.Survivors {
		if !slices.Contains(m.present, store) {
			absent = append(absent, wire.NodeOf(store))
		}
	}
	switch plan := m.share.Order.Plan; {
	case m.begun:
	case m.share.Refuted != "":
		return api.Errorf(api.Code_UNAVAILABLE, "recovery %016x cannot begin, since the node at %s has been running with its disk, though it was named in --lost or not at all: %s",
			plan, m.share.Refuted, planAgain)
	case m.dissenter != "":
		return api.Errorf(api.Code_UNAVAILABLE, "recovery %016x cannot begin, since the node at %s has another plan, or none: %s", plan, m.dissenter, planAgain)
	case len(absent) > 0:
		return api.Errorf(api.Code_UNAVAILABLE, "recovery %016x waits for node %s to start with the same plan: if that has none or cannot start, %s",
			plan, listOf(absent), planAgain)
	case !m.complete.IsZero() && time.Since(m.complete) < m.share.Wait:
		return api.Errorf(api.Code_UNAVAILABLE, "recovery %016x begins in %v, when the lost nodes have stopped serving even if they are only cut off",
			plan, (m.share.Wait - time.Since(m.complete)).Round(time.Second))
	}
	return api.Errorf(api.Code_UNAVAILABLE, "the node is beginning its recovery")
}

// beginMuster keeps a store from running until awaitSurvivors has returned.
func (n *Node) beginMuster(identity *wire.Identity, own *share.Share) error {
	m := &muster{cluster: identity.Cluster, self: identity.Store, share: own, present: []wire.StoreID{identity.Store}}
	n.update(func(s *standing) { s.muster = m })
	return enrol.CheckVersion(member.WithVersion(nil, own.Version), n.cfg.Protocol.Newest)
}

// awaitSurvivors returns once the store has carried its share out and started, or the node is closed.
func (n *Node) awaitSurvivors(m *muster) error {
	addresses := n.cfg.list().Others(slices.Concat(n.contacts(), m.share.Addresses))
	complain := rate.Sometimes{Interval: complainEvery}
	for saved := m.share.Refuted; !m.conclude(enrol.Dial(n.cfg.dial).CallRoll(n.ctx, addresses, m.roll())); saved = m.share.Refuted {
		// That node's disk is still there when it stops, as it must for a new plan.
		if saved != m.share.Refuted {
			if err := n.withRoom(func() error { return m.share.Save(n.cfg.FS, n.dir.Store()) }); err != nil {
				return err
			}
		}
		complain.Do(func() { n.cfg.Logger.Warn(m.explain().Error()) })
		select {
		case <-n.ctx.Done():
			return nil
		case call := <-n.inits:
			call.reply <- initReply{err: preflight.HasCluster("this node", m.cluster)}
		case <-time.After(joinEvery):
		}
	}
	// Calls that were cut short say nothing of the nodes that they missed.
	err := n.ctx.Err()
	if err == nil {
		err = n.withRoom(func() error { return n.carryOut(m.share, min(m.clocks, n.clock.Wall())) })
	}
	if err == nil {
		err = n.withRoom(func() error { return n.startStore(n.dir.Identity()) })
	}
	n.update(func(s *standing) { s.muster = nil })
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (n *Node) carryOut(own *share.Share, clocks hlc.Timestamp) error {
	identity := n.standing.Load().identity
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
	own := inc.recovery.Order()
	later := call.GetSerial() > own.Serial || call.GetSerial() == own.Serial && call.GetPlan() != own.Plan && inc.recovery.Check() != nil
	ours := call.GetCluster() == inc.identity.Cluster || slices.Contains(own.Formerly, call.GetCluster())
	if later && ours && slices.Contains(call.Survivors, inc.identity.Store) {
		select {
		case inc.twin <- api.Errorf(api.Code_REFUSED, "the store in %s was surveyed for recovery %016x, which node %d waits to begin, "+
			"but has not been given that plan: %s", inc.cfg.Dir, call.Plan, wire.NodeOf(call.From), planAgain):
		default:
		}
	}
	return &wire.Roll{Plan: own.Plan, CarriedOut: true}
}

func errRival(store wire.StoreID) error {
	return api.Errorf(api.Code_REFUSED, "this node and node %d have each been recovered without the other, so each may have writes of its own: "+
		"keep one side stopped, copy what you need from it, and then start its nodes with empty store directories", wire.NodeOf(store))
}
