package command

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

func between(from, to string) span.Span { return span.Span{Start: []byte(from), End: []byte(to)} }

func stateOf(s span.Span) *State {
	return &State{Range: &wire.Descriptor{Id: 1, Start: s.Start, End: s.End, Generation: 1}}
}

// held returns a range of the keys from "c" to "p", which store 1 holds in term 2 with a floor of 100.
func held(t *testing.T) *Machine {
	m := NewMachine(stateOf(between("c", "p")), 100)
	require.True(t, m.Apply(2, 2, &Command{Acquire: &Acquire{Holder: 1}}))
	return &m
}

func put(key string) []*Version { return []*Version{{Key: []byte(key)}} }

// L1, L6, L9, R5, X5.
func TestRejectedCommandChangesOnlyThePosition(t *testing.T) {
	for name, c := range map[string]struct {
		term    uint64
		command *Command
	}{
		"empty entry":                   {3, nil},
		"of a term with no lease":       {3, &Command{Sequence: 1, Timestamp: 200}},
		"repeated":                      {2, &Command{Sequence: 0, Timestamp: 200}},
		"after a gap":                   {2, &Command{Sequence: 2, Timestamp: 200}},
		"new write at the floor":        {2, &Command{Sequence: 1, Timestamp: 100, Fresh: true, Writes: put("m")}},
		"write past the end":            {2, &Command{Sequence: 1, Timestamp: 200, Writes: put("p")}},
		"record before the start":       {2, &Command{Sequence: 1, Records: []*Record{{Key: []byte("b")}}}},
		"ingest past the end":           {2, &Command{Sequence: 1, Ingest: &Ingest{Span: wire.NewSpan(between("m", "q"))}}},
		"clear past the end":            {2, &Command{Sequence: 1, Clear: &Clear{Span: wire.NewSpan(between("m", "q"))}}},
		"collection past the end":       {2, &Command{Sequence: 1, Collect: wire.NewSpan(between("m", "q"))}},
		"second lease in a term":        {2, &Command{Acquire: &Acquire{Holder: 1, PriorTerm: 2}}},
		"lease that assumes a release":  {3, &Command{Acquire: &Acquire{Holder: 2}}},
		"lease above an earlier holder": {3, &Command{Timestamp: 200, Acquire: &Acquire{Holder: 2, PriorTerm: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			m := held(t)
			want := m.Progress.CloneVT()
			want.Index, want.Term = 3, c.term
			require.False(t, m.Apply(3, c.term, c.command))
			require.Equal(t, Encode(want), Encode(m.Progress))
		})
	}
}

// L6, X1: a part's resolution may lie below the floor, which does not fall for that or for a new lease.
func TestFloorNeverFalls(t *testing.T) {
	m := held(t)
	require.True(t, m.Apply(3, 2, &Command{Sequence: 1, Timestamp: 101, Fresh: true, Writes: put("m")}))
	require.True(t, m.Apply(4, 2, &Command{Sequence: 2, Timestamp: 50, Writes: put("n")}))
	require.True(t, m.Apply(5, 3, &Command{Timestamp: 60, Acquire: &Acquire{Holder: 2, PriorTerm: 2}}))
	require.EqualValues(t, 101, m.Progress.Floor)
}

// L7.
func TestReleaseEndsTheLeaseAndLeavesItsSummary(t *testing.T) {
	m := held(t)
	require.True(t, m.Apply(3, 2, &Command{Sequence: 1, Timestamp: 150, ReleaseTo: 2}))
	require.False(t, m.Apply(4, 2, &Command{Sequence: 2, Timestamp: 200, Fresh: true, Writes: put("m")}))
	require.True(t, m.Apply(5, 3, &Command{Acquire: &Acquire{Holder: 2}}))
	require.False(t, m.Apply(6, 3, &Command{Sequence: 1, Timestamp: 150, Fresh: true, Writes: put("m")}))
	require.True(t, m.Apply(7, 3, &Command{Sequence: 1, Timestamp: 151, Fresh: true, Writes: put("m")}))
}

func withImport(s *State, id uint64, phase Import_Phase, covers span.Span) *State {
	return s.WithImport(id, func(imp *Import) {
		imp.Cover(covers)
		imp.Enter(phase, 10)
	})
}

// I1, I3: each half keeps the imports that have rows in it, and every fence.
func TestSplitDealsImportsOut(t *testing.T) {
	whole := withImport(stateOf(between("a", "z")), 1, Import_COMMITTED, between("b", "d"))
	whole = withImport(whole, 2, Import_PROMISED, between("j", "n"))
	whole = withImport(whole, 3, Import_FENCED, between("b", "d"))
	before := whole.CloneVT()
	left, right := whole.Split([]byte("k"), 9, false)
	require.Equal(t, Encode(before), Encode(whole))
	require.Equal(t, between("a", "k"), left.Range.Span())
	require.Equal(t, between("k", "z"), right.Range.Span())

	require.EqualValues(t, 10, left.Committed(1))
	require.Nil(t, right.Import(1))
	require.Equal(t, span.Set{between("k", "n")}, right.Import(2).Covered())
	require.True(t, right.Awaits([]byte("m"), nil, 10))
	require.False(t, right.Awaits([]byte("m"), nil, 9))
	require.False(t, right.Awaits([]byte("n"), []byte("z"), 10))
	require.Equal(t, Import_FENCED, right.Import(3).GetPhase())
}

// L8, B6, X2: a merged range promises no more than either half could.
func TestAbsorbKeepsTheStricterOfEachLimit(t *testing.T) {
	left, right := withImport(stateOf(between("a", "z")), 1, Import_COMMITTED, between("j", "n")).Split([]byte("k"), 9, false)
	left.Oldest, left.Horizon, right.Oldest, right.Horizon, right.Range.Generation = 5, 8, 7, 6, 20
	require.True(t, left.CanAbsorb(right))
	merged := left.Absorb(right)
	require.Equal(t, between("a", "z"), merged.Range.Span())
	require.Equal(t, []uint64{21, 21, 7, 8}, []uint64{merged.Range.Generation, merged.Merged, merged.Oldest, merged.Horizon})
	require.Equal(t, span.Set{between("j", "n")}, merged.Import(1).Covered())

	require.False(t, left.CanAbsorb(withImport(right, 2, Import_OPEN, between("x", "y"))))
	require.False(t, withImport(left, 2, Import_PROMISED, between("b", "c")).CanAbsorb(right))
	require.False(t, left.CanAbsorb(withImport(right, 1, Import_FENCED, between("k", "n"))))
}

// B5.
func TestClearedSinceCutsAtEachStamp(t *testing.T) {
	s := stateOf(between("a", "z")).WithImport(1, func(imp *Import) { imp.Stamp(between("g", "k"), 50) })
	for _, c := range []struct {
		since         uint64
		within, piece span.Span
		cleared       bool
	}{
		{49, between("a", "z"), between("a", "g"), false},
		{49, between("g", "z"), between("g", "k"), true},
		{49, between("h", "i"), between("h", "i"), true},
		{49, between("k", "z"), between("k", "z"), false},
		{50, between("g", "z"), between("g", "z"), false},
	} {
		piece, cleared := s.ClearedSince(c.since, c.within)
		require.Equal(t, c.piece, piece)
		require.Equal(t, c.cleared, cleared, "%v since %d", c.within, c.since)
	}
}

func TestTableIsTheEndOfAnEncodedCommand(t *testing.T) {
	table := bytes.Repeat([]byte("table"), 200)
	data := Encode(&Command{Sequence: 7, Born: 9, Ingest: &Ingest{Import: 1}, Table: table})
	require.Equal(t, table, data[len(data)-TableBytes(data):])
	require.Zero(t, TableBytes(Encode(&Command{Ingest: &Ingest{Packed: data}})))
}
