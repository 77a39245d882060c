package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// These keys are prefixes of each other, and hold the bytes that the encoding gives a meaning to.
var awkwardKeys = []string{
	"\x00", "\x00\x00", "a", "a\x00", "a\x00\x00\x00\x00\x00\x00\x00\x00\x01\x09", "a\x00\x01", "a\x00\xff",
	"a\x01", "a\x09", "ab", "b", "c", "d", "e", "f", "g", "h", "\xff",
}

func drawKey(t *rapid.T) string { return rapid.SampledFrom(awkwardKeys).Draw(t, "key") }

func drawSpan(t *rapid.T) span.Span {
	switch rapid.IntRange(0, 3).Draw(t, "kind of span") {
	case 0:
		return span.Key([]byte(drawKey(t)))
	case 1:
		return between(drawKey(t), drawKey(t))
	default:
		return everything
	}
}

func drawBudget(t *rapid.T, name string) int {
	return rapid.SampledFrom([]int{0, 0, 1, 2, 3, 7, 20, 100}).Draw(t, name)
}

// pair is an engine and a model that are given the same writes.
type pair struct {
	e   *Engine
	m   *model
	now hlc.Timestamp
	// importing is the undecided import, which may not have begun, and opened is where its rows go.
	importing uint64
	opened    hlc.Timestamp
}

func (p *pair) tick() hlc.Timestamp { p.now++; return p.now }

func (p *pair) drawTime(t *rapid.T) hlc.Timestamp {
	return p.now + 1 - rapid.Uint64Range(0, p.now+1).Draw(t, "age")
}

// value is unique, and sometimes long enough to give its version a block of its own.
func (p *pair) value(t *rapid.T) string {
	return fmt.Sprint(p.now) + strings.Repeat(".", rapid.SampledFrom([]int{0, 0, 5000}).Draw(t, "padding"))
}

func (p *pair) write(t *rapid.T) {
	commit(t, p.e, func(b *Batch) {
		for range rapid.IntRange(1, 6).Draw(t, "keys") {
			key := drawKey(t)
			for range rapid.SampledFrom([]int{1, 1, 1, 2, 12}).Draw(t, "versions") {
				v := version{Key: key, Timestamp: p.tick(), Deleted: rapid.Bool().Draw(t, "deleted")}
				if v.Deleted {
					b.Delete([]byte(key), v.Timestamp)
				} else {
					v.Value = p.value(t)
					b.Put([]byte(key), v.Timestamp, []byte(v.Value))
				}
				p.m.add(v)
			}
		}
	})
}

func drawSortedKeys(t *rapid.T) []string {
	keys := rapid.SliceOfDistinct(rapid.SampledFrom(awkwardKeys), rapid.ID).Draw(t, "keys")
	slices.Sort(keys)
	return keys
}

// store puts a row of the undecided import at ts, in place of any that it has for the key.
func (p *pair) store(block []byte, v version, ts hlc.Timestamp) []byte {
	block = rows.Append(block, rows.Entry{Key: []byte(v.Key), Value: []byte(v.Value), Timestamp: v.Timestamp, Deleted: v.Deleted})
	p.m.clear(span.Key([]byte(v.Key)), p.importing)
	v.Timestamp, v.Import = ts, p.importing
	p.m.add(v)
	return block
}

func (p *pair) ingest(t *rapid.T) {
	var block []byte
	p.opened = cmp.Or(p.opened, p.tick())
	for _, key := range drawSortedKeys(t) {
		block = p.store(block, version{Key: key, Value: p.value(t), Deleted: rapid.Bool().Draw(t, "dormant")}, p.opened)
	}
	form := rapid.SampledFrom([]string{"block", "table", "separate", "separate"}).Draw(t, "form")
	if len(block) == 0 || form == "block" {
		require.NoError(t, p.e.Ingest(block, p.opened, p.importing))
		return
	}
	table, err := p.e.Table(block, p.opened, p.importing)
	require.NoError(t, err)
	covered, err := blockSpan(block)
	require.NoError(t, err)
	if form == "separate" {
		require.NoError(t, p.e.IngestSeparate(table, "", covered, p.importing))
	} else {
		require.NoError(t, p.e.IngestTable(table, "", covered))
	}
}

