package table

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/api/wire"
)

func routeOf(id uint64, start, end string, generation uint64, holder wire.StoreID, term uint64) *wire.Route {
	desc := &wire.Descriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: generation}
	for i := range uint32(3) {
		desc.Replicas = append(desc.Replicas, &wire.Replica{Store: (uint32(id)+i)%1000 + 1, Serial: i + 1})
	}
	return &wire.Route{Range: desc, Holder: holder, Term: term}
}

func TestRangesAreFoundInBothDirections(t *testing.T) {
	table := New()
	table.Learn(routeOf(1, "b", "d", 1, 0, 0), routeOf(2, "d", "f", 1, 0, 0), routeOf(3, "h", "j", 1, 0, 0))
	for key, want := range map[string][2]uint64{
		"": {0, 0}, "a": {0, 0}, "b": {1, 0}, "c": {1, 1}, "d": {2, 1}, "f": {0, 2}, "g": {0, 0}, "h": {3, 0}, "j": {0, 3}, "k": {0, 0}, "\xff\xff": {0, 0},
	} {
		require.Equal(t, want[0], table.Find([]byte(key), false).GetRange().GetId(), key)
		require.Equal(t, want[1], table.Find([]byte(key), true).GetRange().GetId(), "below "+key)
	}
	require.Equal(t, "h", string(table.GapEnd([]byte("f"), []byte("z"))))
	require.Equal(t, "z", string(table.GapEnd([]byte("j"), []byte("z"))))
}

func TestLatestLeaseIsKept(t *testing.T) {
	table, start := New(), []byte("a")
	holder := func() wire.StoreID { return table.Find(start, false).Holder }
	table.Learn(routeOf(1, "a", "z", 1, 2, 5), routeOf(1, "a", "z", 1, 1, 4))
	require.EqualValues(t, 2, holder())
	table.Learn(routeOf(1, "a", "m", 2, 0, 0))
	require.EqualValues(t, 2, holder(), "a new descriptor that names no holder")
	require.Equal(t, "m", string(table.Find([]byte("p"), false).Range.Start), "the other half stays where it was")
	table.Move([]*wire.Move{{Range: 1, Start: start, Holder: 3, Term: 7}, {Range: 1, Start: start, Holder: 1, Term: 6}, {Range: 9, Start: start, Holder: 1, Term: 9}})
	require.EqualValues(t, 3, holder())

	// Two tables that disagree within a term would otherwise pass their views round for ever.
	before := table.Sequence()
	table.Overhear(routeOf(1, "a", "m", 2, 1, 7))
	require.Equal(t, before, table.Sequence())
	table.Learn(routeOf(1, "a", "m", 2, 1, 7))
	require.EqualValues(t, 1, holder())
}

// history makes splits, merges and lease moves, and returns every route that there has been and the present ones.
func history(dice *rand.Rand, steps int) (all, present []*wire.Route) {
	present = []*wire.Route{routeOf(1, "0000", "9999", 1, 1, 1)}
	all = slices.Clone(present)
	for step := range steps {
		at := fmt.Sprintf("%04d", dice.IntN(9999))
		i := slices.IndexFunc(present, func(r *wire.Route) bool { return r.Range.Span().Contains([]byte(at)) })
		old, replaced := present[i], 1
		d := old.Range
		made := []*wire.Route{{Range: d, Holder: dice.Uint32N(3) + 1, Term: old.Term + 1}}
		switch kind := dice.IntN(8); {
		case kind < 5 && at != string(d.Start):
			made = []*wire.Route{routeOf(d.Id, string(d.Start), at, d.Generation+1, old.Holder, old.Term), routeOf(uint64(step+2), at, string(d.End), d.Generation+1, 1, 1)}
		case kind == 5 && i+1 < len(present):
			right := present[i+1].Range
			made, replaced = []*wire.Route{routeOf(d.Id, string(d.Start), string(right.End), max(d.Generation, right.Generation)+1, old.Holder, old.Term)}, 2
		}
		all, present = append(all, made...), slices.Replace(present, i, i+replaced, made...)
	}
	return all, present
}

