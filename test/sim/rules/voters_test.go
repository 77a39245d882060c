package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// This file visits every short history of one change of voters under a seal (R14). A and C have a seal against B, and D takes
// the place of B or C. The seal is at its best: it is lifted only for the next, and no party forgets its duty.
// As in the nodes, a configuration holds for a replica once that knows it to be committed.

const (
	nodeA wire.StoreID = iota
	nodeB
	nodeC
	nodeD
	changingNodes
)

// An entry is one letter for its kind, and one digit for its term.
const (
	enterJoint, leaveJoint, plainEntry, firstOfTerm = "j", "l", "w", "e"

	lastTerm = '3'
)

// A laxity lets a seal count for longer than R14 does.
type laxity string

const (
	untilCommitted laxity = "a seal counts until the first step is known to have committed"
	throughJoint   laxity = "a seal counts for its half of the joint configuration"
	renewedAtOnce  laxity = "the next seal needs no entry after the second step"
)

type storedLog struct {
	term      byte
	log       string
	committed int
}

type changer struct {
	storedLog
	leads, doubtful bool
	// acknowledged is, for a leader, how much of its log each node has.
	acknowledged [changingNodes]uint8
}

// change is the whole state.
type change struct {
	nodes [changingNodes]changer
	// copied is an earlier disk of A, if its term is not zero.
	copied   storedLog
	wentBack bool
	// renewed says that a seal of A and D has replaced that of A and C.
	renewed   bool
	committed string
	lost      bool
	// term is the latest that has had a leader, or zero in the first. Disks are copied only then.
	term byte
}

type changeRules struct {
	outgoing wire.StoreID
	laxity
	// descriptors are those before, between and after the two steps.
	descriptors [3]*wire.Descriptor
}

func newChangeRules(outgoing wire.StoreID, lax laxity) *changeRules {
	r := &changeRules{outgoing: outgoing, laxity: lax}
	for i, roles := range [][2]wire.Replica_Role{
		{wire.Replica_VOTER, wire.Replica_LEARNER}, {wire.Replica_OUTGOING, wire.Replica_INCOMING}, {wire.Replica_LEARNER, wire.Replica_VOTER},
	} {
		d := &wire.Descriptor{Replicas: []*wire.Replica{{Store: nodeA}, {Store: nodeB}, {Store: nodeC}, {Store: nodeD, Role: roles[1]}}}
		d.Replicas[outgoing].Role, r.descriptors[i] = roles[0], d
	}
	return r
}

func stepsIn(log string) int { return strings.Count(log, enterJoint) + strings.Count(log, leaveJoint) }

func (n changer) applied() int { return stepsIn(n.log[:n.committed]) }

func (n changer) behind(other changer) bool {
	own, others := n.log[len(n.log)-1], other.log[len(other.log)-1]
	return own < others || own == others && len(n.log) < len(other.log)
}

func (c *change) inTouch(x, y wire.StoreID) bool {
	unbound := nodeD
	if c.renewed {
		unbound = nodeC
	}
	return x != y && (x != nodeB && y != nodeB || x == unbound || y == unbound)
}

// endorses reports whether a node says that A can have forgotten nothing which it lacks.
func (r *changeRules) endorses(c *change, id wire.StoreID) bool {
	switch n := c.nodes[id]; {
	case id != nodeC:
		return id == nodeD && c.renewed
	case r.laxity == untilCommitted:
		return n.applied() == 0
	default:
		return stepsIn(n.log) == 0 || r.laxity == throughJoint && n.applied() == 1
	}
}

// elect has the nodes of a set vote, and reports whether that makes a leader.
func (r *changeRules) elect(c *change, id wire.StoreID, set int) bool {
	votes := func(voter wire.StoreID) bool { return set&(1<<voter) != 0 }
	candidate, term, endorsed := c.nodes[id], byte(0), false
	d := r.descriptors[candidate.applied()]
	for voter := range changingNodes {
		if !votes(voter) {
			continue
		}
		if d.Replicas[voter].Role == wire.Replica_LEARNER || voter != id && (!c.inTouch(id, voter) || candidate.behind(c.nodes[voter])) {
			return false
		}
		term, endorsed = max(term, c.nodes[voter].term+1), endorsed || r.endorses(c, voter)
	}
	if term > lastTerm || !lease.Decisive(d, nil, func(voter wire.StoreID) lease.Weight {
		return lease.WeightOf(&support{}, votes(voter), c.nodes[voter].doubtful && !endorsed)
	}) {
		return false
	}
	for voter := range changingNodes {
		if n := &c.nodes[voter]; votes(voter) {
			*n = changer{storedLog: storedLog{term, n.log, n.committed}, leads: voter == id, doubtful: n.doubtful && voter != id}
		}
	}
	c.term = max(c.term, term)
	c.nodes[id].log += firstOfTerm + string(term)
	return true
}

