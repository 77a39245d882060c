package lsm

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/test/bubble"
)

// imports is the owners of separate runs, which all writers share as a store's ranges do.
type imports struct {
	mu sync.Mutex
	// latest is the one that takes tables. All before it have been decided: the even ones stay.
	latest uint64
}

func (i *imports) open() uint64 {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.latest
}

func (i *imports) decide() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.latest++
}

func (i *imports) stays(id uint64) bool { return id < i.open() && id%2 == 0 }

// writer stands for a range: it alone writes its keys, and has a model of them. Each change keeps to one of many folders,
// so that a table often meets keys that only one run has.
type writer struct {
	*testing.T
	*rand.Rand
	db      *DB
	imports *imports
	prefix  string
	folders int
	model   model
	// separate has what it gave each owner. A row is still in that run if the model has that value.
	separate map[uint64]model
	// committed is the folders of its tables whose runs it has just released. Its next changes mostly go there, as merges do.
	committed []string
}

func (w *writer) folder() string {
	if len(w.committed) > 0 && w.IntN(4) > 0 {
		folder := w.committed[0]
		w.committed = w.committed[1:]
		return folder
	}
	return fmt.Sprintf("%s%03d/", w.prefix, w.IntN(w.folders))
}

// rows draws some in a folder. Their timestamps are few, so that they meet others of the same name.
func (w *writer) rows(folder string, ts uint64) model {
	rows := model{}
	for range 1 + w.IntN(12) {
		rows[name{fmt.Sprint(folder, w.IntN(20)), ts}] = fmt.Sprintf("%x%s", w.Uint64(), strings.Repeat(".", w.IntN(60)))
	}
	return rows
}

func (w *writer) timestamp() uint64 { return w.imports.open() + w.Uint64N(3) }

func (w *writer) write() {
	var b Batch
	folder := w.folder()
	if w.IntN(3) == 0 {
		for _, r := range w.model.rows(span.Prefix([]byte(folder)), 0) {
			b.Erase([]byte(r.key), r.ts)
			delete(w.model, r.name)
		}
	} else {
		for n, value := range w.rows(folder, w.timestamp()) {
			b.Set([]byte(n.key), n.ts, []byte(value))
			w.model[n] = value
		}
	}
	require.NoError(w, w.db.Commit(&b))
}

func (w *writer) ingest() {
	rows := w.rows(w.folder(), w.timestamp())
	require.NoError(w, w.db.Ingest(tableOf(w, w.db, rows.rows(Everything, 0)), ""))
	maps.Copy(w.model, rows)
}

func (w *writer) ingestSeparate() {
	id := w.imports.open()
	rows := w.rows(w.folder(), id)
	_, err := w.db.IngestSeparate(tableOf(w, w.db, rows.rows(Everything, 0)), "", id)
	if errors.Is(err, ErrNotSeparate) {
		return
	}
	require.NoError(w, err)
	if w.separate[id] == nil {
		w.separate[id] = model{}
	}
	maps.Copy(w.separate[id], rows)
	maps.Copy(w.model, rows)
}

// learnOutcomes releases or drops its tables of the imports that have been decided.
func (w *writer) learnOutcomes() {
	for id, rows := range w.separate {
		switch {
		case id == w.imports.open():
			continue
		case w.imports.stays(id):
			w.db.Release(w.imports.stays, func(span.Span) {})
			w.committed = foldersOf(rows)
		default:
			w.db.Drop(span.Prefix([]byte(w.prefix)), id)
			maps.DeleteFunc(w.model, func(n name, value string) bool { return rows[n] == value })
		}
		delete(w.separate, id)
	}
}

func foldersOf(rows model) (folders []string) {
	for _, r := range rows.rows(Everything, 0) {
		folders = append(folders, r.key[:strings.LastIndex(r.key, "/")+1])
	}
	return slices.Compact(folders)
}

