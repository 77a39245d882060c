package mvcc

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// rangeState is what a range keeps in a local for compactions to find.
type rangeState struct {
	Oldest    hlc.Timestamp
	Committed map[uint64]hlc.Timestamp
}

var stateName = []byte("state")

// sievedPair is a pair whose engine drops garbage in compactions, and whose model does not.
type sievedPair struct {
	pair
	oldest hlc.Timestamp
	// forgotten is the last of the imports whose rows have all been settled.
	forgotten uint64
}

func (p *sievedPair) remembered(id uint64) hlc.Timestamp {
	if id <= p.forgotten {
		return 0
	}
	return p.m.committed[id]
}

func storedHorizons(locals LocalsFunc) (horizons []Horizon) {
	_ = locals(stateName, func(_, value []byte) error {
		var state rangeState
		err := json.Unmarshal(value, &state)
		horizons = []Horizon{{everything, state.Oldest, func(id uint64) hlc.Timestamp { return state.Committed[id] }}}
		return err
	})
	return horizons
}

func (p *sievedPair) saveState(t *rapid.T) {
	committed := maps.Clone(p.m.committed)
	maps.DeleteFunc(committed, func(id uint64, _ hlc.Timestamp) bool { return id <= p.forgotten })
	state, err := json.Marshal(rangeState{p.oldest, committed})
	require.NoError(t, err)
	commit(t, p.e, func(b *Batch) { b.SetLocal(Local{Name: stateName, Value: state}) })
}

func (p *sievedPair) age(t *rapid.T) {
	p.oldest = p.now - rapid.Uint64Range(0, p.now-p.oldest).Draw(t, "history")
	p.saveState(t)
}

func (p *sievedPair) collect(t *rapid.T) {
	s := drawSpan(t)
	o := CollectOptions{Threshold: p.oldest, Outcomes: p.remembered, MaxBytes: 1 + 100*drawBudget(t, "bytes"), MaxScanned: 1 + drawBudget(t, "scanned")}
	collectInSteps(t, p.e, s, o, func(Collection) {})
	p.m.collect(s, p.oldest)
}

// settle has the range forget its earliest import, if that is old enough.
func (p *sievedPair) settle(t *rapid.T) {
	id := p.forgotten + 1
	if id == p.importing || p.m.committed[id] > p.oldest {
		return
	}
	settling := func(other uint64) hlc.Timestamp { return map[uint64]hlc.Timestamp{id: p.m.committed[id]}[other] }
	require.NoError(t, p.e.CollectAndSettle(Collection{Span: everything}, p.oldest, p.remembered, settling))
	p.m.collect(everything, p.oldest)
	if settling(id) != 0 {
		p.m.clear(everything, id)
	}
	p.forgotten = id
	p.saveState(t)
}

// rewind takes back the latest writes, as a standby does when it is promoted.
func (p *sievedPair) rewind(t *rapid.T) {
	to := rapid.Uint64Range(p.oldest, p.now).Draw(t, "back to")
	var names []byte
	for _, key := range slices.Sorted(maps.Keys(p.m.versions)) {
		p.m.versions[key] = slices.DeleteFunc(p.m.versions[key], func(v version) bool {
			taken := v.Import == 0 && v.Timestamp > to
			if taken {
				names = rows.Append(names, rows.Entry{Key: []byte(key), Timestamp: v.Timestamp})
			}
			return taken
		})
	}
	require.NoError(t, p.e.Rewind(everything, names))
}

func (p *sievedPair) copy(t *rapid.T) {
	s := drawSpan(t)
	staged, err := p.e.Stage(bytes.NewReader(snapshotOf(t, p.e, s)), s)
	require.NoError(t, err)
	require.NoError(t, staged.Apply(s))
}

func (p *sievedPair) compact(t *rapid.T) {
	if rapid.Bool().Draw(t, "flush") {
		require.NoError(t, p.e.Flush())
	}
	// The number of runs depends on the compactor too, so a draw must not. Negative ones count from the lowest.
	a, b := rapid.IntRange(-3, 6).Draw(t, "run"), rapid.IntRange(-3, 6).Draw(t, "other run")
	require.NoError(t, p.e.db.CompactRuns(func(runs int) (first, target int) {
		a, b := (a+runs)%runs, (b+runs)%runs
		return min(a, b), max(a, b)
	}))
}

// No read from the oldest time on changes, whichever runs are merged and whatever those above them have erased.
func TestCompactionsOfAnyRunsChangeNoRead(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		bulkBytes := rapid.SampledFrom([]int{60, 0}).Draw(t, "bulk bytes")
		p := &sievedPair{pair: pair{e: openOn(t, vfs.NewMem(), bulkBytes), m: newModel(), importing: 1}}
		p.e.CollectInCompactions(storedHorizons)
		t.Repeat(map[string]func(*rapid.T){
			"write": p.write, "ingest": p.ingest, "decide": func(t *rapid.T) { p.decide(t); p.saveState(t) },
			"age": p.age, "collect": p.collect, "settle": p.settle, "rewind": p.rewind, "copy": p.copy,
			"compact": p.compact, "compact more": p.compact, "compact again": p.compact,
			"": func(t *rapid.T) {
				for _, at := range []hlc.Timestamp{p.oldest, p.now} {
					got, _ := scanAll(t, p.e, everything, ScanOptions{At: at, Outcomes: p.remembered})
					require.Equal(t, p.m.scan(everything, at), got)
				}
				// A get would release a committed import's run, so most steps have none.
				if rapid.IntRange(0, 3).Draw(t, "gets") == 0 {
					p.checkGets(t)
				}
			},
		})
		p.checkStored(t)
	})
}

func (p *sievedPair) checkGets(t *rapid.T) {
	for _, key := range awkwardKeys {
		got, err := p.e.Get([]byte(key), p.now, p.remembered)
		require.NoError(t, err)
		want := p.m.get(key, p.now)
		require.Equal(t, want.Deleted, got.Deleted)
		require.Equal(t, want.Value, string(got.Value))
	}
}

// checkStored makes sure that replicas end the same, whatever each one's compactions have dropped.
func (p *sievedPair) checkStored(t *rapid.T) {
	require.NoError(t, p.e.Collect(everything, p.oldest, p.remembered))
	p.m.collect(everything, p.oldest)
	var want, got []version
	for _, key := range p.m.keys(everything) {
		want = append(want, p.m.versions[key]...)
	}
	c := p.e.spanCursor(everything)
	for c.first(); c.valid; c.next() {
		got = append(got, fromEntry(c.Entry))
	}
	require.NoError(t, c.close())
	require.Equal(t, want, got)
}
