package startup

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/node/rewind"
)

const planAgain = "stop all nodes, survey each one that has its disk, and give each the same 'waybill recover apply'"

// Muster is the wait of a store that has a share of a recovery, until all survivors have shown the same plan (R21).
type Muster struct {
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

// NewMuster begins the wait of a store.
func NewMuster(identity *wire.Identity, own *share.Share) *Muster {
	return &Muster{cluster: identity.Cluster, self: identity.Store, share: own, present: []wire.StoreID{identity.Store}}
}

// Share returns what the store is to carry out.
func (m *Muster) Share() *share.Share { return m.share }

// Roll returns what the store shows to the others.
func (m *Muster) Roll() *wire.Roll {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.share.Refuted != "" {
		return &wire.Roll{Cluster: m.cluster, From: m.self}
	}
	order := m.share.Order
	return &wire.Roll{Cluster: m.cluster, From: m.self, Plan: order.Plan, Serial: order.Serial, Survivors: m.share.Survivors, Present: m.present}
}

// Hear takes the rolls of callers too, so that a survivor which has moved is counted.
func (m *Muster) Hear(roll *wire.Roll) {
	if roll.GetPlan() != m.share.Order.Plan {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.present, m.begun = member.Union(m.present, roll.Present), m.begun || roll.CarriedOut
}

// Await calls the roll until the share may be carried out, or pause reports false. It returns the lowest clock of the survivors.
// save stores the share.
func (m *Muster) Await(ctx context.Context, dial enrol.Dial, addresses []string, log *slog.Logger, save func() error, pause func() bool) (hlc.Timestamp, error) {
	complain := rate.Sometimes{Interval: complainEvery}
	for saved := m.share.Refuted; !m.conclude(dial.CallRoll(ctx, addresses, m.Roll())); saved = m.share.Refuted {
		// That node's disk is still there when it stops, as it must for a new plan.
		if saved != m.share.Refuted {
			if err := save(); err != nil {
				return 0, err
			}
		}
		complain.Do(func() { log.Warn(m.Explain().Error()) })
		if !pause() {
			break
		}
	}
	return m.clocks, ctx.Err() // Calls that were cut short say nothing of the nodes that they missed.
}

// conclude takes in a round of answers, and reports whether the share may be carried out.
func (m *Muster) conclude(sightings []enrol.Sighting) bool {
	var running, dissenter string
	clocks := hlc.Max
	for _, s := range sightings {
		m.Hear(s.GetRoll())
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

// Explain says what the store waits for.
func (m *Muster) Explain() error {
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
			plan, wire.ListOf(absent), planAgain)
	case !m.complete.IsZero() && time.Since(m.complete) < m.share.Wait:
		return api.Errorf(api.Code_UNAVAILABLE, "recovery %016x begins in %v, when the lost nodes have stopped serving even if they are only cut off",
			plan, (m.share.Wait - time.Since(m.complete)).Round(time.Second))
	}
	return api.Errorf(api.Code_UNAVAILABLE, "the node is beginning its recovery")
}

// MissedPlan fails if a roll shows that a running store was surveyed for a later recovery than its gate's.
func MissedPlan(call *wire.Roll, identity *wire.Identity, gate *rewind.Gate, dir string) error {
	own := gate.Order()
	later := call.GetSerial() > own.Serial || call.GetSerial() == own.Serial && call.GetPlan() != own.Plan && gate.Check() != nil
	ours := call.GetCluster() == identity.Cluster || slices.Contains(own.Formerly, call.GetCluster())
	if later && ours && slices.Contains(call.Survivors, identity.Store) {
		return api.Errorf(api.Code_REFUSED, "the store in %s was surveyed for recovery %016x, which node %d waits to begin, "+
			"but has not been given that plan: %s", dir, call.Plan, wire.NodeOf(call.From), planAgain)
	}
	return nil
}
