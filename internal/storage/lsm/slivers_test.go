package lsm

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// scattered returns a batch of so many entries of 1 KiB, all over the first n keys.
func scattered(n, entries int, ts uint64) *Batch {
	var b Batch
	noise, value := rand.NewChaCha8([32]byte{byte(ts)}), make([]byte, 1<<10)
	for i := range entries {
		_, _ = noise.Read(value)
		b.Set(numbered((i*n/entries+int(ts))%n), ts, value)
	}
	return &b
}

func TestOnlyFullRunsSlowWriters(t *testing.T) {
	for entries, slowed := range map[int]bool{4: false, 32: true} {
		inBubble(t, 64<<10, nil, func(t *testing.T, db *DB, _ vfs.FS) {
			db.compacting <- struct{}{}
			defer func() { <-db.compacting }()
			began := time.Now()
			for ts := range uint64(40) {
				require.NoError(t, errors.Join(db.Commit(scattered(1000, entries, ts+1)), db.Flush()))
			}
			require.Equal(t, slowed, time.Since(began) > 0, "by runs of %d KiB", entries)
		})
	}
}

// slowCompactions is a disk on which each table of a compaction takes a while.
type slowCompactions struct{ vfs.FS }

func (s slowCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == CompactionWrites {
		time.Sleep(100 * time.Millisecond)
	}
	return s.FS.Create(name, category)
}

// Five replicas a second come or go while the young runs merge into the lowest level.
func TestSliversDoNotPileUpBehindALongMerge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const n = 3000
		db := openOn(t, slowCompactions{vfs.NewMem()}, 64<<10)
		defer func() { require.NoError(t, db.Close()) }()
		require.NoError(t, errors.Join(db.Commit(scattered(n, n, 1)), db.Flush()))
		time.Sleep(time.Minute)
		before, most := db.Metrics().CompactedBytes, 0
		require.NoError(t, errors.Join(db.Commit(scattered(n, 600, 2)), db.Flush()))
		for ts := range uint64(150) {
			time.Sleep(200 * time.Millisecond)
			require.NoError(t, errors.Join(db.Commit(scattered(n, 1, ts+3)), db.Flush()))
			most = max(most, len(db.state.Load().young()))
		}
		t.Logf("at most %d young runs", most)
		require.Greater(t, db.Metrics().CompactedBytes-before, int64(n<<10), "the merge ends all the same")
		require.LessOrEqual(t, most, 21, "they would be 39")
		require.Equal(t, n+600+150, countKeys(t, db))
	})
}
