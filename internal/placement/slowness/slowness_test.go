package slowness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

const ms = time.Millisecond

// node is one of a cluster in which all are peers.
type node struct {
	Reading
	zone int
	// delay is added to each of its round trips.
	delay                    time.Duration
	frozen, cutOff, draining bool

	judge       *Judge
	incarnation uint64
	verdict     Verdict
	told        *wire.Vitals
	heard       map[*node]time.Duration
	// It has been slow for slowFor, in so many spells.
	slowFor time.Duration
	spells  int
}

type cluster struct {
	nodes        []*node
	betweenZones time.Duration
	now          time.Duration
}

var sound = Reading{Write: ms, Read: ms / 10, Late: ms / 2, Cores: 1}

// newCluster takes each node's zone.
func newCluster(zones ...int) *cluster {
	c := &cluster{}
	for i, zone := range zones {
		c.nodes = append(c.nodes, &node{Reading: sound, zone: zone, judge: NewJudge(wire.StoreID(i + 1)), heard: map[*node]time.Duration{}})
	}
	c.run(5 * time.Second)
	return c
}

func (n *node) restart() { n.judge, n.incarnation = NewJudge(n.judge.self), n.incarnation+1 }

func (c *cluster) peersOf(n *node) (peers []Peer) {
	for _, other := range c.nodes {
		if other == n {
			continue
		}
		p := Peer{Store: other.judge.self, Incarnation: other.incarnation, OtherZone: other.zone != n.zone, Draining: other.draining}
		if !other.frozen && !other.cutOff && !n.cutOff {
			n.heard[other] = c.now
			p.InTouch, p.Write, p.Vitals, p.RoundTrip = true, other.Write, other.told, ms/5+n.delay+other.delay
			if p.OtherZone {
				p.RoundTrip += c.betweenZones
			}
		}
		p.Heard = n.heard[other]
		peers = append(peers, p)
	}
	return peers
}

func (c *cluster) run(d time.Duration) {
	for range d / Look {
		c.now += Look
		for _, n := range c.nodes {
			was := n.verdict
			if !n.frozen {
				n.verdict, n.told = n.judge.Look(n.Reading, c.peersOf(n))
			}
			if n.verdict.Slow() {
				n.slowFor += Look
			}
			if n.verdict.Slow() && !was.Slow() {
				n.spells++
			}
		}
	}
}

func requireNeverSlow(t *testing.T, nodes []*node) {
	t.Helper()
	for _, n := range nodes {
		require.Zero(t, n.slowFor, "node %d", n.judge.self)
	}
}

var faults = map[string]struct {
	cause  Cause
	within time.Duration
	begin  func(*node)
}{
	"very slow writes":   {Writes, 2 * time.Second, func(n *node) { n.Write = 450 * ms }},
	"slow writes":        {Writes, 8 * time.Second, func(n *node) { n.Write = 120 * ms }},
	"slow reads":         {Reads, 8 * time.Second, func(n *node) { n.Read = 60 * ms }},
	"slow link":          {Link, 6 * time.Second, func(n *node) { n.delay = 30 * ms }},
	"robbed by its host": {CPU, 5 * time.Second, func(n *node) { n.Stolen, n.Late, n.Cores = 400*ms, 4*ms, 1.3 }},
	"starved":            {CPU, 7 * time.Second, func(n *node) { n.Late, n.Cores, n.Write, n.delay = 90*ms, 0.05, 400*ms, 200*ms }},
}

func TestSlowNodeIsFoundSoonAndIsWellAfterAProbation(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			for _, c := range []*cluster{newCluster(0, 0, 0), newCluster(0, 1, 2, 0, 1, 2, 0, 1, 2)} {
				n := c.nodes[0]
				fault.begin(n)
				c.run(fault.within)
				require.Equal(t, Verdict{Cause: fault.cause}, n.verdict)
				c.run(time.Minute)
				require.Equal(t, Verdict{Cause: fault.cause}, n.verdict)

				n.Reading, n.delay = sound, 0
				c.run(firstProbation)
				require.Equal(t, Verdict{Cause: fault.cause, OnProbation: true}, n.verdict)
				c.run(2 * time.Second)
				if fault.cause == CPU { // Its readings are averages, which take a while to fall.
					c.run(time.Second)
				}
				require.Zero(t, n.verdict)
				require.Equal(t, 1, n.spells)
				requireNeverSlow(t, c.nodes[1:])
			}
		})
	}
}

func TestNoNodeIsSlowIfMostAre(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			for _, slow := range []int{2, 3} {
				c := newCluster(0, 0, 0)
				for _, n := range c.nodes[:slow] {
					fault.begin(n)
				}
				c.nodes[0].Write *= 3
				c.run(time.Minute)
				requireNeverSlow(t, c.nodes)
			}
		})
	}
}

func TestZonesThatAreEvenlyFarApartMakeNoNodeSlow(t *testing.T) {
	for _, zones := range [][]int{{0, 1, 2}, {0, 0, 0, 1, 1}, {0, 0, 1, 1, 2}, {0, 0, 0, 0, 1, 2}} {
		c := newCluster(zones...)
		c.betweenZones = 120 * ms
		c.run(time.Minute)
		requireNeverSlow(t, c.nodes)
	}
}

func TestNodeThatIsLateFromItsOwnWorkIsNotSlow(t *testing.T) {
	c := newCluster(0, 0, 0)
	c.nodes[0].Reading, c.nodes[0].delay = Reading{Late: 80 * ms, Write: 450 * ms, Cores: 2}, 80*ms
	c.run(time.Minute)
	requireNeverSlow(t, c.nodes)
}

