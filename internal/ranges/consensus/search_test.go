package consensus

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/bubble"
)

var searchDepth = flag.Int("search-depth", 2, "how many acts a history with lost messages has; one with all kinds of mishap has one fewer")

// R7, R8. A history is some acts of a steady group of three, each with a mishap at any one of its messages. The world checks
// safety throughout. journal/decisions/search.md says what that covers.
func TestNoShortHistoryOfElectionsOverwritesAnEntry(t *testing.T) {
	depth := *searchDepth
	if bubble.Raced {
		depth--
	}
	_, acts, _ := replay(t, nil)
	for _, first := range acts {
		name := fmt.Sprint(first.by+1, " ", first.name)
		t.Run("losses/"+name, func(t *testing.T) { search(t, first, depth, lost) })
		t.Run("all mishaps/"+name, func(t *testing.T) { search(t, first, depth-1, lost, late, repeated, fatal, interrupted) })
	}
}

type mishap string

const (
	lost mishap = "is lost"
	// A late message, and the copy of a repeated one, come right after the next act.
	late        mishap = "is late"
	repeated    mishap = "is repeated"
	fatal       mishap = "crashes its receiver"
	interrupted mishap = "meets the next act"
)

type act struct {
	name string
	by   int
	do   func(*member)
}

type turn struct {
	act
	mishap mishap
	// message counts from one.
	message int
}

func (t turn) String() string {
	return fmt.Sprintf("%d %s, and message %d %s;", t.by+1, t.name, t.message, t.mishap)
}

// search goes breadth first, and on from only one of the histories that lead to each state.
func search(t *testing.T, first act, depth int, mishaps ...mishap) {
	t.Parallel()
	type reached struct {
		history []turn
		acts    []act
	}
	frontier, seen, runs := []reached{{nil, []act{first}}}, map[string]bool{}, 0
	for range depth {
		var next []reached
		for _, from := range frontier {
			for _, a := range from.acts {
				for _, m := range mishaps {
					for message, more := 1, true; more; message++ {
						history := append(slices.Clip(from.history), turn{a, m, message})
						state, acts, struck := replay(t, history)
						more = struck
						runs++
						if !seen[state] {
							seen[state], next = true, append(next, reached{history, acts})
						}
					}
				}
			}
		}
		frontier = next
	}
	t.Logf("%d histories reached %d states", runs, len(seen))
}

// replay also reports whether the last act had the message that its mishap is for.
func replay(t *testing.T, history []turn) (state string, acts []act, struck bool) {
	w := openWorld(t, 3)
	defer w.close()
	defer func() {
		if t.Failed() {
			t.Log("the history:", history)
		}
	}()
	w.elect(w.members[0])
	var delayed []*wire.RangeMessage
	for _, turn := range history {
		m := w.members[turn.by]
		turn.do(m)
		m.poll(false)
		w.mail = append(w.mail, delayed...)
		delayed, struck = w.flowWith(turn)
	}
	state, acts = w.describe(delayed), w.acts()
	// A leader that lacks a committed entry does harm only with its next one.
	w.mail = append(w.mail, delayed...)
	w.flow(nil)
	for _, m := range w.members {
		if m.takesProposals() {
			m.propose()
			w.flow(nil)
		}
	}
	return state, acts, struck
}

// flowWith is flow with a turn's mishap.
func (w *world) flowWith(t turn) (delayed []*wire.RangeMessage, struck bool) {
	for n := 1; ; n++ {
		for len(w.mail) == 0 {
			if !slices.ContainsFunc(w.members, func(m *member) bool { return len(m.held) > 0 }) {
				return delayed, n > t.message
			}
			for _, m := range w.members {
				m.sync()
			}
		}
		switch {
		case n != t.message:
			w.deliver(w.take(0))
		case t.mishap == lost:
			w.take(0)
		case t.mishap == late:
			delayed = append(delayed, w.take(0))
		case t.mishap == repeated:
			delayed = append(delayed, w.mail[0])
		case t.mishap == fatal && w.mail[0].To != 0:
			receiver := w.members[w.mail[0].To-1]
			w.deliver(w.take(0))
			receiver.crash()
		case t.mishap == interrupted:
			return nil, true
		}
	}
}

// acts returns what a replica might have its group do now.
func (w *world) acts() (acts []act) {
	for i, m := range w.members {
		add := func(possible bool, name string, do func(*member)) {
			if possible {
				acts = append(acts, act{name, i, do})
			}
		}
		leads := m.Status().Leads
		aside, _ := m.Aside()
		add(m.takesProposals(), "proposes", (*member).propose)
		add(aside != 0, "recalls", (*member).Recall)
		add(!leads, "campaigns", (*member).Campaign)
		for _, other := range []uint32{1 + m.serial%3, 1 + (m.serial+1)%3} {
			add(leads, fmt.Sprint("hands off to ", other), func(m *member) { m.Transfer(other) })
			add(leads && aside == 0, fmt.Sprint("sets aside ", other), func(m *member) { m.SetAside(other) })
			add(!leads && m.Steady(), fmt.Sprint("campaigns without ", other), func(m *member) { m.CampaignWithout(other) })
		}
	}
	return acts
}

// describe returns all that decides what the world does next, as far as etcd's Raft shows it.
func (w *world) describe(delayed []*wire.RangeMessage) string {
	var b strings.Builder
	fmt.Fprintln(&b, w.mail, delayed, w.leaders, slices.Sorted(maps.Keys(w.chosen)))
	for _, m := range w.members {
		fmt.Fprintln(&b, m.restarts, m.durable, len(m.held), m.stored, m.applied, m.absent, m.LastIndex())
		if s := &m.steady; m.Steady() {
			fmt.Fprintln(&b, s.state, s.role, s.leader, s.last, s.followers, s.termStart, s.aside, s.asideHas, s.announced, s.votedForSelf, s.votedFor, s.pairing, s.resent)
		} else {
			status := m.node.Status()
			fmt.Fprintln(&b, m.state, status.RaftState, status.Lead, status.LeadTransferee, m.owed)
			for _, id := range slices.Sorted(maps.Keys(status.Progress)) {
				fmt.Fprintln(&b, new(status.Progress[id]))
			}
		}
	}
	return b.String()
}
