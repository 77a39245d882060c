package backup

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

const alphabet = "abcdefgh"

// key returns the i-th key of the tests' key space, whose end is key(len(alphabet)).
func key(i int) []byte { return keys.User([]byte{alphabet[0] + byte(i)}) }

func between(from, to int) span.Span { return span.Span{Start: key(from), End: key(to)} }

// source stands in for a cluster: a real storage engine behind made-up range bounds.
type source struct {
	*mvcc.Engine
	outcomes map[uint64]hlc.Timestamp
	bounds   []int                        // where ranges start
	cleared  [len(alphabet)]hlc.Timestamp // when an import was last cleared from each key
}

func newSource(t require.TestingT) *source {
	engine, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "data", MemTableBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return &source{Engine: engine, outcomes: map[uint64]hlc.Timestamp{}}
}

func (s *source) write(t require.TestingT, i int, at hlc.Timestamp, value []byte) {
	batch := s.NewBatch()
	defer batch.Close()
	if value == nil {
		batch.Delete(key(i), at)
	} else {
		batch.Put(key(i), at, value)
	}
	require.NoError(t, batch.Commit())
}

func (s *source) Do(_ context.Context, req *wire.Request) (*wire.Response, error) {
	x, piece, first := req.Export, req.Span(), int(req.Key[1]-alphabet[0])
	cleared := func(i int) bool { return i < len(alphabet) && s.cleared[i] > x.Start }
	for i := first + 1; i < len(alphabet); i++ {
		if slices.Contains(s.bounds, i) || cleared(i) != cleared(first) {
			piece = piece.Intersect(between(first, i))
			break
		}
	}
	introduce := x.Introduce || x.Below == 0 && cleared(first)
	page, err := s.Export(piece, mvcc.ExportOptions{
		Start: x.Start, End: x.End, Below: x.Below, Introduce: introduce, MaxBytes: int(x.MaxBytes), MaxScanned: int(x.MaxScanned),
		Outcomes: func(id uint64) hlc.Timestamp { return s.outcomes[id] },
	})
	if page.Resume == nil && !bytes.Equal(piece.End, req.End) {
		page.Resume = piece.End
	}
	return &wire.Response{Block: page.Block, Resume: page.Resume, ResumeBelow: page.ResumeBelow, Introduced: introduce}, err
}

// addLink does what a job does. Two workers take turns, changing at each of cuts.
func addLink(t require.TestingT, from ranges, to blob.Store, limits Limits, want span.Set, full bool, end hlc.Timestamp, statuses chain.Statuses, cuts []int) chain.Link {
	ctx := context.Background()
	catalog, err := archive.Load(ctx, to)
	require.NoError(t, err)
	draft, err := catalog.Draft("cluster", want, full)
	require.NoError(t, err)
	draft.Job, draft.End, draft.Ledger = rand.Uint64(), end, statuses
	prefix := chain.DataPrefix(draft.Job)
	var shares [2][]*wire.ExportSpan
	worker := 0
	for i := range len(alphabet) {
		s := between(i, i+1)
		if slices.Contains(cuts, i) {
			worker = 1 - worker
		}
		introduce, share := chain.Overlaps(chainpb.Set(draft.Introduced), s), shares[worker]
		switch last := len(share) - 1; {
		case !chain.Overlaps(chainpb.Set(draft.Scope), s):
		case last >= 0 && share[last].Introduce == introduce && bytes.Equal(share[last].Span.End, s.Start):
			share[last].Span.End = s.End
		default:
			shares[worker] = append(share, &wire.ExportSpan{Span: &chainpb.Span{Start: s.Start, End: s.End}, Introduce: introduce})
		}
	}
	var calls []*wire.ExportSpansResponse
	for _, spans := range shares {
		resp, err := exportSpans(ctx, from, to, limits, &wire.ExportSpansRequest{Prefix: uniqueName(prefix), Start: draft.Start, End: end, Spans: spans, InlineBytes: uint32(limits.InlineBytes)}, func() {})
		require.NoError(t, err)
		calls = append(calls, resp)
	}
	require.NoError(t, complete(ctx, draft, calls, to, uniqueName(prefix), limits.Pack))
	link, err := archive.Publish(ctx, to, draft)
	require.NoError(t, err)
	return link
}

// restored merges a plan unit by unit, as a restore does.
func restored(t require.TestingT, store blob.Store, plan *chainpb.Plan, unitBytes uint64) map[string]string {
	units, err := archive.Units(context.Background(), store, plan, unitBytes)
	require.NoError(t, err)
	state, last := map[string]string{}, ""
	add := func(e *rows.Entry) {
		require.Greater(t, string(e.Key), last)
		state[string(e.Key)], last = string(e.Value), string(e.Key)
	}
	take := func(s *sheet.Sheet) bool {
		var sum fingerprint.Sum
		for e := range s.LiveRows {
			add(e)
			sum.Add(keys.Bare(e.Key), e.Value)
		}
		require.Equal(t, sum, s.Sum)
		return true
	}
	for _, unit := range units {
		for e, err := range archive.StateInSheets(context.Background(), store, chain.Clip(plan, unit.Span), take) {
			require.NoError(t, err)
			require.Zero(t, e.Import)
			add(&e)
		}
	}
	return state
}

