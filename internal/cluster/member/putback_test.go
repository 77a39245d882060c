package member

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// runs takes a count of starts, the incarnation's random part and a position for each run.
func runs(each ...[3]uint64) (list []*wire.LogPosition) {
	for _, run := range each {
		list = append(list, &wire.LogPosition{Incarnation: run[0]<<32 | run[1], Position: run[2]})
	}
	return list
}

// restarts returns so many runs, from a count of starts on.
func restarts(from, count uint64) (list []*wire.LogPosition) {
	for starts := from; starts < from+count; starts++ {
		list = append(list, runs([3]uint64{starts, 8, 100 + starts})...)
	}
	return list
}

func tableAt(now *hlc.Timestamp) *Table {
	table := NewTable(1, &wire.Member{Store: 9})
	table.Now = func() hlc.Timestamp { return *now }
	return table
}

// F4, here and below.
func TestTwoRecordsShowADiskThatWasPutBackWhicheverComesFirst(t *testing.T) {
	type run = [3]uint64
	before := runs(run{1, 7, 10}, run{2, 7, 50})
	for name, test := range map[string]struct {
		after   []*wire.LogPosition
		putBack bool
	}{
		"went on":                    {runs(run{1, 7, 10}, run{2, 7, 60}), false},
		"restarted":                  {runs(run{1, 7, 10}, run{2, 7, 50}, run{3, 8, 51}), false},
		"restarted, in a short list": {runs(run{5, 7, 70}, run{6, 8, 71}), false},
		"runs an older release":      {nil, false},
		"from a running copy":        {runs(run{1, 7, 10}, run{2, 7, 49}, run{3, 8, 90}), true},
		"from a cold copy":           {runs(run{1, 7, 10}, run{2, 8, 90}), true},
		"from an older one":          {runs(run{1, 8, 90}), true},
		"restarted many times":       {append(slices.Clone(before), restarts(3, 256)...), false},
		"restarted beyond all proof": {restarts(3, 257), true},
		"and restarted many times":   {append(runs(run{1, 7, 10}), restarts(2, 200)...), true},
		"and restarted since":        {runs(run{2, 8, 90}, run{3, 8, 91}, run{4, 8, 92}), true},
	} {
		for _, versions := range [][2]uint64{{1, 2}, {2, 1}} {
			for first := range 2 {
				now := hlc.Timestamp(time.Hour)
				table := tableAt(&now)
				records := []*wire.Member{{Store: 1, Version: versions[0], Runs: before, RunsAt: 1}, {Store: 1, Version: versions[1], Runs: test.after, RunsAt: 2}}
				table.Merge(&wire.Gossip{Members: []*wire.Member{records[first], records[1-first]}})
				found := table.Node(1).WentBack
				require.Equal(t, test.putBack, found != 0, name)

				now *= 2
				table.Merge(&wire.Gossip{Members: append(records, &wire.Member{Store: 1, Version: 3})})
				require.Equal(t, found, table.Node(1).WentBack, "%s: a finding is neither repeated nor forgotten", name)
			}
		}
	}
}

func TestObserverKeepsTheFurthestRunsUntilTheStoreShowsOthers(t *testing.T) {
	now := hlc.Timestamp(time.Hour)
	observer := tableAt(&now)
	for _, m := range []*wire.Member{
		{Version: 5, Runs: restarts(1, 20), RunsAt: 20},
		{Version: 6}, // It was put back, and no range has admitted it yet.
		{Version: 7, Runs: restarts(1, 2), RunsAt: 2}, // A peer that went back too has filled that in.
	} {
		m.Store = 1
		observer.Merge(&wire.Gossip{Members: []*wire.Member{m}})
		require.Zero(t, observer.Node(1).WentBack)
	}
	store := NewTable(1, &wire.Member{Store: 1})
	store.Merge(observer.Since(0))
	require.Zero(t, store.Node(1).WentBack)
	store.SetRuns(append(restarts(1, 2), runs([3]uint64{3, 9, 200})...))
	require.NotZero(t, store.Node(1).WentBack)
}

