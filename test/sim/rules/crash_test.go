package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// trio is a range's three replicas, any keepers, and all that was acknowledged.
type trio struct {
	*run
	desc  *wire.Descriptor
	nodes []*voter
	flaw  flaw
	// cut and slow are by sender and receiver.
	cut  [6][6]bool
	slow [6][6]time.Duration
	// rough makes the network lose, repeat and delay messages.
	rough bool

	incarnations, writes int
	led                  map[int]bool
	acknowledged         []write
	// missed has, for each replica, the latest commit that the other two made.
	missed [3]commit
}

type commit struct {
	log []write
	// by has the incarnations that acknowledged it.
	by [3]int
}

func newTrio(r *run, nodes int, f flaw) *trio {
	t := &trio{run: r, desc: &wire.Descriptor{}, flaw: f, led: map[int]bool{}, acknowledged: []write{{}}}
	for id := range wire.StoreID(nodes) {
		v := &voter{trio: t, id: id, disk: disk{log: t.acknowledged}}
		t.nodes = append(t.nodes, v)
		v.boot()
		if id < 3 {
			t.desc.Replicas = append(t.desc.Replicas, &wire.Replica{Store: id})
			r.every(beat, v.tick)
			r.every(beat, v.checkClearances)
		}
	}
	return t
}

func (t *trio) elected(term int) {
	t.check(!t.led[term], "term %d has a second leader", term)
	t.led[term] = true
}

func (t *trio) commit(c commit, third *voter) {
	log := c.log
	if len(log) > len(t.missed[third.id].log) {
		t.missed[third.id] = c
	}
	last := min(len(log), len(t.acknowledged)) - 1
	t.check(log[last] == t.acknowledged[last], "an acknowledged write was lost")
	if len(log) > len(t.acknowledged) {
		t.acknowledged = log
	}
}

// checkClearances holds the rule to its claim, which fails long before a write is lost. A node whose disk was put back
// may have broken its promise, but then no other has forgotten anything.
func (v *voter) checkClearances() {
	missed := v.missed[v.id]
	last := len(missed.log) - 1
	for _, peer := range v.others() {
		if v.down || last < 0 || v.endorses(peer) <= missed.by[peer.id] || v.third(peer).wentBack && v.stopped(v.third(peer)) {
			continue
		}
		v.reached["endorsement checked"]++
		v.check(len(v.log) > last && v.log[last] == missed.log[last], "node %d lacks a write that node %d may have forgotten", v.id, peer.id)
	}
}

// serves lets some seconds pass, and reports whether writes were acknowledged in the last.
func (t *trio) serves() bool {
	t.until(t.now + 3*time.Second)
	before := len(t.acknowledged)
	t.until(t.now + time.Second)
	return len(t.acknowledged) > before
}

func (t *trio) part(v *voter, from ...*voter) {
	for _, other := range from {
		t.cut[v.id][other.id], t.cut[other.id][v.id] = true, true
	}
}

func (t *trio) heal() { t.cut = [6][6]bool{} }

func (v *voter) crash() { v.down = true }

func (v *voter) bootFrom(old disk) {
	v.note("old disk", v.id)
	v.disk, v.resumes, v.wentBack = old, false, true
	v.boot()
}

// P1 and P9: one replica's disk, and those of all keepers, are put back again and again.
func TestSecondCrash(t *testing.T) {
	simulate(t, secondCrash, "elected under a seal", "lifted by the keepers", "lifted by the other party", "given leave", "old disk", "endorsement checked")
}

func secondCrash(r *run) { crashAtRandom(r, "") }