// world runs a random history on a source, and keeps what users were promised in plain maps.
type world struct {
	*source
	store blob.Store
	now   hlc.Timestamp

	// The undecided import, if id is not zero.
	id       uint64
	from, to int
	pending  map[string]string

	states  []map[string]string     // by timestamp
	history map[string][]rows.Entry // newest first
	links   []chain.Link
	kept    hlc.Timestamp // earlier times may have expired
}

func (w *world) tick() {
	w.now++
	w.states = append(w.states, maps.Clone(w.states[w.now-1]))
}

func (w *world) record(k string, value []byte) {
	if w.states[w.now][k] = string(value); value == nil {
		delete(w.states[w.now], k)
	}
	w.history[k] = slices.Insert(w.history[k], 0, rows.Entry{Value: value, Timestamp: w.now, Deleted: value == nil})
}

func drawSpan(t *rapid.T) (from, to int) {
	from = rapid.IntRange(0, len(alphabet)-1).Draw(t, "from")
	return from, rapid.IntRange(from+1, len(alphabet)).Draw(t, "to")
}

func drawBounds(t *rapid.T) []int {
	return rapid.SliceOfN(rapid.IntRange(1, len(alphabet)), 0, 4).Draw(t, "bounds")
}

func (w *world) transact(t *rapid.T) {
	w.tick()
	for _, i := range rapid.SliceOfNDistinct(rapid.IntRange(0, len(alphabet)-1), 1, 4, rapid.ID).Draw(t, "keys") {
		if w.id != 0 && w.from <= i && i < w.to {
			continue
		}
		value := rapid.SampledFrom([][]byte{nil, {}, fmt.Appendf(nil, "put at %040d", w.now)}).Draw(t, "value")
		w.write(t, i, w.now, value)
		w.record(string(key(i)), value)
	}
}

func (w *world) ingest(t *rapid.T) {
	w.tick()
	if w.id == 0 {
		w.id, w.pending = w.now, map[string]string{}
		w.from, w.to = drawSpan(t)
		w.outcomes[w.id] = 0
	}
	var block []byte
	for i := w.from; i < w.to; i++ {
		if rapid.Bool().Draw(t, "imported") {
			w.pending[string(key(i))] = fmt.Sprint("import ", w.id)
			block = rows.Append(block, rows.Entry{Key: key(i), Value: []byte(w.pending[string(key(i))])})
		}
	}
	require.NoError(t, w.Ingest(block, w.id, w.id))
}

func (w *world) decide(t *rapid.T) {
	w.tick()
	switch {
	case w.id == 0:
	case rapid.Bool().Draw(t, "commit"):
		w.outcomes[w.id] = w.now
		for k, value := range w.pending {
			w.record(k, []byte(value))
		}
	default:
		require.NoError(t, w.ClearImport(between(w.from, w.to), w.id, nil))
		for i := w.from; i < w.to; i++ {
			w.cleared[i] = w.now
		}
	}
	w.id = 0
}

func (w *world) backUp(t *rapid.T) {
	w.tick()
	w.bounds = drawBounds(t)
	limits := Limits{
		PageBytes: rapid.IntRange(1, 80).Draw(t, "page"), PageScanned: rapid.IntRange(1, 12).Draw(t, "scanned"),
		Pack: drawPackLimits(t), InlineBytes: rapid.IntRange(0, 300).Draw(t, "inline"),
	}
	want := span.Set{between(0, len(alphabet))}
	if rapid.IntRange(0, 3).Draw(t, "narrow") == 3 {
		want = span.Set{between(drawSpan(t))}
	}
	full := rapid.IntRange(0, 7).Draw(t, "full") == 7
	w.links = append(w.links, addLink(t, w.source, w.store, limits, want, full, w.now, chain.NewStatuses(w.outcomes), drawBounds(t)))
}

func drawPackLimits(t *rapid.T) pack.Limits {
	return pack.Limits{
		BlockBytes: rapid.OneOf(rapid.IntRange(1, 80), rapid.Just(300)).Draw(t, "block"), ObjectBytes: rapid.IntRange(1, 400).Draw(t, "object"),
		IndexRefs: rapid.IntRange(2, 10).Draw(t, "index"),
		Layout:    rapid.SampledFrom([]pack.Layout{{}, {Sheets: true}, {Sheets: true, StateBytes: 1}, {Sheets: true, StateBytes: 70}, {Sheets: true, StateBytes: 300}}).Draw(t, "layout"),
	}
}