func TestLineageIsSentOnceForEachIncarnation(t *testing.T) {
	now := hlc.Timestamp(time.Hour)
	store, relay := NewTable(1, &wire.Member{Store: 1}), tableAt(&now)
	var given uint64
	pass := func() (runs int) {
		store.beat()
		news := store.Since(given)
		given = news.Sequence
		relay.Merge(news)
		return len(news.Members[0].Runs)
	}
	for _, starts := range []int{20, 21} {
		list := restarts(1, uint64(starts))
		list[starts-1].Position--
		store.SetRuns(list)
		require.Equal(t, starts, pass())
		store.SetRuns(restarts(1, uint64(starts)))
		require.Equal(t, 1, pass())
		relayed := relay.Since(0).Members[0]
		require.Len(t, relayed.Runs, starts)
		require.EqualValues(t, 100+starts, relayed.Runs[starts-1].Position)
		require.Zero(t, relayed.WentBack)
	}
}

func TestRangeHasLostHistoryOnlyIfNoVoterWentOn(t *testing.T) {
	const hour = hlc.Timestamp(time.Hour)
	const wiped = 1
	for _, test := range []struct {
		wentBack [3]hlc.Timestamp
		want     hlc.Timestamp
	}{
		{[3]hlc.Timestamp{10, 30, 20}, 20},
		{[3]hlc.Timestamp{10, 30, 0}, 0},
		{[3]hlc.Timestamp{10, 30, wiped}, 10},
		{[3]hlc.Timestamp{10, wiped, wiped}, 0},
		{[3]hlc.Timestamp{10, 30, 2 * hour}, 30},
		{[3]hlc.Timestamp{10, 2 * hour, 2 * hour}, 0},
	} {
		now := hour
		table, d := tableAt(&now), &wire.Descriptor{Replicas: []*wire.Replica{{Store: 9, Role: wire.Replica_LEARNER}}}
		for i, at := range test.wentBack {
			m := &wire.Member{Store: wire.NewStoreID(uint32(i+1), 0), WentBack: at}
			if d.Replicas = append(d.Replicas, &wire.Replica{Store: m.Store}); at == wiped {
				m = &wire.Member{Store: wire.NewStoreID(uint32(i+1), 1)}
			}
			table.Merge(&wire.Gossip{Members: []*wire.Member{m}})
		}
		require.Equal(t, test.want, table.LostUntil(d), test.wentBack)
	}
}

// The one that its peers refuse learns of that only by greeting them, which a contest makes it do.
func TestTwinThatHearsLateStillMakesItselfHeard(t *testing.T) {
	original, twin := NewTable(1, &wire.Member{Store: 1, Address: "a", Version: 9}), NewTable(1, &wire.Member{Store: 1, Address: "b"})
	peer := NewTable(1, &wire.Member{Store: 2})
	peer.Merge(original.Since(0))
	twin.Merge(peer.Since(0))
	original.beat()
	peer.Merge(original.Since(0))
	peer.Merge(twin.Since(0))
	original.Merge(peer.Since(0))
	require.Len(t, original.Contested(), 1)
}

// R6: the node's own records do not say who was silent when its life was granted.
func TestStoresThatWereUnheardAtALossStaySoUntilTheOperatorsWord(t *testing.T) {
	next := wire.NewStoreID(2, 1)
	granter, other := NewTable(1, &wire.Member{Store: 1}), NewTable(1, &wire.Member{Store: 3})
	granter.Merge(&wire.Gossip{Members: []*wire.Member{{Store: next, Unheard: []wire.StoreID{4}}}})
	for _, table := range []*Table{granter, other} {
		table.Merge(&wire.Gossip{Members: []*wire.Member{{Store: next, Version: 7}}})
	}
	other.Merge(granter.Since(0))
	require.Equal(t, []wire.StoreID{4}, other.Past(2).Unheard)

	require.True(t, other.GiveUpAgain(2))
	require.False(t, other.GiveUpAgain(2))
	other.Merge(granter.Since(0))
	granter.Merge(other.Since(0))
	require.Empty(t, other.Past(2).Unheard)
	require.Empty(t, granter.Past(2).Unheard)
}
