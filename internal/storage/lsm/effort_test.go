package lsm

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/pace"
)

func TestACompactionsShareRisesToAWholeCoreBeforeItTakesMore(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		db.compacting <- struct{}{} // The runs stay as they are flushed.
		defer func() { <-db.compacting }()
		var shares []float64
		for range urgentBacklog {
			fill(t, db, 10, 1)
			require.NoError(t, db.Flush())
			shares = append(shares, db.compactionShare(&compaction{urgency: 1}))
		}
		require.Equal(t, []float64{0.25, 0.5, 0.75, 1, 1, pace.NoBreaks}, shares[youngRuns-1:])
	})
}

func TestOnlyAMergeBesideWritesIsSlowed(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		share := db.breaksFor(func() float64 { return db.flushShare(false) }).Share
		require.Equal(t, 1.0, share())
		fill(t, db, 10, 1)
		require.Equal(t, leastShare, share())
		time.Sleep(2 * calmTime)
		require.Equal(t, 1.0, share())
		fill(t, db, 4000, 2)
		require.Equal(t, pace.NoBreaks, share(), "the buffer is over half full")
	})
}

func TestCompactionTakesCoresOneByOneAndHasAllBeforeWritersAreSlowed(t *testing.T) {
	before := 1
	for backlog := youngRuns; backlog < slowBacklog; backlog++ {
		workers, urgent := effort(float64(backlog)/youngRuns, 12)
		require.Contains(t, []int{before, before + 1}, workers)
		require.Equal(t, backlog > 2*youngRuns, urgent)
		before = workers
	}
	require.Equal(t, mostWorkers, before)
	workers, _ := effort(100, 2)
	require.Equal(t, 1, workers, "requests keep half of the cores")
}