// compact merges what a compaction would merge next or, since any run must be safe, a random one.
func (w *world) compact(t *rapid.T) {
	ctx := t.Context()
	catalog, err := archive.Load(ctx, w.store)
	require.NoError(t, err)
	if len(catalog) == 0 {
		return
	}
	c := rapid.SampledFrom(catalog).Draw(t, "chain")
	runs := c.Compactions()
	if bottom, last := c.Links[0].Link, c.Last().Link; last > bottom && rapid.Bool().Draw(t, "any run") {
		first := rapid.IntRange(0, len(c.Links)-2).Draw(t, "first")
		if runs = []chain.Run{{First: c.Links[first].Run().First, Last: rapid.SampledFrom(c.Links[first+1:]).Draw(t, "last").Link}}; first == 0 {
			runs[0].First = 0
		}
	}
	for _, run := range runs {
		if m, plan := c.DraftMerged(run); !c.Settles(chain.MergedName(m)) {
			w.merge(t, m, plan, false)
			require.NoError(t, w.store.Put(ctx, chain.MergedName(m), chain.Encode(m)))
		}
	}
}

// join joins any run that introduces nothing after its first link, and may leave what that replaces.
func (w *world) join(t *rapid.T) {
	ctx := t.Context()
	catalog, err := archive.Load(ctx, w.store)
	require.NoError(t, err)
	if len(catalog) == 0 {
		return
	}
	if c := rapid.SampledFrom(catalog).Draw(t, "chain"); len(c.Links) > 2 {
		rest := c.Links[rapid.IntRange(1, len(c.Links)-2).Draw(t, "first"):]
		n := 1
		for most := rapid.IntRange(2, len(rest)).Draw(t, "links"); n < most && len(rest[n].Introduced) == 0; {
			n++
		}
		if n > 1 {
			joined, plan := c.DraftJoined(chain.Run{First: rest[0].Run().First, Last: rest[n-1].Link})
			m := &chainpb.Merged{}
			w.merge(t, m, plan, true)
			joined.Job, joined.Root, joined.Bytes, joined.Writers, joined.Made = m.Job, m.Root, m.Bytes, m.Writers, w.now
			require.NoError(t, w.store.Put(ctx, chain.Link{Manifest: joined}.Name(), chain.Encode(joined)))
		}
	}
	require.NoError(t, archive.Prune(ctx, w.store, rapid.Uint64Range(0, w.now).Draw(t, "made by"), w.now, nil, archive.ReadBackHere(ctx, w.store)))
}

func (w *world) merge(t *rapid.T, m *chainpb.Merged, plan *chainpb.Plan, join bool) {
	ctx := t.Context()
	m.Job = rand.Uint64()
	requests, err := unitRequests(ctx, w.store, m, plan, rapid.Uint64Range(1, 300).Draw(t, "unit"))
	require.NoError(t, err)
	var calls []*wire.ExportSpansResponse
	for _, req := range requests {
		req.Plan, req.Join = chain.Clip(plan, req.Span.Span()), join
		call, err := compactUnit(ctx, w.store, w.store, drawPackLimits(t), req)
		require.NoError(t, err)
		calls = append(calls, call)
	}
	require.NoError(t, completeMerged(ctx, m, plan, calls, w.store, drawPackLimits(t)))
}

// expire checks that a preview tells what then happens, and that no object is left which nothing refers to.
func (w *world) expire(t *rapid.T) {
	if len(w.links) == 0 {
		return
	}
	ctx := t.Context()
	x := archive.Expiry{
		Before:   rapid.Uint64Range(0, w.now).Draw(t, "before"),
		Settled:  func(uint64, chain.Catalog, []uint32) (bool, error) { return false, nil },
		ReadBack: archive.ReadBackHere(ctx, w.store),
		Rebase: func(c *chain.Chain, link uint32, check func(*chainpb.Manifest) error) error {
			base, plan := c.DraftBase(link)
			m := &chainpb.Merged{}
			w.merge(t, m, plan, false)
			base.Job, base.Root, base.Bytes, base.Writers = m.Job, m.Root, m.Bytes, m.Writers
			require.NoError(t, check(base))
			return w.store.Put(ctx, chain.ID{Chain: c.Number, Link: link}.BaseName(), chain.Encode(base))
		},
	}
	preview, err := x.Run(ctx, w.store)
	require.NoError(t, err)
	x.Apply, w.kept = true, max(w.kept, x.Before)
	result, err := x.Run(ctx, w.store)
	require.NoError(t, err)
	require.Equal(t, preview.Swept, result.Swept)
	require.Equal(t, fmt.Sprint(preview.Kept.Windows(nil)), fmt.Sprint(result.Kept.Windows(nil)))

	require.NoError(t, archive.Prune(ctx, w.store, w.now, w.now, nil, archive.ReadBackHere(ctx, w.store)))
	report, err := archive.Verify(ctx, w.store)
	require.NoError(t, err)
	for object, err := range w.store.List(ctx, chain.ObjectsPrefix) {
		require.NoError(t, err)
		report.Bytes -= uint64(object.Size)
	}
	require.Zero(t, report.Bytes)
}

