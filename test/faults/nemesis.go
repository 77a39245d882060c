package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/test/load"
)

// fault is one kind of harm. Its function does the harm, lets it last, and heals it.
type fault struct {
	name string
	do   func(*strike) error
	traits
}

type traits int

const (
	// beside faults leave every node running, and go on beside the others.
	beside traits = 1 << iota
	// alone faults keep those away, to measure or to use the blob proxy.
	alone
	// testNode faults need the test node's clock, disk or named connections.
	testNode
	// ownRounds is for a fault that no record can span. The suite causes it between the other rounds.
	ownRounds
	// harsh faults are dealt only with --harsh, or if they are named.
	harsh
)

func allFaults() []fault {
	return []fault{
		{"kill", (*strike).kill, 0},
		{"kill-twice", (*strike).killTwice, 0},
		{"kill-two", (*strike).killTwo, 0},
		{"kill-all", (*strike).killAll, 0},
		{"restart", (*strike).restart, 0},
		{"drain", (*strike).drain, 0},
		{"pause", (*strike).pause, 0},
		{"stutter", (*strike).stutter, 0},
		{"blink", (*strike).blink, 0},
		{"failover-kill", (*strike).failoverKill, alone},
		{"failover-pause", (*strike).failoverPause, alone},
		{"failover-cut", (*strike).failoverCut, alone | testNode},
		{"failover-deaf", (*strike).failoverDeaf, alone | testNode},
		{"isolate", (*strike).isolate, testNode},
		{"minority", (*strike).minority, testNode},
		{"one-way", (*strike).oneWay, testNode},
		{"partial", (*strike).partial, testNode},
		{"cut-and-kill", (*strike).cutAndKill, testNode},
		{"clock-jump", (*strike).clockJump, testNode},
		{"clock-jump-kill", (*strike).clockJumpKill, testNode},
		{"clock-handoff", (*strike).clockHandoff, testNode},
		{"clock-failover", (*strike).clockFailover, testNode},
		{"clock-cut", (*strike).clockCut, testNode},
		{"clock-chaos", (*strike).clockChaos, alone | testNode},
		{"disk-slow", (*strike).diskSlow, testNode},
		{"disk-stall", (*strike).diskStall, testNode},
		{"disk-full", (*strike).diskFull, testNode},
		{"disk-errors", (*strike).diskErrors, testNode},
		{"disk-no-flush", (*strike).diskNoFlush, testNode},
		{"disk-no-files", (*strike).diskNoFiles, testNode},
		{"disk-rot", (*strike).diskRot, 0},
		{"disk-rot-two", (*strike).diskRotTwo, testNode},
		{"disk-corrupt", (*strike).diskCorrupt, 0},
		{"disk-old", (*strike).diskOld, 0},
		{"disk-old-unseen", (*strike).diskOldUnseen, alone},
		{rewindName, nil, ownRounds},
		{"disk-empty", (*strike).diskEmpty, 0},
		{"disk-lost-in-outage", (*strike).diskLostInOutage, alone},
		{"disk-bad-sector", (*strike).diskBadSector, harsh | testNode},
		{"disk-write-errors", (*strike).diskWriteErrors, harsh | testNode},
		{"disk-old-recent", (*strike).diskOldRecent, harsh},
		{"disk-small", lasting((*cluster).smallDisk), harsh | testNode},
		{"slow-writes", lasting((*cluster).slowWrites), harsh | testNode},
		{"slow-link", lasting((*cluster).slowLink), harsh},
		{"slow-cpu", lasting((*cluster).slowCPU), harsh},
		{"flapping", lasting((*cluster).flap), harsh},
		{"zone-lost", lasting((*cluster).loseZone), harsh},
		{"crash-beside-stopped", secondCrash((*cluster).crashBesideStopped), harsh},
		{"crash-beside-dead", secondCrash((*cluster).crashBesideDead), harsh},
		{"calm", (*strike).calm, harsh | alone},
		{"manifest", (*strike).manifest, alone},
		{"lost-replies", (*strike).lostReplies, beside},
		{"slow-network", (*strike).slowNetwork, beside},
		{"clock-skew", (*strike).clockSkew, beside | testNode},
		{"blob-slow", (*strike).blobSlow, beside},
		{"blob-failing", (*strike).blobFailing, beside},
		{"blob-restart", (*strike).blobRestart, beside},
	}
}

// deck deals faults in a seeded order, each once before any comes again.
type deck struct {
	all, left []fault
	rand      *rand.Rand
}

func (d *deck) deal() (fault, *rand.Rand) {
	if len(d.left) == 0 {
		d.left = slices.Clone(d.all)
		d.rand.Shuffle(len(d.left), func(i, j int) { d.left[i], d.left[j] = d.left[j], d.left[i] })
	}
	f := d.left[0]
	d.left = d.left[1:]
	// What one fault draws, which depends on timing, must not change the next.
	return f, rand.New(rand.NewPCG(d.rand.Uint64(), 0))
}

// nemesis causes the faults: two at a time, one from each deck.
type nemesis struct {
	*cluster
	suite   *suite
	steady  steady
	decks   [2]deck
	turn    sync.Mutex // held by faults that are beside or alone
	moments map[load.Step]chan load.Moment
	rewinds bool
}