func (p *pair) undecided() Undecided {
	return Undecided{Import: p.importing, Positions: []hlc.Timestamp{p.opened}}
}

// contests checks and returns those of the undecided import's keys that were written since it began.
func (p *pair) contests(t *rapid.T) (all []Contest) {
	o := ContestOptions{
		Undecided: p.undecided(), Outcomes: p.m.outcome, StoredAbove: p.opened,
		MaxBytes: drawBudget(t, "bytes"), MaxScanned: drawBudget(t, "scanned"),
	}
	for s := everything; s.Start != nil; {
		page, resume, err := p.e.Contests(s, o)
		require.NoError(t, err)
		all, s.Start = append(all, page...), resume
	}
	var want, got []string
	for _, key := range p.m.keys(everything) {
		if row, shown, found := p.m.contest(key, p.importing); found && shown.Timestamp > p.opened {
			want = append(want, fmt.Sprint(row, shown.Timestamp, !shown.Deleted))
		}
	}
	for _, c := range all {
		got = append(got, fmt.Sprint(fromEntry(c.Row), c.Shown, c.Live))
	}
	require.Equal(t, want, got)
	return all
}

func (p *pair) decide(t *rapid.T) {
	if rapid.Bool().Draw(t, "commit") {
		var block []byte
		p.tick()
		for _, c := range p.contests(t) {
			block = p.store(block, fromEntry(c.Row), p.now)
		}
		require.NoError(t, p.e.Ingest(block, p.now, p.importing))
		p.m.committed[p.importing] = p.tick()
	}
	if s := drawSpan(t); !s.Empty() {
		p.m.clear(s, p.importing)
		for !s.Empty() {
			left := p.leftovers(t, s, drawBudget(t, "scanned"))
			require.NoError(t, p.e.Clear(Clearing{
				Span: span.Span{Start: s.Start, End: left.End}, Import: p.importing, Outcomes: p.m.outcome,
				Search: left.Keys == nil, Keys: left.Keys, StoredAbove: max(p.opened, 1) - 1,
			}))
			s.Start = left.End
		}
	}
	p.importing, p.opened = p.importing+1, 0
}

func (p *pair) leftovers(t *rapid.T, s span.Span, maxScanned int) Leftovers {
	for o := (LeftoverOptions{Import: p.importing, StoredAbove: max(p.opened, 1) - 1, Outcomes: p.m.outcome, MaxScanned: maxScanned}); ; {
		left, err := p.e.Leftovers(s, o)
		require.NoError(t, err)
		if o.Searched = left.Searched; o.Searched.Key == nil {
			return left
		}
	}
}

func (p *pair) checkImport(t *rapid.T) {
	s := drawSpan(t)
	var want uint64
	for _, key := range p.m.keys(s) {
		if _, _, found := p.m.contest(key, p.importing); found {
			want++
		}
	}
	has, err := p.e.MayHaveRow(s, p.undecided(), math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, want > 0, has)
	for maxScanned := drawBudget(t, "scanned"); !s.Empty(); {
		left := p.leftovers(t, s, maxScanned)
		want, s.Start = want-left.Rows, left.End
	}
	require.Zero(t, want)
}

func (p *pair) collect(t *rapid.T) {
	s, threshold := drawSpan(t), p.drawTime(t)
	at := threshold + rapid.Uint64Range(0, 10).Draw(t, "above threshold")
	before := p.m.scan(everything, at)
	unchanged := func(Collection) {
		after, _ := scanAll(t, p.e, everything, ScanOptions{At: at, Outcomes: p.m.outcome})
		require.Equal(t, before, after)
	}
	if rapid.Bool().Draw(t, "in steps") {
		o := CollectOptions{Threshold: threshold, Outcomes: p.m.outcome, MaxBytes: 1 + 100*drawBudget(t, "bytes"), MaxScanned: 1 + drawBudget(t, "scanned")}
		collectInSteps(t, p.e, s, o, unchanged)
	} else {
		require.NoError(t, p.e.Collect(s, threshold, p.m.outcome))
	}
	p.m.collect(s, threshold)
	unchanged(Collection{})
}

