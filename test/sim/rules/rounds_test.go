package rules

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// X2, X3: why a commit across ranges takes two rounds. This visits every order of the steps of one attempt, with an anchor
// and two parts, whose coordinator and holders may fail. It has no timestamps, and none of the nodes' code.
// journal/decisions/one-round.md discusses the designs.
func TestRoundsOfACommit(t *testing.T) {
	for name, c := range map[string]struct {
		design
		flaw string
	}{
		"the anchor last, as built":    {design{}, ""},
		"early votes for writes":       {design{votesEarly: true}, missedByARead},
		"writes carried by the anchor": {design{votesEarly: true, carries: true}, missedByARead},
		"staged":                       {design{stages: true, asksParts: true, barsParts: true}, ""},
		"staged, barred by the anchor": {design{stages: true}, abortedAfterAll},
		"staged, with no bar at parts": {design{stages: true, asksParts: true}, abortedAfterAll},
		"staged, and resolved at once": {design{stages: true, asksParts: true, barsParts: true, resolvesAtOnce: true}, abortedAfterAll},
	} {
		flaw, steps, states := c.explore()
		t.Logf("%s: %d states %s %q", name, states, flaw, steps)
		require.Equal(t, c.flaw, flaw, name)
	}
}

const (
	missedByARead   = "a read can miss a commit"
	abortedAfterAll = "an attempt is both committed and aborted"
	neverEnds       = "a part stays for good"
)

// design says how a protocol differs from the one that is built.
type design struct {
	// votesEarly has parts vote before they are durable. With carries, the decision has their writes, and so can restore a lost one.
	votesEarly, carries bool
	// stages has the anchor replicate while the parts do. The attempt has committed once all are durable.
	stages bool
	// To settle a staged attempt, the anchor asksParts whether they are durable, and barsParts that are not.
	asksParts, barsParts bool
	// resolvesAtOnce has parts written before the anchor has stored that a staged attempt committed.
	resolvesAtOnce bool
}

// attemptState is all that is known of an attempt anywhere.
type attemptState struct {
	parts [2]partState
	// These are durable at the anchor.
	staged, committed, aborted bool
	// answered says that the caller was told of a commit, and orphaned that the coordinator is dead.
	answered, orphaned bool
}

type partState struct {
	// arrived says that its prepare has come, and held that its holder keeps others from its keys.
	arrived, held, durable, barred bool
	// voted is the coordinator's knowledge, and found the anchor's.
	voted, found bool
	// written is known to nobody, since a resolved part leaves no record.
	written bool
}

func (s attemptState) all(holds func(partState) bool) bool {
	return holds(s.parts[0]) && holds(s.parts[1])
}

func (s attemptState) flaw() string {
	switch {
	case s.aborted && (s.answered || !s.all(func(p partState) bool { return !p.written })):
		return abortedAfterAll
	case (s.answered || s.committed) && !s.all(func(p partState) bool { return p.held || p.written }):
		return missedByARead
	}
	return ""
}

type attemptStep struct {
	name string
	to   attemptState
}

// steps returns those that would change a state.
func (d design) steps(s attemptState) (steps []attemptStep) {
	next := s
	may := func(name string, enabled bool, do func()) {
		if enabled {
			do()
			if next != s {
				steps = append(steps, attemptStep{name, next})
			}
			next = s
		}
	}
	open := !s.committed && !s.aborted
	agreed := !s.orphaned && s.all(func(p partState) bool { return p.voted }) && s.staged == d.stages
	may("coordinator dies", true, func() { next.orphaned = true })
	may("stage", d.stages && open, func() { next.staged = true })
	may("decide", open && (agreed || s.all(func(p partState) bool { return p.found })), func() { next.committed = true })
	may("answer", agreed && (s.committed || s.staged), func() { next.answered = true })
	// Nobody can tell a dead coordinator from a slow one, so an attempt may be settled at any time.
	asking := open && s.staged && d.asksParts
	may("bar at the anchor", open && !asking, func() { next.aborted = true })
	for i, p := range s.parts {
		n := &next.parts[i]
		may("prepare", !p.arrived, func() { n.arrived, n.held = true, !p.barred })
		may("replicate", p.held, func() { n.durable = true })
		may("holder fails", !p.durable, func() { n.held = false })
		may("vote", p.durable || p.held && d.votesEarly, func() { n.voted = true })
		may("find part", asking && p.durable, func() { n.found = true })
		may("find no part", asking && !p.held, func() { n.barred, next.aborted = d.barsParts, true })
		may("write", (p.held || d.carries) && (s.committed || agreed && d.resolvesAtOnce), func() { n.held, n.durable, n.written = false, false, true })
		may("drop", s.aborted, func() { n.held, n.durable = false, false })
	}
	return steps
}

// explore returns a flaw, if the design has one, and the shortest way to it.
func (d design) explore() (flaw string, way []string, states int) {
	ways := map[attemptState][]string{{}: nil}
	for queue := []attemptState{{}}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		steps := d.steps(s)
		flaw = s.flaw()
		if len(steps) == 0 && !s.all(func(p partState) bool { return !p.held }) {
			flaw = neverEnds
		}
		if flaw != "" {
			return flaw, ways[s], len(ways)
		}
		for _, step := range steps {
			if _, seen := ways[step.to]; !seen {
				ways[step.to], queue = append(slices.Clip(ways[s]), step.name), append(queue, step.to)
			}
		}
	}
	return "", nil, len(ways)
}
