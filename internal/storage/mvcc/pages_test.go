package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

func numbered(i int) []byte { return fmt.Appendf(nil, "key%08d", i) }

// fill writes one version each of n numbered keys, with values that do not compress.
func fill(t tester, e *Engine, n, valueBytes int, ts hlc.Timestamp) {
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for chunk := 0; chunk < n; chunk += 1000 {
		commit(t, e, func(b *Batch) {
			for i := chunk; i < min(chunk+1000, n); i++ {
				_, _ = source.Read(value)
				b.Put(numbered(i), ts, value)
			}
		})
	}
}

func compact(t tester, e *Engine) {
	require.NoError(t, e.db.Compact())
}

// writePatterns writes eight keys at 1 for each of the 256 patterns, and deletes the pattern's at 2.
func writePatterns(t *testing.T) (*Engine, *model) {
	e, m := open(t), newModel()
	commit(t, e, func(b *Batch) {
		for pattern := range 256 {
			for i := range 8 {
				key := fmt.Sprintf("%08b/%d", pattern, i)
				b.Put([]byte(key), 1, []byte("live"))
				m.add(version{Key: key, Value: "live", Timestamp: 1})
				if pattern>>i&1 == 1 {
					b.Delete([]byte(key), 2)
					m.add(version{Key: key, Timestamp: 2, Deleted: true})
				}
			}
		}
	})
	require.NoError(t, e.Flush())
	return e, m
}

// B2. The known bugs: an iterator that advances twice past a tombstone skips its neighbour, and a
// page cut off at an unlucky place drops what it had buffered. Eight keys take at most 17 moves.
func TestLiveRowIsNeverLostBesideTombstones(t *testing.T) {
	t.Parallel()
	e, all := writePatterns(t)
	windows := []ExportOptions{{End: 2}, {End: 1}, {Start: 1, End: 2}, {Start: 1, End: 2, Introduce: true}, {Start: 2, End: 2, Introduce: true}}
	for pattern := range 256 {
		s, m := span.Prefix(fmt.Appendf(nil, "%08b/", pattern)), newModel()
		for i := range 8 {
			key := fmt.Sprintf("%08b/%d", pattern, i)
			m.versions[key] = all.versions[key]
		}
		for stop := 1; stop <= 17; stop++ {
			for _, o := range windows {
				o.MaxScanned = stop
				got, _ := exportAll(t, e, s, o)
				require.True(t, slices.Equal(m.export(s, o), got), "pattern %08b, %+v: got %v", pattern, o, got)
			}
			got, _ := exportAll(t, e, s, ExportOptions{End: 2, MaxBytes: 14 * stop})
			require.True(t, slices.Equal(m.export(s, ExportOptions{End: 2}), got), "pattern %08b, %d versions a page: got %v", pattern, stop, got)
			for _, reverse := range []bool{false, true} {
				got, _ := scanAll(t, e, s, ScanOptions{At: 2, MaxScanned: stop, Reverse: reverse})
				if reverse {
					slices.Reverse(got)
				}
				require.True(t, slices.Equal(m.scan(s, 2), got), "pattern %08b, scan of %d: got %v", pattern, stop, got)
			}
		}
	}
}

// B2. The known bug: an empty page lost its resume key, and so read as the end.
func TestTrailOfTombstonesGivesBoundedEmptyPages(t *testing.T) {
	const trail, budget = 5000, 50
	e := open(t)
	commit(t, e, func(b *Batch) {
		for i := range trail {
			b.Delete(numbered(i), 1)
		}
		b.Put(numbered(trail), 1, []byte("survivor"))
	})
	// As after a restart, the engine does not know where the trail ends.
	e.deletions.done.Wait()
	e.dead.forget(everything)
	page, err := e.Scan(everything, ScanOptions{At: 1, MaxScanned: budget})
	require.NoError(t, err)
	require.Empty(t, page.Rows)
	require.True(t, between(string(numbered(1)), string(numbered(budget+1))).Contains(page.Resume))

	page, err = e.Scan(everything, ScanOptions{At: 1, MaxScanned: budget, Reverse: true})
	require.NoError(t, err)
	require.True(t, between(string(numbered(trail-budget)), string(numbered(trail))).Contains(page.Resume))

	got, pages := exportAll(t, e, everything, ExportOptions{Start: 1, End: 1, Introduce: true, MaxScanned: budget})
	require.Equal(t, []version{{Key: string(numbered(trail)), Value: "survivor", Timestamp: 1}}, got)
	require.GreaterOrEqual(t, pages, trail/budget)
}