func newNemesis(s *suite, c *cluster) (*nemesis, error) {
	n := &nemesis{cluster: c, suite: s, moments: map[load.Step]chan load.Moment{}}
	for i := range n.decks {
		n.decks[i].rand = rand.New(rand.NewPCG(s.seed, uint64(i)))
	}
	for _, step := range load.Steps() {
		n.moments[step] = make(chan load.Moment)
	}
	faults := slices.DeleteFunc(allFaults(), func(f fault) bool { return s.binary != "" && f.traits&testNode != 0 })
	if s.only != "" {
		var chosen []fault
		for name := range strings.SplitSeq(s.only, ",") {
			i := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
			if i < 0 {
				return nil, fmt.Errorf("there is no fault %q, or it does not work with --binary; see test/README.md", name)
			}
			chosen = append(chosen, faults[i])
		}
		faults = chosen
	} else if !s.harsh {
		faults = slices.DeleteFunc(faults, func(f fault) bool { return f.traits&harsh != 0 })
	}
	for _, f := range faults {
		if f.traits&ownRounds != 0 {
			n.rewinds = true
			continue
		}
		d := &n.decks[f.traits&beside]
		if s.apart {
			d = &n.decks[0]
		}
		d.all = append(d.all, f)
	}
	return n, nil
}

// notice passes a moment to a fault that is waiting for one like it.
func (n *nemesis) notice(m load.Moment) {
	select {
	case n.moments[m.Step] <- m:
	default:
	}
}

// run causes faults for a time, and returns once the cluster is healthy again.
func (n *nemesis) run(ctx context.Context, l *load.Load, length time.Duration) error {
	sending, stop := context.WithCancel(ctx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stop()
	sender.Go(func() { n.steady.run(sending, l) })
	end := time.Now().Add(length)
	group, failing := errgroup.WithContext(ctx)
	for i := range n.decks {
		group.Go(func() (err error) {
			for len(n.decks[i].all) > 0 && time.Now().Before(end) && failing.Err() == nil && err == nil {
				f, random := n.decks[i].deal()
				err = (&strike{nemesis: n, Rand: random, ctx: failing, load: l, fault: f}).run()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := n.awaitRecovery(ctx, "the round's last faults", false); err != nil {
		return err
	}
	n.forbidHangs(ctx, l, 3*time.Second)
	return nil
}

// strike is one use of a fault.
type strike struct {
	*nemesis
	*rand.Rand
	fault
	ctx  context.Context
	load *load.Load
}

func (s *strike) run() error {
	s.wait(0, 2*time.Second)
	if s.traits&(beside|alone) != 0 {
		s.turn.Lock()
		defer s.turn.Unlock()
	}
	s.suite.totals.addFault(s.name)
	err := s.do(s)
	s.logf("over")
	if (s.traits&beside == 0 || s.suite.apart) && err == nil {
		for _, m := range s.members {
			err = errors.Join(err, m.Crashed())
		}
		switch {
		case err != nil:
		case s.suite.apart:
			err = s.awaitOwnRecovery(s.ctx, s.name)
		case s.oneIn(2): // Otherwise the next fault meets a cluster that is still recovering, and the next check is for both.
			err = s.awaitRecovery(s.ctx, s.name, s.traits&alone != 0)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	return nil
}

func (s *strike) logf(format string, args ...any) {
	s.suite.log.Printf("  %s: %s", s.name, fmt.Sprintf(format, args...))
}

func (s *strike) oneIn(n int) bool { return s.IntN(n) == 0 }

func (s *strike) between(low, high time.Duration) time.Duration {
	return low + time.Duration(s.Int64N(int64(high-low)))
}

func (s *strike) wait(low, high time.Duration) { pace.Sleep(s.ctx, s.between(low, high)) }

// last lets a fault last: often for about as long as a lease does, and otherwise for less or far more.
func (s *strike) last() {
	switch s.IntN(4) {
	case 0:
		s.wait(0, time.Second)
	case 1:
		s.wait(1400*time.Millisecond, 2400*time.Millisecond)
	default:
		s.wait(2*time.Second, 7*time.Second)
	}
}

func (s *strike) anyMember() *member { return s.members[s.IntN(len(s.members))] }

// otherThan picks any member but one.
func (s *strike) otherThan(m *member) *member {
	return s.members[(int(m.party)+1+s.IntN(len(s.members)-1))%len(s.members)]
}

// ranges lists the ranges that the load uses, as far as that can be done quickly.
func (s *strike) ranges() (all []waybill.Range) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	for r, err := range s.operator.Ranges(ctx, waybill.Prefix(s.load.Prefix)) {
		if err == nil {
			all = append(all, r)
		}
	}
	return all
}

// aim waits until a delicate step is under way, and returns a node that takes part in it.
func (s *strike) aim() *member {
	steps := load.Steps()
	step, victim, ranges := steps[s.IntN(len(steps))], s.anyMember(), s.ranges()
	select {
	case m := <-s.moments[step]:
		if i := slices.IndexFunc(ranges, func(r waybill.Range) bool { return r.Span.Contains([]byte(m.Key)) }); i >= 0 {
			id := ranges[i].Leaseholder
			if m.Node != 0 && s.oneIn(2) {
				id = m.Node
			}
			if part := s.byID(id); part != nil {
				victim = part
			}
		}
		s.logf("%v, aimed at %s, key %s", victim, step, m.Key)
		time.Sleep(s.between(0, 30*time.Millisecond>>s.IntN(6)))
	case <-time.After(2 * time.Second):
		s.logf("%v", victim)
	}
	return victim
}