// drawStore returns a store that may be striped, and may be encrypted.
func drawStore(t *rapid.T) blob.Store {
	options := rapid.SampledFrom([]string{"", "?encrypt=true", "?endpoint=http://a&endpoint=http://b"}).Draw(t, "options")
	open := func(context.Context, string) (blob.Store, error) { return blobtest.NewMemory().Store(), nil }
	store, err := archive.Opener(open, func() ([][]byte, error) { return [][]byte{make([]byte, 32)}, nil })(t.Context(), "s3://test"+options)
	require.NoError(t, err)
	return store
}

func (w *world) checkRestore(t *rapid.T, catalog chain.Catalog, at hlc.Timestamp) {
	want := between(0, len(alphabet))
	if rapid.Bool().Draw(t, "part") {
		want = between(drawSpan(t))
	}
	plan, err := catalog.Plan(at, span.Set{want})
	if !slices.ContainsFunc(w.links, func(l chain.Link) bool {
		return l.Start <= at && at <= l.End && len(chainpb.Set(l.Scope).Gaps(want)) == 0
	}) || at < w.kept && err != nil {
		require.True(t, api.HasCode(err, api.Code_NOT_COVERED), "at %d: %v", at, err)
		return
	}
	require.NoError(t, err)
	expected := maps.Clone(w.states[at])
	maps.DeleteFunc(expected, func(k, _ string) bool { return !want.Contains([]byte(k)) })
	require.Equal(t, expected, restored(t, w.store, plan, rapid.Uint64Range(1, 300).Draw(t, "unit")), "at %d", at)

	row, err := archive.Get(t.Context(), w.store, chain.Clip(plan, span.Key(want.Start)))
	require.NoError(t, err)
	value, live := expected[string(want.Start)]
	require.True(t, live == (row != nil) && (!live || value == string(row.Value)), "get at %d", at)
}

// checkQueries compares histories and a diff, for the keys that have been backed up from the start.
func (w *world) checkQueries(t *rapid.T, catalog chain.Catalog) {
	for i := range len(alphabet) {
		only := span.Set{span.Key(key(i))}
		if !slices.EqualFunc(catalog.Windows(only), []*api.Window{{End: w.now}}, func(a, b *api.Window) bool { return a.Start == b.Start && a.End == b.End }) {
			continue
		}
		var got []rows.Entry
		for e, err := range archive.History(t.Context(), w.store, catalog, key(i), chain.Latest) {
			require.NoError(t, err)
			got = append(got, rows.Entry{Value: bytes.Clone(e.Value), Timestamp: e.Timestamp, Deleted: e.Deleted})
		}
		require.Equal(t, fmt.Sprint(w.history[string(key(i))]), fmt.Sprint(got))

		at := rapid.Uint64Range(0, w.now).Draw(t, "since")
		since, err := catalog.Plan(at, only)
		require.NoError(t, err)
		until, err := catalog.Plan(chain.Latest, only)
		require.NoError(t, err)
		changes := 0
		for _, err := range archive.Diff(t.Context(), w.store, since, until) {
			require.NoError(t, err)
			changes++
		}
		before, was := w.states[at][string(key(i))]
		after, is := w.states[w.now][string(key(i))]
		require.Equal(t, was != is || before != after, changes == 1)
	}
}

// P7, B4, B6, B7, B8, B9, B12: whatever the range bounds, the sizes of pages, blocks, objects and units, and the
// times of backups, compactions, joins and expiries, a chain gives the committed state at every time that it covers, and
// refuses others.
func TestSplitsPagesBackupTimesAndCompactionNeverChangeARestore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{
			source: newSource(t), store: drawStore(t),
			states: []map[string]string{{}}, history: map[string][]rows.Entry{},
		}
		defer w.Close()
		t.Repeat(map[string]func(*rapid.T){
			"transact": w.transact, "ingest": w.ingest, "decide": w.decide, "back up": w.backUp,
			"back up twice": func(t *rapid.T) { w.backUp(t); w.transact(t); w.backUp(t) },
			"compact":       w.compact, "join": w.join, "expire": w.expire,
		})
		w.backUp(t)
		catalog, err := archive.Load(t.Context(), w.store)
		require.NoError(t, err)
		for at := range w.now + 2 {
			w.checkRestore(t, catalog, at)
		}
		w.checkQueries(t, catalog)
		_, err = archive.Verify(t.Context(), w.store)
		require.NoError(t, err)
	})
}