// The known bug: a first value larger than the page was silently left out.
func TestValueLargerThanPageIsReturned(t *testing.T) {
	e := open(t)
	large := version{Key: "a", Value: strings.Repeat("x", 1<<16), Timestamp: 1}
	commit(t, e, func(b *Batch) { b.Put([]byte("a"), 1, []byte(large.Value)) })
	exported, _ := exportAll(t, e, everything, ExportOptions{End: 1, MaxBytes: 10})
	scanned, _ := scanAll(t, e, everything, ScanOptions{At: 1, MaxBytes: 10})
	require.Equal(t, []version{large}, exported)
	require.Equal(t, []version{large}, scanned)
}

// B2: export pages split a long history, and scans seek past it.
func TestKeyWithManyVersionsStaysBounded(t *testing.T) {
	const versions = 100_000
	e := open(t)
	commit(t, e, func(b *Batch) {
		b.Put([]byte("a"), 1, nil)
		for ts := range hlc.Timestamp(versions) {
			b.Put([]byte("b"), ts+1, nil)
		}
		b.Put([]byte("c"), 1, nil)
	})
	for _, reverse := range []bool{false, true} {
		page, err := e.Scan(everything, ScanOptions{At: versions / 2, MaxScanned: 30, Reverse: reverse})
		require.NoError(t, err)
		require.Len(t, page.Rows, 3)
		require.EqualValues(t, versions/2, page.Rows[1].Timestamp)
	}
	got, pages := exportAll(t, e, everything, ExportOptions{End: versions, MaxScanned: 1000})
	require.Len(t, got, versions+2)
	require.GreaterOrEqual(t, pages, versions/1000)
}

// B2. The known bug: with a row and its physical deletion in different files, an export that
// filtered by time showed the row.
func TestTimeFilterDoesNotReviveClearedRows(t *testing.T) {
	e := openOn(t, vfs.NewMem(), 1)
	fill(t, e, 500, 100, 1)
	require.NoError(t, e.Ingest(blockOf(string(numbered(200)), string(numbered(300))), 5, 9))
	compact(t, e)
	require.NoError(t, e.ClearImport(everything, 9, nil))
	commit(t, e, func(b *Batch) { b.Put(numbered(400), 6, []byte("new")) })
	require.NoError(t, e.Flush())
	got, _ := exportAll(t, e, everything, ExportOptions{Start: 4, StoredAbove: 4, End: 9, Outcomes: func(uint64) hlc.Timestamp { return 7 }})
	require.Equal(t, []version{{Key: string(numbered(400)), Value: "new", Timestamp: 6}}, got)
}

// I1: the rows are far apart, and reading all that lies between them would take forty pages.
func TestClearingCostFollowsTheImportsRows(t *testing.T) {
	e := openOn(t, vfs.NewMem(), 0)
	fill(t, e, 40_000, 100, 1)
	require.NoError(t, e.Ingest(blockOf(string(numbered(200)), string(numbered(20_000)), string(numbered(39_000))), 5, 9))
	compact(t, e)
	left, err := e.Leftovers(everything, LeftoverOptions{Import: 9, StoredAbove: 4, MaxScanned: 1000})
	require.NoError(t, err)
	require.Equal(t, everything.End, left.End)
	require.EqualValues(t, 3, left.Rows)
	require.Greater(t, left.LiveBytes, uint64(40_000*100))
}