// crashAtRandom mostly takes one replica away at a time, so that the other two keep making seals and going on.
func crashAtRandom(r *run, f flaw) {
	t := newTrio(r, 3+3*min(r.IntN(3), 1), f)
	t.rough = r.oneIn(2)
	unlucky, absent, copies := t.nodes[0], t.nodes[0], map[*voter][]disk{}
	for range 30 {
		for _, v := range t.nodes {
			copies[v] = append(copies[v], v.disk)
		}
		if !t.linger() && !r.oneIn(4) {
			t.mend()
		}
		if r.oneIn(2) {
			absent = absent.others()[r.IntN(2)]
		}
		t.takeAway(absent)
		for _, v := range t.nodes {
			switch own := copies[v]; {
			case v == absent:
			case v == unlucky && r.oneIn(3), v.id >= 3 && r.oneIn(6):
				v.bootFrom(own[max(len(own)-1-r.IntN(3), 0)])
			case v.down || r.oneIn(16):
				v.boot()
			case v.id < 3 && r.oneIn(12):
				v.stop()
				v.boot()
			}
		}
	}
	t.rough = false
	t.mend()
	r.check(t.serves(), "nothing was written after the faults")
}

// mend ends all faults, and waits until all replicas are out of doubt.
func (t *trio) mend() {
	t.heal()
	for _, v := range t.nodes {
		if v.down {
			v.boot()
		}
	}
	for end := t.now + 10*time.Second; t.err == nil && t.now < end && slices.ContainsFunc(t.nodes[:3], func(v *voter) bool { return !v.sure }); {
		t.step()
	}
}

// linger mostly waits until a few writes have been acknowledged, and reports whether they have.
func (t *trio) linger() bool {
	goal, end := len(t.acknowledged)+t.IntN(40), t.now+3*time.Second>>(t.IntN(4)/3*t.IntN(10))
	for t.err == nil && t.now < end && len(t.acknowledged) < goal {
		t.step()
	}
	return len(t.acknowledged) >= goal
}

func (t *trio) step() { t.until(t.events[len(t.events)-1].at) }

// takeAway heals all cuts, and then mostly stops a node or parts it from others.
func (t *trio) takeAway(v *voter) {
	t.heal()
	kind := t.IntN(7)
	t.note("taken away", v.id, kind)
	switch {
	case kind < 3:
		t.part(v, t.nodes...)
	case kind == 3:
		v.crash()
	case kind == 4 && !v.down:
		v.stop()
	case kind == 5:
		t.part(v, v.others()[t.IntN(2)])
	}
	if kind > 4 && v.down {
		v.boot()
	}
	for range t.IntN(2) * t.IntN(4) {
		t.cut[t.IntN(3)][t.IntN(6)] = true
	}
}

// scene is a history of three replicas that begin well.
type scene func(t *trio, a, b, c *voter)

func (s scene) play(seed uint64, nodes int, f flaw) error {
	t := newTrio(newRun(seed), nodes, f)
	t.check(t.serves(), "the range never served")
	s(t, t.nodes[0], t.nodes[1], t.nodes[2])
	t.serves()
	return t.err
}

func TestRangeServesAfterACrashBesideAnAbsentNode(t *testing.T) {
	crashInTurn := func(t *trio, a, c *voter) {
		t.serves()
		for _, v := range []*voter{a, a, c, a} {
			old := v.disk
			v.crash()
			t.serves()
			v.boot()
			t.until(t.now + t.upTo(2*electionTime))
			if v == a {
				v.bootFrom(old)
			}
			t.check(t.serves(), "the range waits after the crash of node %d", v.id)
		}
	}
	for name, test := range map[string]struct {
		nodes int
		scene
	}{
		"stopped": {3, func(t *trio, a, b, c *voter) { b.stop(); crashInTurn(t, a, c) }},
		"dead":    {6, func(t *trio, a, b, c *voter) { b.crash(); crashInTurn(t, a, c) }},
		"dead, as is a keeper": {6, func(t *trio, a, b, c *voter) {
			b.crash()
			t.serves()
			t.nodes[3].crash()
			crashInTurn(t, a, c)
		}},
		"back to stand in": {6, func(t *trio, _, b, c *voter) {
			shutOut(t, b)
			shutOut(t, c)
			t.check(t.serves(), "the seal was not lifted")
		}},
	} {
		for seed := range uint64(30) {
			require.NoError(t, test.play(seed, test.nodes, ""), "%s, seed %d", name, seed)
		}
	}
}

