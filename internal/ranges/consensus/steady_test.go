package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/waybill/api/wire"
)

var histories = flag.Uint64("histories", 300, "how many random histories to run")

func steadyWorld(t *testing.T) (w *world, a, b, c *member) {
	w = newWorld(t, 3)
	w.elect(w.members[0])
	return w, w.members[0], w.members[1], w.members[2]
}

func appendsTo(m *member) func(*wire.RangeMessage) bool {
	return func(message *wire.RangeMessage) bool {
		return message.To == m.serial && raftpb.MessageType(message.Type) == raftpb.MsgApp
	}
}

func TestAnEntryTakesFourMessagesAndNoNode(t *testing.T) {
	w, a, b, c := steadyWorld(t)
	a.propose()
	require.Equal(t, 4, w.flow(nil))
	require.Equal(t, a.log.LastIndex(), a.machine.Progress.Index)
	require.True(t, a.Steady() && b.Steady() && c.Steady())
}

func TestAHandoffTakesTwoMessagesAndNoNode(t *testing.T) {
	w, a, b, c := steadyWorld(t)
	require.True(t, a.Transfer(b.serial))
	require.False(t, a.Status().Leads)
	a.poll(false)
	require.Equal(t, 2, w.flow(nil))
	b.propose()
	require.Equal(t, 4, w.flow(nil))
	require.True(t, a.Steady() && b.Steady() && c.Steady())
	w.requireSteadyUnder(b)
}

func TestALostAppendIsMadeGoodAndTheGroupSettlesAgain(t *testing.T) {
	w, a, b, _ := steadyWorld(t)
	a.propose()
	w.flow(appendsTo(b))
	a.Probe()
	a.poll(false)
	w.flow(nil)
	aside, lacks := a.Aside()
	require.Equal(t, []uint64{uint64(b.serial), 1}, []uint64{uint64(aside), lacks})
	a.Recall()
	a.poll(false)
	w.flow(nil)
	w.requireSteadyUnder(a)
}

func TestAnAppendThatBothFollowersMissedIsSentAgainUnasked(t *testing.T) {
	w, a, _, _ := steadyWorld(t)
	a.propose()
	w.flow(func(*wire.RangeMessage) bool { return true })
	a.Probe()
	a.poll(false)
	w.flow(nil)
	w.requireSteadyUnder(a)
}

func TestALeaderElectedWithoutAFollowerBecomesSteadyAndSendsItNothing(t *testing.T) {
	w, a, b, _ := steadyWorld(t)
	b.SetAside(a.serial)
	b.Campaign()
	b.poll(true)
	w.flow(func(m *wire.RangeMessage) bool { return m.To == a.serial || m.From == a.serial })
	b.poll(false)
	require.True(t, b.Status().Leads && b.Steady())
	b.propose()
	require.Equal(t, 2, w.flow(nil))
	require.Equal(t, b.log.LastIndex(), b.machine.Progress.Index)
	b.Recall()
	b.poll(false)
	w.flow(nil)
	w.requireSteadyUnder(b)
}

func TestADeposedLeadersAppendsUnsettleNobodyElse(t *testing.T) {
	w, a, b, c := steadyWorld(t)
	b.SetAside(a.serial)
	b.Campaign()
	b.poll(true)
	w.flow(func(m *wire.RangeMessage) bool { return m.To == a.serial })
	b.poll(false)
	c.poll(false)
	a.propose()
	for _, stale := range slices.Clone(w.mail) {
		w.deliver(w.take(0))
		require.True(t, w.members[stale.To-1].Steady())
	}
	w.flow(nil)
	require.False(t, a.Status().Leads)
}

func TestAnAnswerToAnEarlierTermIsNotTakenForAnEmptyLog(t *testing.T) {
	w, a, b, _ := steadyWorld(t)
	a.unsettle(true)
	a.Step(&wire.RangeMessage{Type: int32(raftpb.MsgAppResp), From: b.serial, To: a.serial, Term: a.Status().Term})
	require.Equal(t, tracker.StateProbe, a.node.Status().Progress[uint64(b.serial)].State)
	a.poll(true)
	w.flow(nil)
	w.requireSteadyUnder(a)
}

// R7
func TestASuccessorWithAShorterLogDoesNotCountTheVote(t *testing.T) {
	w, a, b, _ := steadyWorld(t)
	a.propose()
	w.flow(appendsTo(b))
	a.Transfer(b.serial)
	a.poll(false)
	w.flow(nil)
	require.False(t, b.Status().Leads)
}