// rearrange changes how the data is stored, and nothing else.
func (p *pair) rearrange(t *rapid.T) {
	switch s := drawSpan(t); rapid.IntRange(0, 3).Draw(t, "how") {
	case 0:
		require.NoError(t, p.e.db.Compact())
	case 1:
		snapshot := snapshotOf(t, p.e, s)
		require.NoError(t, p.e.Remove(s))
		staged, err := p.e.Stage(bytes.NewReader(snapshot), s)
		require.NoError(t, err)
		require.NoError(t, staged.Apply(s))
	default:
		require.NoError(t, p.e.Flush())
	}
}

func (p *pair) checkKey(t *rapid.T) {
	key, at := drawKey(t), p.drawTime(t)
	got, err := p.e.Get([]byte(key), at, p.m.outcome)
	require.NoError(t, err)
	require.Equal(t, p.m.get(key, at), fromEntry(got))

	var history []version
	for below, maxBytes := hlc.Timestamp(0), drawBudget(t, "bytes"); ; {
		page, resume, err := p.e.History([]byte(key), 0, at, below, maxBytes, p.m.outcome)
		require.NoError(t, err)
		if history, below = append(history, fromRows(page)...), resume; below == 0 {
			break
		}
	}
	require.Equal(t, untagged(p.m.history(key, at)), history)
}

func (p *pair) checkScan(t *rapid.T) {
	s, o := drawSpan(t), ScanOptions{
		At: p.drawTime(t), UncertainUntil: p.drawTime(t), Reverse: rapid.Bool().Draw(t, "reverse"), Outcomes: p.m.outcome,
		Limit: drawBudget(t, "limit"), MaxBytes: drawBudget(t, "bytes"), MaxScanned: drawBudget(t, "scanned"),
	}
	got, uncertain := scanAll(t, p.e, s, o)
	require.Equal(t, p.m.changed(s, o.At, o.UncertainUntil), uncertain != 0)
	changed, err := p.e.Changed(s, o.At, o.UncertainUntil, p.m.outcome)
	require.NoError(t, err)
	require.Equal(t, uncertain != 0, changed)
	if uncertain != 0 {
		require.True(t, o.At < uncertain && uncertain <= o.UncertainUntil)
		return
	}
	if o.Reverse {
		slices.Reverse(got)
	}
	require.Equal(t, p.m.scan(s, o.At), got)
}

func (p *pair) checkExport(t *rapid.T) {
	a, b := p.drawTime(t), p.drawTime(t)
	s, o := drawSpan(t), ExportOptions{
		Start: min(a, b), End: max(a, b), Introduce: rapid.Bool().Draw(t, "introduce"), Outcomes: p.m.outcome,
		MaxBytes: drawBudget(t, "bytes"), MaxScanned: drawBudget(t, "scanned"),
	}
	o.StoredAbove, o.OnlyWrites = o.Start, rapid.Bool().Draw(t, "only writes")
	for _, versions := range p.m.versions {
		for _, v := range versions {
			if p.m.committed[v.Import] > o.Start {
				o.StoredAbove, o.OnlyWrites = min(o.StoredAbove, v.Timestamp-1), false
			}
		}
	}
	got, _ := exportAll(t, p.e, s, o)
	require.Equal(t, p.m.export(s, o), got)
}

func (p *pair) checkExisting(t *rapid.T) {
	keys := drawSortedKeys(t)
	existing, err := p.e.Existing(blockOf(keys...), p.m.outcome)
	require.NoError(t, err)
	keys = slices.DeleteFunc(keys, func(key string) bool { return p.m.get(key, hlc.Max).Deleted })
	require.Equal(t, fmt.Sprintf("%q", keys), fmt.Sprintf("%q", existing))
}

