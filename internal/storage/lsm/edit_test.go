package lsm

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/test/bubble"
)

// overtaking runs a test with a tree that merges only when told to. What the test gives to first is done between the
// next plan and its edit.
func overtaking(t *testing.T, test func(t *testing.T, db *DB, first func(func()))) {
	bubble.Test(t, func(t *testing.T) {
		var next atomic.Pointer[func()]
		db, err := Open(Options{
			FS: vfs.NewMem(), Dir: "tree", CacheBytes: 1 << 20, BufferBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
			delayEdits: func() {
				if other := next.Swap(nil); other != nil {
					(*other)()
				}
			},
		})
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		test(t, db, func(other func()) {
			synctest.Wait() // The compactor's edit is not the one that is meant.
			next.Store(&other)
		})
	})
}

func ingestOver(t *testing.T, db *DB, ts uint64, from, to int) {
	ends := []row{{name{string(numbered(from)), ts}, "first"}, {name{string(numbered(to - 1)), ts}, "last"}}
	require.NoError(t, db.Ingest(tableOf(t, db, ends), ""))
}

func TestAnIngestKeepsWhatAMergeHasMovedUpSinceItsPlan(t *testing.T) {
	overtaking(t, func(t *testing.T, db *DB, first func(func())) {
		require.NoError(t, ingestAmong(t, db, 7, 0, 100))
		releaseAll(db)
		first(func() { require.NoError(t, db.Compact()) })
		ingestOver(t, db, 9, 20, 60)
		require.Equal(t, 100, countAt(t, db, 7))
		require.Equal(t, 2, countAt(t, db, 9))
	})
}

func TestAnIngestThatIsAlwaysOvertakenEnds(t *testing.T) {
	overtaking(t, func(t *testing.T, db *DB, first func(func())) {
		ingestOver(t, db, 1, 0, 100)
		var rewrite func()
		var rewrites int
		rewrite = func() {
			require.NoError(t, db.Compact())
			rewrites++
			first(rewrite)
		}
		first(rewrite)
		ingestOver(t, db, 9, 20, 60)
		first(func() {})
		require.Greater(t, rewrites, mostPlans)
		require.Equal(t, 2, countAt(t, db, 1))
		require.Equal(t, 2, countAt(t, db, 9))
	})
}

func TestASeparateTableKeepsWhatItsRunHasGainedSinceItsPlan(t *testing.T) {
	overtaking(t, func(t *testing.T, db *DB, first func(func())) {
		first(func() { require.NoError(t, ingestAmong(t, db, 7, 40, 50)) })
		ends := []row{{name{string(numbered(0)), 7}, "first"}, {name{string(numbered(99)), 7}, "last"}}
		_, err := db.IngestSeparate(tableOf(t, db, ends), "", 7)
		require.ErrorIs(t, err, ErrNotSeparate)
		require.Equal(t, 10, countAt(t, db, 7))
	})
}

func TestTheLastSeparateRunIsGivenOnlyOnce(t *testing.T) {
	overtaking(t, func(t *testing.T, db *DB, first func(func())) {
		for id := uint64(1); id < mostSeparate; id++ {
			require.NoError(t, ingestAmong(t, db, id, 0, 10))
		}
		first(func() { require.NoError(t, ingestAmong(t, db, 100, 10, 20)) })
		require.ErrorIs(t, ingestAmong(t, db, 101, 20, 30), ErrNotSeparate)
	})
}

func TestAnOvertakenMergeLeavesNoSliceInASpanThatWasRemoved(t *testing.T) {
	overtaking(t, func(t *testing.T, db *DB, first func(func())) {
		ingestOver(t, db, 1, 0, 10)
		ingestOver(t, db, 1, 20, 30)
		first(func() { require.NoError(t, db.Replace([]span.Span{Everything}, db.NewBuilder(), &Batch{})) })
		require.NoError(t, db.CompactRuns(func(runs int) (first, target int) { return 0, runs - 1 }))
		require.Zero(t, db.Metrics().TableBytes)
	})
}

func TestAnEditMayNotDropWhatItsPlanNeverSaw(t *testing.T) {
	overtaking(t, func(t *testing.T, db *DB, _ func(func())) {
		planned := db.state.Load().tree
		ingestOver(t, db, 1, 0, 10)
		require.Panics(t, func() {
			db.edit(0, func(e *edit) { e.putAsPlanned(planned, e.bottom(), numberedSpan(5, 20), nil) })
		})
		require.Equal(t, 2, countAt(t, db, 1))
	})
}