// R7
func TestASuccessorLeadsOnlyOnceBothVotesAreDurable(t *testing.T) {
	for _, successorFirst := range []bool{false, true} {
		w, a, b, _ := steadyWorld(t)
		a.Transfer(b.serial)
		a.poll(false)
		w.deliverAll(nil)
		first, second := a, b
		if successorFirst {
			first, second = b, a
		}
		first.sync()
		w.deliverAll(nil)
		require.False(t, b.Status().Leads)
		second.sync()
		w.deliverAll(nil)
		require.True(t, b.Status().Leads)
	}
}

// R8
func TestANewNodeDoesNotCountItsLeadersUnsyncedEntries(t *testing.T) {
	w, a, b, c := steadyWorld(t)
	before := len(w.chosen)
	a.propose()
	a.unsettle(true)
	a.poll(true)
	for range 3 {
		w.deliverAll(appendsTo(c))
		b.sync()
	}
	a.poll(true)
	require.Len(t, w.chosen, before)
	w.flow(nil)
	w.requireSteadyUnder(a)
}

// Members go between steady and etcd's Raft at random, while messages are lost, repeated and reordered, and
// crashes lose what was not synced. The world checks safety; afterwards the group must become steady again.
func TestRandomHistoriesAreSafeAndEndSteady(t *testing.T) {
	var committed, terms int
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, []int{3, 3, 3, 3, 1, 2, 5}[random.IntN(7)])
			w.elect(w.members[0])
			trouble := random.Float64() / 4
			for range 600 {
				if m := w.members[random.IntN(len(w.members))]; random.Float64() < trouble {
					w.misbehave(random, m)
				} else {
					w.behave(random, m)
				}
			}
			w.requireSteadyUnder(w.heal())
			committed, terms = committed+len(w.chosen), terms+len(w.leaders)
		})
	}
	require.Greater(t, committed, 10*int(*histories))
	require.Greater(t, terms, 2*int(*histories))
}

func (w *world) behave(random *rand.Rand, m *member) {
	switch n := random.IntN(20); {
	case n < 4:
		m.sync()
	case n < 8 && m.Status().Leads:
		if m.takesProposals() {
			m.propose()
		}
	case n == 8 && m.Status().Leads:
		if to := w.members[random.IntN(len(w.members))]; to != m {
			m.Transfer(to.serial)
			m.poll(true)
		}
	case len(w.mail) > 0:
		w.deliver(w.take(0))
	}
}

func (w *world) take(i int) *wire.RangeMessage {
	message := w.mail[i]
	w.mail = slices.Delete(w.mail, i, i+1)
	return message
}

func (w *world) misbehave(random *rand.Rand, m *member) {
	switch n := random.IntN(20); {
	case n == 19:
		m.Supply(uint32(1+random.IntN(len(w.members))), random.Uint64N(m.LastIndex()+2))
	case n == 18:
		m.SendPortion()
	case n == 17:
		m.Withhold(uint32(1 + random.IntN(len(w.members))))
	case n >= 15:
		m.CampaignWithout(1 + (m.serial+uint32(n-15))%3)
	case n == 14:
		m.Locate(uint32(1+random.IntN(len(w.members))), random.Uint64N(m.LastIndex()+2))
	case n == 12:
		m.SetAside(uint32(1 + random.IntN(len(w.members))))
	case n == 13:
		m.Recall()
	case n == 0:
		m.crash()
	case n == 1:
		m.Campaign()
	case n == 2 && m.Status().Leads:
		m.StepDown()
	case n <= 4:
		m.Probe()
	case n <= 6:
		m.unsettle(true)
	case len(w.mail) == 0:
	case n <= 8:
		w.take(random.IntN(len(w.mail)))
	case n == 9:
		w.mail = append(w.mail, w.mail[random.IntN(len(w.mail))])
	default:
		w.deliver(w.take(random.IntN(len(w.mail))))
	}
	m.poll(random.IntN(2) == 0)
}

// heal has members campaign in turn until one leads them all, and returns it.
func (w *world) heal() *member {
	for round := range 4 * len(w.members) {
		m := w.members[round%len(w.members)]
		if m.Status().Leads {
			m.StepDown() // it may be waiting for a successor
		}
		m.Campaign()
		for range 3 {
			m.Recall()
			m.poll(true)
			w.flow(nil)
			m.Probe()
		}
		if m.Status().Leads {
			return m
		}
	}
	require.FailNow(w.t, "no member can be elected")
	return nil
}