// Every read agrees with a model, whatever the page sizes and however the data is stored.
func TestReadsMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		bulkBytes := rapid.SampledFrom([]int{1, 60, 0}).Draw(t, "bulk bytes")
		p := &pair{e: openOn(t, vfs.NewMem(), bulkBytes), m: newModel(), importing: 1}
		t.Repeat(map[string]func(*rapid.T){
			"write": p.write, "write more": p.write, "ingest": p.ingest, "decide": p.decide,
			"collect": p.collect, "rearrange": p.rearrange,
			"": func(t *rapid.T) {
				p.checkKey(t)
				p.checkScan(t)
				p.checkExport(t)
				p.checkExisting(t)
				p.checkImport(t)
			},
		})
	})
}

type record struct {
	Kind           uint32
	Key, ID, Value string
}

func recordsIn(t tester, e *Engine, kind uint32, s span.Span) (found []record) {
	require.NoError(t, e.Records(kind, s, func(key, id, value []byte) error {
		found = append(found, record{kind, string(key), string(id), string(value)})
		return nil
	}))
	return found
}

// A record belongs to the spans that hold its key, whatever bytes its key and ID have.
func TestRecordsMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		e := open(t)
		var want []record
		draw := func(t *rapid.T) (record, func(record) bool) {
			r := record{
				Kind: rapid.SampledFrom([]uint32{0, 7, 1 << 8, math.MaxUint32}).Draw(t, "kind"), Key: drawKey(t),
				ID: rapid.SampledFrom([]string{"", "\x00", "\x01", "\xff"}).Draw(t, "id"), Value: rapid.StringN(0, 2, -1).Draw(t, "value"),
			}
			return r, func(o record) bool { return o.Kind == r.Kind && o.Key == r.Key && o.ID == r.ID }
		}
		set := func(t *rapid.T) {
			r, same := draw(t)
			commit(t, e, func(b *Batch) { b.SetRecord(r.Kind, []byte(r.Key), []byte(r.ID), []byte(r.Value)) })
			want = append(slices.DeleteFunc(want, same), r)
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": set, "set again": set, "set more": set,
			"delete": func(t *rapid.T) {
				r, same := draw(t)
				commit(t, e, func(b *Batch) { b.DeleteRecord(r.Kind, []byte(r.Key), []byte(r.ID)) })
				want = slices.DeleteFunc(want, same)
			},
			"drop": func(t *rapid.T) {
				from, _ := draw(t)
				to, _ := draw(t)
				require.NoError(t, e.DropRecords(from.Kind, to.Kind))
				want = slices.DeleteFunc(want, func(r record) bool { return from.Kind <= r.Kind && r.Kind < to.Kind })
			},
			"replace": func(t *rapid.T) {
				replaced := drawSpan(t)
				kept := replaced.Intersect(drawSpan(t))
				staged, err := e.Stage(bytes.NewReader(snapshotOf(t, e, kept)), kept)
				require.NoError(t, err)
				require.NoError(t, staged.Apply(replaced))
				want = slices.DeleteFunc(want, func(r record) bool { return replaced.Contains([]byte(r.Key)) && !kept.Contains([]byte(r.Key)) })
			},
			"": func(t *rapid.T) {
				r, same := draw(t)
				value, err := e.Record(r.Kind, []byte(r.Key), []byte(r.ID))
				require.NoError(t, err)
				require.Equal(t, slices.ContainsFunc(want, same), value != nil)
				s := drawSpan(t)
				inSpan := slices.DeleteFunc(slices.Clone(want), func(o record) bool { return o.Kind != r.Kind || !s.Contains([]byte(o.Key)) })
				got := recordsIn(t, e, r.Kind, s)
				require.ElementsMatch(t, inSpan, got)
				require.True(t, slices.IsSortedFunc(got, func(a, b record) int { return slices.Compare([]string{a.Key, a.ID}, []string{b.Key, b.ID}) }))
			},
		})
	})
}