// A page starts over if its range changes meanwhile, so none may have to read a busy key's whole history.
func TestClearingPassesALongHistoryInPages(t *testing.T) {
	const versions, maxScanned = 20_000, 1000
	for name, c := range map[string]struct {
		opened, row hlc.Timestamp
		pages       int
	}{
		"older than the import":   {opened: 2*versions + 1, pages: 3},
		"written over its row":    {opened: 1, row: 1, pages: 3},
		"around a row that moved": {opened: 1, row: versions + 1, pages: 3 + versions/2/maxScanned - 1},
		"while it was held":       {opened: 1, pages: 3 + versions/maxScanned - 1},
	} {
		t.Run(name, func(t *testing.T) {
			e, want := open(t), uint64(2)
			commit(t, e, func(b *Batch) {
				for i := range hlc.Timestamp(versions) {
					b.Put([]byte("hot"), 2*i+2, nil)
				}
			})
			require.NoError(t, e.Ingest(blockOf("a", "z"), c.opened, 9))
			if c.row != 0 {
				require.NoError(t, e.Ingest(blockOf("hot"), c.row, 9))
				want++
			}
			pages, o := 0, LeftoverOptions{Import: 9, StoredAbove: c.opened - 1, MaxScanned: maxScanned}
			for s := everything; !s.Empty(); pages++ {
				left, err := e.Leftovers(s, o)
				require.NoError(t, err)
				if o.Searched = left.Searched; o.Searched.Key == nil {
					s.Start, want = left.End, want-left.Rows
				}
			}
			require.Zero(t, want)
			require.InDelta(t, c.pages, pages, 0.5+float64(c.pages/10))
		})
	}
}

func TestIncrementalExportCostFollowsChanges(t *testing.T) {
	e := open(t)
	fill(t, e, 20_000, 100, 1)
	commit(t, e, func(b *Batch) { b.Put(numbered(7000), 2, nil) })
	compact(t, e)
	commit(t, e, func(b *Batch) { b.Delete(numbered(15_000), 3) })
	got, pages := exportAll(t, e, everything, ExportOptions{Start: 1, StoredAbove: 1, End: 3, MaxScanned: 200})
	require.Len(t, got, 2)
	require.Equal(t, 1, pages)
}

// I1: long runs of an import's rows go as ranges, which must spare the rows at both ends.
func TestClearingLongRunsSparesOtherRows(t *testing.T) {
	for _, bulkBytes := range []int{1, 1500, 0} {
		e, m := openOn(t, vfs.NewMem(), bulkBytes), newModel()
		var block []byte
		for i := range 600 {
			if i%150 == 100 {
				commit(t, e, func(b *Batch) { b.Put(numbered(i), 1, nil) })
				m.add(version{Key: string(numbered(i)), Timestamp: 1})
			}
			block = rows.Append(block, rows.Entry{Key: numbered(i)})
			m.add(version{Key: string(numbered(i)), Timestamp: 2, Import: 9})
		}
		require.NoError(t, e.Ingest(block, 2, 9))
		s := span.Span{Start: numbered(10), End: numbered(520)}
		require.NoError(t, e.ClearImport(s, 9, nil))
		m.clear(s, 9)
		got, _ := exportAll(t, e, everything, ExportOptions{End: 2})
		require.Equal(t, m.export(everything, ExportOptions{End: 2}), got)
	}
}

// The known bug: collection took the version under a pending import's row, and the abort left nothing.
func TestCollectKeepsVersionUnderUndecidedImport(t *testing.T) {
	e, key := open(t), []byte("a")
	commit(t, e, func(b *Batch) {
		b.Put(key, 1, []byte("hidden"))
		b.Put(key, 2, []byte("needed"))
	})
	require.NoError(t, e.Ingest(blockOf("a"), 3, 9))
	require.NoError(t, e.Collect(everything, 10, nil))
	require.NoError(t, e.ClearImport(everything, 9, nil))
	got, _ := exportAll(t, e, everything, ExportOptions{End: 10})
	require.Equal(t, []version{{Key: "a", Value: "needed", Timestamp: 2}}, got)
}

func TestSplitKeyIsNearTheMiddle(t *testing.T) {
	for _, n := range []int{0, 1, 2, 100, 20_000} {
		e := open(t)
		fill(t, e, n, 200, 1)
		require.NoError(t, e.Flush())
		key, err := e.SplitKey(everything)
		require.NoError(t, err)
		if n < 2 {
			require.Nil(t, key)
			continue
		}
		require.True(t, span.Span{Start: numbered(max(n*45/100, 1)), End: numbered(n*55/100 + 1)}.Contains(key), "%s of %d", key, n)
		size, err := e.Size(everything)
		require.NoError(t, err)
		require.InDelta(t, n*210, size, float64(n*20+2000))
	}
}