func (w *writer) replace() {
	folder := w.folder()
	s, rows := span.Prefix([]byte(folder)), w.rows(folder, w.timestamp())
	if w.IntN(2) == 0 {
		s, rows = span.Prefix([]byte(folder[:len(folder)-2])), nil
	}
	tables := w.db.NewBuilder()
	defer tables.Discard()
	for _, r := range rows.rows(Everything, 0) {
		require.NoError(w, tables.Add(entry.Append(nil, []byte(r.key), r.ts, []byte(r.value))))
	}
	require.NoError(w, w.db.Replace([]span.Span{s}, tables, &Batch{}))
	maps.DeleteFunc(w.model, func(n name, _ string) bool { return s.Contains([]byte(n.key)) })
	maps.Copy(w.model, rows)
}

func (w *writer) check() {
	v := w.db.Pin()
	defer v.Close()
	got, err := read(v, span.Prefix([]byte(w.prefix)), 0)
	require.NoError(w, err)
	if want := w.model.rows(Everything, 0); !slices.Equal(want, got) {
		require.Equal(w, want, got)
	}
}

func (w *writer) step() {
	w.learnOutcomes()
	switch draw := w.IntN(100); {
	case draw < 12:
		w.write()
	case draw < 47:
		w.ingest()
	case draw < 84:
		w.ingestSeparate()
	case draw < 94:
		w.imports.decide()
	default:
		w.replace()
	}
	w.check()
}

// dawdle mostly takes a small part of the time, so that whole plans and edits fit in another's long delay.
func dawdle(most time.Duration) { time.Sleep(rand.N(1 + most>>rand.N(4))) }

// openDawdling opens a tree whose edits are delayed, and whose disk takes time to write. Reads take none, since an edit
// reads under a mutex, and simulated time stands still while anybody waits for that.
func openDawdling(t *testing.T, disk vfs.FS, bufferBytes int64) *DB {
	slow := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
			dawdle(5 * time.Millisecond)
		}
		return nil
	}))
	db, err := Open(Options{
		FS: slow, Dir: "tree", CacheBytes: 1 << 20, BufferBytes: bufferBytes, Logger: slog.New(slog.DiscardHandler),
		delayEdits: func() { dawdle(100 * time.Millisecond) },
	})
	require.NoError(t, err)
	return db
}

func runWriters(t *testing.T, seed uint64) {
	const writerCount, openings, steps = 5, 3, 80
	draw := rand.New(rand.NewPCG(seed, 0))
	disk, shared := vfs.NewMem(), &imports{latest: 1}
	bufferBytes, folders := []int64{512, 2 << 10, 16 << 10}[draw.IntN(3)], []int{20, 200, 1000}[draw.IntN(3)]
	pause := []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second}[draw.IntN(3)]
	var writers []*writer
	for i := range uint64(writerCount) {
		writers = append(writers, &writer{
			T: t, Rand: rand.New(rand.NewPCG(seed, 1+i)), imports: shared, prefix: fmt.Sprintf("w%d/", i), folders: folders,
			model: model{}, separate: map[uint64]model{},
		})
	}
	for opening := 0; opening < openings && !t.Failed(); opening++ {
		db := openDawdling(t, disk, bufferBytes)
		if opening == 0 && bufferBytes == 512 && draw.IntN(2) == 0 { // The tree then has tiers.
			ingestNoise(t, db, modelled.End, 400*bufferBytes)
		}
		var running, merging sync.WaitGroup
		var ended atomic.Bool
		merging.Go(func() {
			for !ended.Load() {
				dawdle(pause)
				require.NoError(t, db.CompactRuns(func(runs int) (first, target int) { return rand.N(2) * rand.N(runs), runs - 1 }))
			}
		})
		for _, w := range writers {
			w.db = db
			running.Go(func() {
				w.check()
				for i := 0; i < steps && !t.Failed(); i++ {
					w.step()
				}
			})
		}
		running.Wait()
		ended.Store(true)
		merging.Wait()
		require.LessOrEqual(t, db.state.Load().separate, mostSeparate)
		require.NoError(t, db.Close())
	}
}

// However the edits of several writers, the flusher and the compactor overtake each other, each writer reads what it wrote.
func TestConcurrentHistoriesMatchTheirModels(t *testing.T) {
	first := rand.Uint64N(1 << 32)
	for seed := first; seed < first+uint64(*seeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { runWriters(t, seed) })
		})
	}
}