func TestCollectionsExcuseNoSlowLink(t *testing.T) {
	c := newCluster(0, 1, 2)
	n := c.nodes[0]
	n.delay = 100 * ms
	for range 2 {
		n.Cores = 3
		c.run(Look)
		n.Cores = 1.1
		c.run(3*time.Second - Look)
	}
	require.Equal(t, Verdict{Cause: Link}, n.verdict)
}

func TestNodeThatFillsItsOwnLinkIsNotSlow(t *testing.T) {
	for _, busy := range []Reading{{Late: ms, Cores: 2.5}, {Late: 10 * ms, Cores: 1.3}} {
		c := newCluster(0, 1, 2)
		c.nodes[0].Reading, c.nodes[0].delay = busy, 100*ms
		c.run(time.Minute)
		requireNeverSlow(t, c.nodes)
	}
}

func TestLackOfCPUEverywhereMakesNoDiskSlow(t *testing.T) {
	c := newCluster(0, 0, 0)
	for _, n := range c.nodes {
		n.Late = 30 * ms
	}
	c.nodes[0].Write = 450 * ms
	c.run(time.Minute)
	requireNeverSlow(t, c.nodes)
}

func TestHiccupsAndSpellsMakeNoNodeSlow(t *testing.T) {
	for _, spell := range []struct {
		Reading
		lasts, rest time.Duration
	}{
		{Reading{Write: 800 * ms}, time.Second, 4 * time.Second},
		{Reading{Stolen: time.Second}, time.Second, 4 * time.Second},
		{Reading{Write: 240 * ms}, 6 * time.Second, 2 * time.Second},
		{Reading{Read: 800 * ms}, time.Second, 4 * time.Second},
		{Reading{Late: time.Minute}, Look, 4 * time.Second},
	} {
		c := newCluster(0, 0, 0)
		for range 20 {
			c.nodes[0].Reading = spell.Reading
			c.run(spell.lasts)
			c.nodes[0].Reading = sound
			c.run(spell.rest)
		}
		requireNeverSlow(t, c.nodes)
	}
}

// Each node's times are drawn alike, with a long tail and a mean near the floor.
func TestCrowdedMachineMakesNoNodeSlow(t *testing.T) {
	c, random := newCluster(0, 0, 0), rand.New(rand.NewPCG(1, 2))
	about := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	for range 3 * time.Hour / Look {
		for _, n := range c.nodes {
			n.Reading, n.delay = Reading{Write: about(writeFloor), Read: about(readFloor), Late: about(lateFloor), Cores: 0.1}, about(linkFloor)
		}
		c.run(Look)
	}
	requireNeverSlow(t, c.nodes)
}

func TestDiskThatKeepsRelapsingStaysSlow(t *testing.T) {
	c := newCluster(0, 0, 0)
	n := c.nodes[0]
	for range 20 {
		n.Write = 400 * ms
		c.run(3 * time.Second)
		n.Write = ms
		c.run(15 * time.Second)
	}
	require.True(t, n.verdict.Slow())
	require.Equal(t, 3, n.spells)
	c.run(time.Minute)
	require.Zero(t, n.verdict)
}

func TestNodeThatKeepsFailingIsSlowFromItsSecondFailure(t *testing.T) {
	for name, fail := range map[string]func(*node){
		"frozen": func(n *node) { n.frozen = true }, "cut off": func(n *node) { n.cutOff = true }, "crashing": (*node).restart,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(0, 0, 0)
			n := c.nodes[0]
			for failures := range 10 {
				fail(n)
				c.run(3 * time.Second)
				n.frozen, n.cutOff = false, false
				for _, wait := range []time.Duration{2 * time.Second, 7 * time.Second} {
					c.run(wait)
					require.Equal(t, failures > 0, n.verdict == Verdict{Cause: Relapses, OnProbation: true})
				}
			}
			c.run(30 * time.Second)
			require.Zero(t, n.verdict)
			requireNeverSlow(t, c.nodes[1:])
		})
	}
}

func TestRestartsAfterADrainAndRareCrashesAreNoRelapses(t *testing.T) {
	for draining, apart := range map[bool]time.Duration{true: 5 * time.Second, false: 2 * time.Minute} {
		c := newCluster(0, 0, 0)
		n := c.nodes[0]
		for range 5 {
			n.frozen, n.draining = true, draining
			c.run(3 * time.Second)
			n.restart()
			n.frozen, n.draining = false, false
			c.run(apart)
		}
		requireNeverSlow(t, c.nodes)
	}
}

func TestProbationEndsWhenHalfOfThePeersAreSlow(t *testing.T) {
	c := newCluster(0, 0, 0)
	for _, n := range c.nodes[:2] {
		n.Write = time.Second
		c.run(2 * time.Second)
		n.Write = ms
	}
	require.Zero(t, c.nodes[0].verdict)
	require.Equal(t, Verdict{Cause: Writes}, c.nodes[1].verdict)
}

func TestTheftCountsOnlyBetweenBusyLooks(t *testing.T) {
	sum := time.Hour
	theft := Theft{Sum: func() time.Duration { return sum }}
	var got []time.Duration
	for _, cores := range []float64{1, 1, 0, 0, 1, 1} {
		sum += Look / 2
		got = append(got, theft.Look(Look, cores))
	}
	require.Equal(t, []time.Duration{0, 500 * ms, 0, 0, 0, 500 * ms}, got)
	require.Zero(t, new(Theft).Look(Look, 1))
}
