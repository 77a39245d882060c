package mvcc

import (
	"cmp"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

const heldImport, heldAt = 9, 5

func committedAt6(id uint64) hlc.Timestamp { return map[uint64]hlc.Timestamp{heldImport: 6}[id] }
func noneCommitted(uint64) hlc.Timestamp   { return 0 }

func holdSeparately(t *testing.T, e *Engine, block []byte) {
	table, err := e.SeparateTable(block, heldAt, heldImport)
	require.NoError(t, err)
	keys, err := blockSpan(block)
	require.NoError(t, err)
	require.NoError(t, e.IngestSeparate(table, "", keys, heldImport))
}

// withHeldRows returns an engine with live rows under a to d, and an import's separate ones under a and b.
func withHeldRows(t *testing.T) *Engine {
	e := open(t)
	commit(t, e, func(b *Batch) {
		for _, key := range []string{"a", "b", "c", "d"} {
			b.Put([]byte(key), 1, []byte("live"))
		}
	})
	holdSeparately(t, e, rows.Append(blockOf("a"), rows.Deletion([]byte("b"))))
	return e
}

func valueNow(t *testing.T, e *Engine, key string, outcomes Outcomes) string {
	v, err := e.Get([]byte(key), hlc.Max, outcomes)
	require.NoError(t, err)
	return string(v.Value)
}

func storedOfImport(t *testing.T, e *Engine) (n int) {
	c := e.spanCursor(everything)
	for c.first(); c.valid; c.next() {
		if c.Import == heldImport {
			n++
		}
	}
	require.NoError(t, c.close())
	return n
}

func TestReadsPayNothingForSeparateRowsAndSeeThemAtTheCommit(t *testing.T) {
	e := withHeldRows(t)
	before := e.Metrics().Reads
	for range 3 {
		require.Equal(t, "live", valueNow(t, e, "a", noneCommitted))
	}
	all, _ := scanAll(t, e, everything, ScanOptions{At: hlc.Max, Outcomes: noneCommitted})
	require.Len(t, all, 4)
	require.Equal(t, before, e.Metrics().Reads)
	hits, misses := e.RowCacheCounts()
	require.Equal(t, [2]uint64{2, 1}, [2]uint64{hits, misses})

	require.Equal(t, "imported a", valueNow(t, e, "a", committedAt6))
	// A reader that has yet to learn of the commit must leave nothing in the cache.
	require.Equal(t, "live", valueNow(t, e, "b", noneCommitted))
	require.Empty(t, valueNow(t, e, "b", committedAt6))
}

func TestACachedRowDoesNotOutlastAnImportThatNoGetSawCommit(t *testing.T) {
	e := withHeldRows(t)
	require.Equal(t, "live", valueNow(t, e, "b", noneCommitted))
	require.NoError(t, e.CollectAndSettle(Collection{Span: span.Key([]byte("b"))}, 10, committedAt6, committedAt6))
	require.Empty(t, valueNow(t, e, "b", noneCommitted))
}

func TestARangeThatLagsShowsItsRowsAfterAnotherHasCommitted(t *testing.T) {
	e := withHeldRows(t)
	require.Equal(t, "imported a", valueNow(t, e, "a", committedAt6))
	require.Equal(t, "live", valueNow(t, e, "d", noneCommitted))
	holdSeparately(t, e, blockOf("d"))
	require.Equal(t, "live", valueNow(t, e, "d", noneCommitted))
	require.Equal(t, "imported d", valueNow(t, e, "d", committedAt6))
}

// The holder's rows may lie otherwise than its followers', so both forms of the command must clear both.
func TestAnAbortLeavesNoRowWhereverItLies(t *testing.T) {
	for _, search := range []bool{true, false} {
		e := withHeldRows(t)
		holdSeparately(t, e, blockOf("c", "d"))
		holdSeparately(t, e, blockOf("d"))
		moved := rows.Append(nil, rows.Entry{Key: []byte("c"), Value: []byte("moved"), Timestamp: heldAt})
		require.NoError(t, e.Ingest(moved, heldAt+2, heldImport))
		require.Equal(t, 4, storedOfImport(t, e))

		page := Clearing{Span: everything, Import: heldImport, Outcomes: noneCommitted, Search: search, StoredAbove: heldAt - 1}
		for key, at := range map[string]hlc.Timestamp{"a": heldAt, "b": heldAt, "c": heldAt + 2, "d": heldAt} {
			page.Keys = rows.Append(page.Keys, rows.Entry{Key: []byte(key), Timestamp: at})
		}
		require.NoError(t, e.Clear(page))
		require.Zero(t, storedOfImport(t, e))
		require.NoError(t, e.db.Compact())
		require.Equal(t, 1, e.Metrics().Runs)
		all, _ := scanAll(t, e, everything, ScanOptions{At: hlc.Max, Outcomes: committedAt6})
		require.Len(t, all, 4)
	}
}

func TestClearingACommittedImportKeepsItsSeparateRows(t *testing.T) {
	e := withHeldRows(t)
	require.NoError(t, e.ClearImport(everything, heldImport, committedAt6))
	require.Equal(t, 2, storedOfImport(t, e))
}

func TestASmallReplicaTakesItsSeparateRowsAlong(t *testing.T) {
	e := withHeldRows(t)
	require.NoError(t, e.Remove(everything))
	require.NoError(t, e.db.Compact())
	require.Zero(t, e.Metrics().TableBytes)
}

// Each import replaces all rows, in two tables. Its commit may be seen before the second has come, as by another range.
func TestGetsBesideReleasesSeeEveryCommitThatTheyKnowOf(t *testing.T) {
	const imports = 60
	e, keys := open(t), [2]string{"a", "b"}
	var committed [len(keys)]atomic.Uint64
	var readers errgroup.Group
	for reader := range 4 {
		readers.Go(func() error {
			for i := reader % len(keys); ; runtime.Gosched() {
				known := committed[i].Load()
				v, err := e.Get([]byte(keys[i]), hlc.Max, func(id uint64) hlc.Timestamp {
					if id > known {
						return 0
					}
					return 2*id + 1
				})
				if err == nil && v.Import != known {
					err = fmt.Errorf("a get that knew of import %d saw %d", known, v.Import)
				}
				if err != nil || known == imports {
					return err
				}
			}
		})
	}
	for id := uint64(1); id <= imports; id++ {
		for i, key := range keys {
			table, err := e.SeparateTable(blockOf(key), 2*id, id)
			assert.NoError(t, cmp.Or(err, e.IngestSeparate(table, "", span.Key([]byte(key)), id)))
			runtime.Gosched()
			committed[i].Store(id)
		}
	}
	require.NoError(t, readers.Wait())
}
