package consensus

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// H3: every entry that a member applies on the word of others is the one that all apply there, and was durable on a majority.
func TestRandomHistoriesWithTellingsAreSafe(t *testing.T) {
	learnt := 0
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			w := newWorld(t, []int{3, 3, 5}[random.IntN(3)])
			w.elect(w.members[0])
			trouble, told := random.Float64()/4, map[uint32]*wire.Telling{}
			for range 600 {
				switch m, n := w.members[random.IntN(len(w.members))], random.Float64(); {
				case n < trouble:
					w.misbehave(random, m)
				case n < 0.7:
					w.behave(random, m)
				case n < 0.85:
					told[m.serial] = m.Tell(m.Status().Term)
				case m.Heed(slices.Collect(maps.Values(told)), len(w.members)/2+1):
					learnt++
					m.poll(false)
				}
			}
			w.requireSteadyUnder(w.heal())
		})
	}
	require.Greater(t, learnt, int(*histories))
}

// H3: a leader of a term in between may yet replace such entries.
func TestOnlyEntriesOfTheTellersOwnTermAreAgreedOn(t *testing.T) {
	follower := func(term uint64, entryTerms ...uint64) *Group {
		g := &Group{}
		g.steady.state = raftlog.HardState{Term: term}
		for i, term := range entryTerms {
			g.steady.append(raftlog.Entry{Index: uint64(i + 1), Term: term})
		}
		g.steady.synced = g.steady.last.Index
		return g
	}
	agreed := func(a, b *Group) uint64 {
		a.Heed([]*wire.Telling{a.Tell(a.Status().Term), b.Tell(b.Status().Term)}, 2)
		return a.Status().Commit
	}
	require.EqualValues(t, 2, agreed(follower(4, 2, 4), follower(4, 2, 4)))
	require.Zero(t, agreed(follower(4, 2), follower(4, 2)))
	require.Zero(t, agreed(follower(2, 2), follower(3, 2)))

	unsynced := follower(4, 2, 4)
	unsynced.steady.synced = 1
	require.Zero(t, agreed(follower(4, 2, 4), unsynced))

	leader := follower(4, 2, 4)
	leader.steady.role = leading
	require.Zero(t, agreed(leader, follower(4, 2, 4)), "H6")
}
