package slips

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

var deaths = flag.Int("deaths", 0, "run the tests of five voters with so many rounds of deaths: 36 for all pairs of nine nodes")

func TestAnyTwoOfNineDieUnderFiveVoters(t *testing.T) {
	outliveWithFiveVoters(t, dev.Config{Nodes: 9, Zones: 3}, func(a, b *dev.Node, _ []*dev.Node) []*dev.Node {
		if a.ID >= b.ID {
			return nil
		}
		return []*dev.Node{a, b}
	})
}

func TestZoneOfFiveAndANodeDieUnderFiveVoters(t *testing.T) {
	const zones = 5
	outliveWithFiveVoters(t, dev.Config{Nodes: 2 * zones, Zones: zones}, func(a, b *dev.Node, all []*dev.Node) []*dev.Node {
		zone := slices.DeleteFunc(slices.Clone(all), func(n *dev.Node) bool { return n.ID%zones != a.ID%zones })
		if a != zone[0] || slices.Contains(zone, b) {
			return nil
		}
		return append(zone, b)
	})
}

// outliveWithFiveVoters kills, in turn, the nodes that victims names for each pair. No call may fail, and every write must be kept.
func outliveWithFiveVoters(t *testing.T, config dev.Config, victims func(a, b *dev.Node, all []*dev.Node) []*dev.Node) {
	if *deaths == 0 {
		t.Skip("this takes minutes: give -deaths")
	}
	r := foundMany(t, config)
	r.must("replicas", "set", "5")
	r.await("status")
	var rounds [][]*dev.Node
	for _, a := range r.Nodes {
		for _, b := range r.Nodes {
			if dead := victims(a, b, r.Nodes); dead != nil {
				rounds = append(rounds, dead)
			}
		}
	}
	r.dice.Shuffle(len(rounds), func(i, j int) { rounds[i], rounds[j] = rounds[j], rounds[i] })
	rounds = rounds[:min(len(rounds), *deaths)]
	require.NotEmpty(t, rounds)

	stop := r.keepCalling()
	defer stop()
	for _, dead := range rounds {
		time.Sleep(time.Second)
		for _, n := range dead {
			n.Kill()
		}
		time.Sleep(callPatience + time.Second) // No call can outwait their absence.
		r.start(dead...)
		r.await("status")
	}
	calls, rows := stop(), r.allRows()
	var took []time.Duration
	for _, c := range calls {
		require.False(t, c.failed, "%+v", c)
		require.Equal(t, c.keys, [2]string{rows[c.keys[1]], rows[c.keys[0]]})
		took = append(took, c.took)
	}
	require.Len(t, rows, 2*len(calls))
	slices.Sort(took)
	t.Logf("%d rounds, %d calls, none failed; median %v, 99th percentile %v, longest %v", len(rounds), len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
}
