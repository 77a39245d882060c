package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The views are pinned first, since a merge may take a released run at any moment.
func TestViewPassesOverNoRunWhoseReleaseHasBegun(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		require.NoError(t, ingestAmong(t, db, 7, 0, 10))
		early, late := db.Pin(), db.Pin()
		defer early.Close()
		defer late.Close()
		rowsOf := func(v View) int {
			v.PassOver(func(uint64) bool { return true })
			all, err := read(v, Everything, 0)
			require.NoError(t, err)
			return len(all)
		}
		require.Zero(t, rowsOf(early))
		releaseAll(db)
		require.Equal(t, 10, rowsOf(late))
	})
}