// shutOut leaves just one node cut off, for a while.
func shutOut(t *trio, v *voter) {
	t.heal()
	t.part(v, t.nodes...)
	t.serves()
}

// forget ends a history in which a and b may have gone on without c. It leaves c with only an old disk of a.
func forget(t *trio, a, b *voter, old disk) {
	b.crash()
	a.bootFrom(old)
	t.heal()
}

func goOnUnseen(t *trio, a, b, c *voter) {
	shutOut(t, b)
	old := a.disk
	shutOut(t, c)
	forget(t, a, b, old)
}

// histories has, for each clause of the rule, a history that loses a write without it.
var histories = map[flaw]scene{
	asksNobody: goOnUnseen,
	asksOnce:   goOnUnseen,
	oneKeeperLifts: func(t *trio, a, b, c *voter) {
		shutOut(t, b)
		old := a.disk
		t.heal()
		t.part(c, t.nodes...)
		t.part(a, t.nodes[4:]...)
		t.serves()
		forget(t, a, b, old)
	},
	keepersUseDisks: func(t *trio, a, b, c *voter) {
		shutOut(t, b)
		for _, keeper := range t.nodes[4:] {
			defer keeper.bootFrom(keeper.disk)
		}
		goOnUnseen(t, a, b, c)
	},
	sealIsNotCarried: func(t *trio, a, b, c *voter) {
		shutOut(t, b)
		for a.boot(); !a.sure && t.err == nil && t.now < time.Minute; {
			t.step()
		}
		old := a.disk
		shutOut(t, c)
		forget(t, a, b, old)
	},
	stopForgetsDuties: func(t *trio, a, b, c *voter) {
		shutOut(t, b)
		t.part(c, t.nodes...)
		a.stop()
		a.boot()
		old := a.disk
		shutOut(t, c)
		forget(t, a, b, old)
	},
	noPromise: func(t *trio, a, b, c *voter) {
		b.stop()
		t.serves()
		t.part(b, c)
		b.boot()
		t.serves()
		old := a.disk
		shutOut(t, c)
		forget(t, a, b, old)
	},
	oneRoundOfLeave: func(t *trio, a, b, c *voter) {
		b.stop()
		t.serves()
		// The question to a is long on its way. Meanwhile c, which has answered, restarts and has the farewell from a again.
		t.slow[b.id][a.id] = 3 * time.Second
		b.boot()
		t.until(t.now + 2*beat)
		t.part(b, c)
		c.boot()
		t.serves()
		t.slow[b.id][a.id] = 0
		t.serves()
		old := a.disk
		shutOut(t, c)
		forget(t, a, b, old)
	},
	passedOnAfterLeave: func(t *trio, a, b, c *voter) {
		t.part(c, t.nodes[3:]...)
		t.part(a, t.nodes[3:]...)
		b.stop()
		t.serves()
		b.boot()
		t.serves()
		t.part(b, c)
		c.boot()
		t.serves()
		for a.tenure != nil && t.err == nil && t.now < time.Minute {
			a.tenure, a.due = nil, t.now+time.Second
			t.serves()
		}
		t.serves()
		old := a.disk
		shutOut(t, c)
		forget(t, a, b, old)
	},
	farewellIsEnough: func(t *trio, a, b, c *voter) {
		old := a.disk
		shutOut(t, c)
		a.crash()
		t.heal()
		b.heard[c.id] = t.now
		b.stop()
		a.bootFrom(old)
	},
}

func TestEachClauseOfTheSealIsNeeded(t *testing.T) {
	for flaw, history := range histories {
		losses := 0
		for seed := range uint64(30) {
			require.NoError(t, history.play(seed, 6, ""), "with the whole rule, the history for %q, seed %d", flaw, seed)
			if history.play(seed, 6, flaw) != nil {
				losses++
			}
		}
		t.Logf("%2d of 30 runs fail if %s", losses, flaw)
		require.Positive(t, losses, flaw)
	}
}
