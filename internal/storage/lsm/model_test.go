package lsm

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
	"github.com/tallowmere/waybill/test/bubble"
)

var seeds = flag.Int("seeds", 6, "how many random histories to run")

func openOn(t testing.TB, fs vfs.FS, bufferBytes int64) *DB {
	db, err := Open(Options{FS: fs, Dir: "tree", CacheBytes: 4 * bufferBytes, BufferBytes: bufferBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return db
}

type name struct {
	key string
	ts  uint64
}

type row struct {
	name
	value string
}

func compareNames(a, b name) int {
	return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(b.ts, a.ts))
}

// model is a tree in the plainest form.
type model map[name]string

func (m model) rows(s span.Span, above uint64) (all []row) {
	for n, value := range m {
		if n.key >= string(s.Start) && n.key < string(s.End) && (above == 0 || n.ts > above) {
			all = append(all, row{n, value})
		}
	}
	slices.SortFunc(all, func(a, b row) int { return compareNames(a.name, b.name) })
	return all
}

// versions appends the entries at or below ts of the iterator's key.
func versions(all []row, it *Iterator, ts uint64) []row {
	for e := it.Version(ts); e != nil; e = it.Version(e.Timestamp() - 1) {
		if all = append(all, row{name{string(e.Key()), e.Timestamp()}, string(e.Value())}); e.Timestamp() == 0 {
			break
		}
	}
	return all
}

func read(v View, s span.Span, above uint64) (all []row, err error) {
	it := v.Scan(s, above)
	for ok := it.SeekGE(nil); ok; ok = it.Next() {
		all = versions(all, it, entry.Latest)
	}
	return all, it.Close()
}

// history gives a tree and a model the same random writes, while the disk fails and the power is cut.
type history struct {
	*testing.T
	*rand.Rand
	db    *DB
	model model
	keys  int
	// separate has what each owner was given. A row is still in its run if the model has that value.
	separate map[uint64]model
	owners   uint64
	// Each change but an ingest stores its number under stepKey. states has what each number must come with.
	step    int
	states  map[string][]model
	durable atomic.Int64
	// Each call to the disk fails one time in failing, unless that is zero.
	failing atomic.Int64

	mu   sync.Mutex
	cuts []powerCut
}

type powerCut struct {
	disk    vfs.FS
	durable int64
}

var stepKey = name{key: "a step"}

// key draws keys that are prefixes of each other, or differ only after long common stretches.
func (h *history) key() []byte {
	n := h.IntN(1 + h.IntN(h.keys))
	return fmt.Appendf(nil, "k%d%s%d%s", n%3, strings.Repeat("/long", n%4), n/12, []string{"", "", "\x00", "\x00\x00\x00\x00\x00\x00\x00\x00x"}[h.IntN(4)])
}

func (h *history) name() name {
	n := name{key: string(h.key())}
	if n.key[1] != '0' {
		n.ts = uint64(1 + h.IntN(1+h.step/4))
	}
	return n
}

func (h *history) value() string {
	return fmt.Sprintf("%x%s", h.Uint64(), strings.Repeat(".", []int{0, 0, 0, 0, 10, 10, 40, 600}[h.IntN(8)]))
}

func (h *history) span() span.Span {
	a, b := h.key(), h.key()
	if h.IntN(3) > 0 {
		return span.Prefix(a[:len(a)-h.IntN(2)])
	}
	return span.Span{Start: slices.MinFunc([][]byte{a, b}, bytes.Compare), End: slices.MaxFunc([][]byte{a, b}, bytes.Compare)}
}

func (h *history) nextStep() *Batch {
	h.step++
	h.model[stepKey] = fmt.Sprintf("%06d", h.step)
	var b Batch
	b.Set([]byte(stepKey.key), 0, []byte(h.model[stepKey]))
	return &b
}

func (h *history) remember() {
	h.states[h.model[stepKey]] = append(h.states[h.model[stepKey]], maps.Clone(h.model))
}

func (h *history) write() {
	b := h.nextStep()
	for range 1 + h.IntN(30) {
		if n := h.name(); h.IntN(4) == 0 {
			b.Erase([]byte(n.key), n.ts)
			delete(h.model, n)
		} else {
			h.model[n] = h.value()
			b.Set([]byte(n.key), n.ts, []byte(h.model[n]))
		}
	}
	if h.IntN(20) == 0 {
		for _, r := range h.model.rows(h.span(), 0) {
			b.Erase([]byte(r.key), r.ts)
			delete(h.model, r.name)
		}
	}
	if h.IntN(10) == 0 {
		require.NoError(h, h.db.CommitApart(b))
	} else {
		require.NoError(h, h.db.Commit(b))
	}
	h.remember()
}

func (h *history) newRows(s span.Span) []row {
	fresh := model{}
	for range h.IntN(300) {
		fresh[h.name()] = h.value()
	}
	return fresh.rows(s, 0)
}

// retry repeats a call for as long as it meets an injected failure.
func (h *history) retry(call func() error) {
	for err := call(); err != nil; err = call() {
		require.ErrorIs(h, err, syscall.ENOSPC)
	}
}

func (h *history) replace() {
	spans, b := span.NewSet(h.span(), h.span()), h.nextStep()
	var fresh []row
	for _, s := range spans {
		maps.DeleteFunc(h.model, func(n name, _ string) bool { return s.Contains([]byte(n.key)) })
		fresh = append(fresh, h.newRows(s)...)
	}
	h.retry(func() error {
		tables := h.db.NewBuilder()
		defer tables.Discard()
		for _, r := range fresh {
			h.model[r.name] = r.value
			if err := tables.Add(entry.Append(nil, []byte(r.key), r.ts, []byte(r.value))); err != nil {
				return err
			}
		}
		return h.db.Replace(spans, tables, b)
	})
	h.remember()
	h.durable.Store(int64(h.step))
}

func (h *history) ingest() {
	if fresh := h.newRows(h.span()); len(fresh) > 0 {
		h.retry(func() error { return h.db.Ingest(tableOf(h, h.db, fresh), "") })
		h.ingested(fresh)
	}
}

func tableOf(t testing.TB, db *DB, all []row) []byte {
	var file bytes.Buffer
	w := table.NewWriter(&file, db.BlockBytes())
	for _, r := range all {
		w.Add(entry.Append(nil, []byte(r.key), r.ts, []byte(r.value)))
	}
	_, err := w.Finish()
	require.NoError(t, err)
	return file.Bytes()
}

// owner draws one of the latest three that have not been released.
func (h *history) owner() uint64 {
	for len(h.separate) < 3 {
		h.owners++
		h.separate[h.owners] = model{}
	}
	return slices.Sorted(maps.Keys(h.separate))[h.IntN(3)]
}

// ingestSeparate mostly takes a timestamp that later writes will use, and sometimes one that earlier ones have.
func (h *history) ingestSeparate() {
	id, ts, rows := h.owner(), uint64(2+h.step/4), model{}
	if h.IntN(3) == 0 {
		ts = 1 + h.Uint64N(ts)
	}
	for _, r := range h.newRows(h.span()) {
		rows[name{r.key, ts}] = r.value
	}
	fresh := rows.rows(Everything, 0)
	for len(fresh) > 0 {
		_, err := h.db.IngestSeparate(tableOf(h, h.db, fresh), "", id)
		if err == nil {
			maps.Copy(h.separate[id], rows)
			h.ingested(fresh)
		}
		if err == nil || errors.Is(err, ErrNotSeparate) {
			return
		}
		require.ErrorIs(h, err, syscall.ENOSPC)
	}
}

// without returns the model less what an owner's run has in a span.
func (h *history) without(id uint64, s span.Span) model {
	rest := maps.Clone(h.model)
	maps.DeleteFunc(rest, func(n name, value string) bool { return s.Contains([]byte(n.key)) && h.separate[id][n] == value })
	return rest
}

func (h *history) decide() {
	id := h.owner()
	v := h.db.Pin()
	v.PassOver(func(other uint64) bool { return other == id })
	h.check(v, h.without(id, Everything))
	v.Close()
	if h.IntN(2) == 0 {
		h.db.Release(func(other uint64) bool { return other == id }, func(span.Span) {})
		delete(h.separate, id)
		return
	}
	s := []span.Span{h.span(), modelled}[h.IntN(2)]
	h.db.Drop(s, id)
	h.model = h.without(id, s)
	h.remember()
}

func (h *history) ingested(fresh []row) {
	for _, r := range fresh {
		h.model[r.name] = r.value
	}
	// The table may be durable before earlier batches are, so it may come with any step since the last durable one.
	for step := h.durable.Load(); step <= int64(h.step); step++ {
		id := fmt.Sprintf("%06d", step)
		ahead := maps.Clone(h.states[id][len(h.states[id])-1])
		for _, r := range fresh {
			ahead[r.name] = r.value
		}
		h.states[id] = append(h.states[id], ahead)
	}
}

// modelled leaves out the ballast.
var modelled = span.Span{Start: Everything.Start, End: []byte("z")}

// addBallast gives most trees with a small buffer so large a lowest level that their writes pass through one or more tiers.
func (h *history) addBallast(bufferBytes int64) {
	if size := bufferBytes * []int64{0, 80, 400, 1000}[h.IntN(4)]; size > 0 && size < 1<<20 {
		ingestNoise(h, h.db, modelled.End, size)
	}
}

func (h *history) flush() {
	h.retry(h.db.Flush)
	h.durable.Store(int64(h.step))
}

func (h *history) same(want, got []row, err error) {
	if err != nil {
		require.ErrorIs(h, err, syscall.ENOSPC)
	} else if !slices.Equal(want, got) {
		require.Equal(h, want, got, "at step %d", h.step)
	}
}

func (h *history) check(v View, m model) {
	s, above := h.span(), uint64(h.IntN(2)*h.IntN(1+h.step/4))
	got, err := read(v, s, above)
	h.same(m.rows(s, above), got, err)

	// One iterator seeks back and forth, and reads each key from some time on.
	all, it := m.rows(s, 0), v.Scan(s, 0)
	var want []row
	got = nil
	for range 3 {
		from, ts := h.key(), h.name().ts
		wanted := func(before bool) []row {
			return slices.DeleteFunc(slices.Clone(all), func(r row) bool { return r.ts > ts || r.key < string(from) != before })
		}
		earlier := wanted(true)
		slices.SortStableFunc(earlier, func(a, b row) int { return strings.Compare(b.key, a.key) })
		want = slices.Concat(want, wanted(false), earlier)
		for ok := it.SeekGE(from); ok; ok = it.Next() {
			got = versions(got, it, ts)
		}
		for ok := it.SeekLT(from); ok; ok = it.Prev() {
			got = versions(got, it, ts)
		}
	}
	h.same(want, got, it.Close())

	key := h.key()
	it = v.Find(key, h.IntN(2) == 0)
	got = versions(nil, it, entry.Latest)
	h.same(m.rows(span.Key(key), 0), got, it.Close())
}

func (h *history) run(bufferBytes int64) {
	disk := crashfs.New()
	h.db = openOn(h, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt && rand.N(100) == 0 {
			h.mu.Lock()
			defer h.mu.Unlock()
			durable := h.durable.Load()
			h.cuts = append(h.cuts, powerCut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rand.N(3) * 50, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}), durable})
		}
		if n := h.failing.Load(); n > 0 && op.Kind != errorfs.OpFileClose && rand.N(n) == 0 {
			return syscall.ENOSPC
		}
		return nil
	})), bufferBytes)
	require.NoError(h, h.db.Commit(h.nextStep()))
	h.remember()
	h.flush()
	h.addBallast(bufferBytes)
	old, oldModel := h.db.Pin(), maps.Clone(h.model)
	for range 500 {
		switch draw := h.IntN(100); {
		case draw < 58:
			h.write()
		case draw < 70:
			h.ingestSeparate()
		case draw < 75:
			h.decide()
		case draw < 82:
			h.replace()
		case draw < 90:
			h.ingest()
		case draw < 94:
			h.flush()
		case draw < 96:
			h.failing.Store(int64(h.IntN(2) * 300))
		case draw < 98:
			time.Sleep(time.Minute)
		default:
			old.Close()
			old, oldModel = h.db.Pin(), maps.Clone(h.model)
		}
		if v := h.db.Pin(); h.IntN(4) == 0 {
			v.Close()
			h.check(old, oldModel)
		} else {
			h.check(v, h.model)
			v.Close()
		}
	}
	old.Close()
	h.failing.Store(0)
	require.NoError(h, h.db.Close())
	for _, cut := range append(h.cuts, powerCut{disk, int64(h.step)}) {
		h.checkAfter(cut, bufferBytes)
	}
}

func (h *history) checkAfter(cut powerCut, bufferBytes int64) {
	db := openOn(h, cut.disk, bufferBytes)
	v := db.Pin()
	got, err := read(v, modelled, 0)
	v.Close()
	require.NoError(h, cmp.Or(err, db.Close()))
	if len(got) == 0 && cut.durable == 0 {
		return
	}
	step := got[0].value
	require.GreaterOrEqual(h, step, fmt.Sprintf("%06d", cut.durable))
	require.True(h, slices.ContainsFunc(h.states[step], func(m model) bool { return slices.Equal(m.rows(Everything, 0), got) }), "step %s has other rows", step)
}

// Every read, of the present or of an old view, agrees with a model or fails with the disk's error. A power cut
// leaves the state of some step since the last flush.
func TestRandomHistoriesMatchAModel(t *testing.T) {
	first := rand.Uint64N(1 << 32)
	for seed := first; seed < first+uint64(*seeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				h := &history{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), model: model{}, separate: map[uint64]model{}, states: map[string][]model{}}
				h.keys = []int{30, 300, 3000}[h.IntN(3)]
				h.run([]int64{512, 2 << 10, 16 << 10, 256 << 10}[h.IntN(4)])
			})
		})
	}
}