// propose adds the next step of the change, or the one entry after it, once all before have committed.
func (c *change) propose(id wire.StoreID) bool {
	n := &c.nodes[id]
	if !n.leads || n.committed < len(n.log) || strings.Contains(n.log, plainEntry) {
		return false
	}
	n.log += [...]string{enterJoint, leaveJoint, plainEntry}[n.applied()] + string(n.term)
	return true
}

func (r *changeRules) replicate(c *change, id, to wire.StoreID) bool {
	leader, follower := &c.nodes[id], &c.nodes[to]
	if !leader.leads || !c.inTouch(id, to) || follower.term > leader.term || follower.doubtful && leader.term < c.term {
		return false
	}
	*follower = changer{storedLog: storedLog{leader.term, leader.log, max(leader.committed, min(follower.committed, len(leader.log)))}}
	leader.acknowledged[to] = uint8(len(leader.log))
	has := func(voter wire.StoreID) bool {
		return voter == id || int(leader.acknowledged[voter]) == len(leader.log)
	}
	if leader.committed < len(leader.log) && !lease.Majority(r.descriptors[leader.applied()], has) {
		return true
	}
	leader.committed, leader.acknowledged = len(leader.log), [changingNodes]uint8{}
	leader.leads = id != r.outgoing || leader.applied() < 2
	if strings.HasPrefix(leader.log, c.committed) {
		c.committed = leader.log
	}
	c.lost = !strings.HasPrefix(c.committed, leader.log)
	return true
}

// renew makes a seal for the voters that the change has left.
func (r *changeRules) renew(c *change) bool {
	a, d := c.nodes[nodeA], c.nodes[nodeD]
	c.renewed = r.outgoing != nodeB && (a.leads || d.leads) && !a.doubtful && a.term == d.term && a.log == d.log &&
		a.applied() == 2 && d.applied() == 2 && (strings.Contains(a.log, plainEntry) || r.laxity == renewedAtOnce)
	return c.renewed
}

// moves calls try with each thing that may happen next.
func (r *changeRules) moves(try func(move func(*change) bool, what string, by, with int)) {
	try(func(c *change) bool {
		if c.copied.term == 0 {
			c.copied = c.nodes[nodeA].storedLog
			return !c.wentBack && c.term == 0
		}
		c.nodes[nodeA], c.copied, c.wentBack = changer{storedLog: c.copied, doubtful: true}, storedLog{}, true
		return true
	}, "has its disk copied, or put back", 0, 0)
	try(r.renew, "makes a seal with", 0, 1<<nodeD)
	for id := range changingNodes {
		try(func(c *change) bool { return c.propose(id) }, "proposes", int(id), 0)
		for to := range changingNodes {
			try(func(c *change) bool { return r.replicate(c, id, to) }, "sends its log to", int(id), 1<<to)
		}
		for set := range 1 << changingNodes {
			if set&(1<<id) != 0 && set != 1<<id {
				try(func(c *change) bool { return r.elect(c, id, set) }, "is elected by", int(id), set)
			}
		}
	}
}

// search returns a shortest history that loses a committed entry, if there is one.
func (r *changeRules) search() (history []string, states int) {
	type visit struct {
		change
		from, by, with int
		what           string
	}
	first := change{committed: firstOfTerm + "1"}
	for id := range changingNodes {
		first.nodes[id] = changer{storedLog: storedLog{'1', first.committed, len(first.committed)}, leads: id == nodeA}
	}
	visits, seen, next := []visit{{change: first}}, map[change]bool{first: true}, new(change)
	at := 0
	for ; at < len(visits) && !visits[at].lost; at++ {
		r.moves(func(move func(*change) bool, what string, by, with int) {
			*next = visits[at].change
			if move(next) && !seen[*next] {
				seen[*next], visits = true, append(visits, visit{*next, at, by, with, what})
			}
		})
	}
	for ; at < len(visits) && at > 0; at = visits[at].from {
		v := visits[at]
		with := slices.DeleteFunc([]rune("ABCD"), func(name rune) bool { return v.with&(1<<(name-'A')) == 0 })
		history = slices.Insert(history, 0, fmt.Sprintf("%c %s %s", 'A'+v.by, v.what, string(with)))
	}
	return history, len(visits)
}

func TestChangeOfVotersUnderASealLosesNothing(t *testing.T) {
	for _, outgoing := range []wire.StoreID{nodeB, nodeC} {
		history, states := newChangeRules(outgoing, "").search()
		require.Empty(t, history)
		t.Log(states, "states")
	}
}

// So a crash during a change of voters makes the range wait.
func TestSealCannotCountDuringAChangeOfVoters(t *testing.T) {
	for lax, outgoing := range map[laxity]wire.StoreID{untilCommitted: nodeB, throughJoint: nodeB, renewedAtOnce: nodeC} {
		history, _ := newChangeRules(outgoing, lax).search()
		require.NotEmpty(t, history, lax)
		t.Logf("if %s:\n%s", lax, strings.Join(history, "\n"))
	}
}