// copyChanges does what a node that follows another does, and returns the place that it has reached.
func copyChanges(t require.TestingT, from, to *Table, since uint64, pageBytes int) uint64 {
	reached := from.Sequence()
	for data, resume := from.Encode(nil, nil, since, pageBytes); ; data, resume = from.Encode(resume, nil, since, pageBytes) {
		require.NoError(t, to.Merge(data))
		if resume == nil {
			return reached
		}
	}
}

// R5: in whatever order and by whichever way the routes of a history arrive, the newest win.
func TestTablesConvergeOnTheNewestRoutes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dice := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		all, present := history(dice, rapid.SampledFrom([]int{5, 10, 20, 50, 50, 200, 900}).Draw(t, "steps"))
		dice.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		tables, since := [2]*Table{New(), New()}, [2]uint64{}
		follow := func(i int) { since[i] = copyChanges(t, tables[1-i], tables[i], since[i], 1+dice.IntN(8000)) }
		for batch := range slices.Chunk(all, 1+dice.IntN(20)) {
			tables[dice.IntN(2)].Learn(batch...)
			if dice.IntN(4) == 0 {
				follow(dice.IntN(2))
			}
		}
		follow(0)
		follow(1)
		client := New()
		for _, want := range present {
			if client.Find(want.Range.End, true) == nil {
				require.NoError(t, client.Merge(tables[0].EncodeAround(want.Range.End, true)))
			}
			for _, table := range append(tables[:], client) {
				if got := table.Find(want.Range.Start, false); string(must(got.MarshalVT())) != string(must(want.MarshalVT())) {
					t.Fatalf("got %v, want %v", got, want)
				}
			}
		}
		before := tables[0].Sequence()
		follow(0)
		require.Equal(t, before, tables[0].Sequence(), "news must die down")
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func FuzzMerge(f *testing.F) {
	known := filled(300)
	data, _ := known.Encode(nil, nil, 0, 200)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		table, copied := filled(300), New()
		_ = table.Merge(data)
		copyChanges(t, table, copied, 0, 1000)
		require.Equal(t, table.Find(keyOf(7), false).String(), copied.Find(keyOf(7), false).String())
	})
}

func keyOf(i int) []byte { return fmt.Appendf(nil, "\x04shipment/%010d", i*1000) }

func filled(ranges int) *Table {
	table := New()
	for from := 0; from < ranges; from += 1000 {
		var routes []*wire.Route
		for i := from; i < min(from+1000, ranges); i++ {
			routes = append(routes, routeOf(uint64(i+1), string(keyOf(i)), string(keyOf(i+1)), 20, 1, 3))
		}
		table.Learn(routes...)
	}
	return table
}

const manyRanges = 500_000

func TestHalfAMillionRoutesAreSmall(t *testing.T) {
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before := heap()
	table := filled(manyRanges)
	each := (heap() - before) / manyRanges
	t.Logf("%d bytes a route", each)
	require.Less(t, each, uint64(128))

	since := table.Sequence()
	table.Move([]*wire.Move{{Range: 78, Start: keyOf(77), Holder: 2, Term: 4}})
	data, _ := table.Encode(nil, nil, since, 1<<20)
	require.Less(t, len(data), 100, "a follower gets only what has changed")
}

func BenchmarkTable(b *testing.B) {
	for _, ranges := range []int{1500, manyRanges} {
		table, keys := filled(ranges), make([][]byte, 1<<16)
		for i := range keys {
			keys[i] = keyOf(rand.IntN(ranges))
		}
		each := func(name string, do func(i int, key []byte)) {
			n := 0
			b.Run(fmt.Sprint(name, "/", ranges), func(b *testing.B) {
				for b.Loop() {
					n++
					do(n, keys[n%len(keys)])
				}
			})
		}
		each("find", func(_ int, key []byte) { table.Find(key, false) })
		each("lookup", func(_ int, key []byte) { table.EncodeAround(key, false) })
		each("move", func(n int, key []byte) {
			table.Move([]*wire.Move{{Range: table.Find(key, false).Range.Id, Start: key, Holder: 2, Term: uint64(n)}})
		})
		each("change", func(_ int, key []byte) {
			changed := table.Find(key, false).CloneVT()
			changed.Range.Generation++
			table.Learn(changed)
		})
		each("copy", func(int, []byte) { copyChanges(b, table, New(), 0, 64<<10) })
	}
}
