package lsm

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
)

func flipAt(t *testing.T, db *DB, f *file, offset int64) {
	file, err := db.opts.FS.OpenReadWrite(db.tablePath(f.number), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	one := make([]byte, 1)
	_, err = file.ReadAt(one, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{one[0] ^ 1}, offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func twoVersions(t *testing.T, db *DB) []slice {
	fill(t, db, 2000, 1)
	fill(t, db, 2000, 2)
	require.NoError(t, db.Compact())
	runs := db.state.Load().runs
	return runs[len(runs)-1].slices
}

func scrubFor(db *DB, d, period time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	db.Scrub(ctx, func() time.Duration { return period })
}

func noFault(errorfs.Op) error { return nil }

// The bytes are in blocks of either stream, in indexes and in filters.
func TestAnyBadByteIsFoundAndEndsWithItsKeysReplacement(t *testing.T) {
	const footerBytes = 92
	for round := range 120 {
		inBubble(t, 128<<10, noFault, func(t *testing.T, db *DB, _ vfs.FS) {
			all := twoVersions(t, db)
			f := all[rand.N(len(all))].file
			offset := rand.N(f.FileBytes - footerBytes)
			if round%8 < 2 {
				offset = f.DataBytes - 1 - rand.N(int64(200))
			}
			flipAt(t, db, f, offset)
			if round%2 == 0 {
				f.Close() // which forgets its index
			}
			scrubFor(db, 2*time.Minute, time.Minute)
			require.NotNil(t, db.Damage(), "byte %d", offset)

			require.NoError(t, db.Assess())
			lost := db.Lost()
			readRest := func() (rest []any) {
				v := db.Pin()
				defer v.Close()
				for _, s := range lost.Gaps(Everything) {
					entries, err := read(v, s, 0)
					require.NoError(t, err)
					rest = append(rest, entries)
				}
				return rest
			}
			before := readRest()
			require.NoError(t, db.Replace([]span.Span(lost), db.NewBuilder(), &Batch{}))
			require.Empty(t, db.Lost())
			require.NoError(t, db.Assess())
			require.Equal(t, before, readRest())
			scrubFor(db, 2*time.Minute, time.Minute)
			require.Nil(t, db.Damage(), "byte %d", offset)
		})
	}
}

func TestTheScrubberRestsOutItsPeriodAlsoAcrossRestarts(t *testing.T) {
	inBubble(t, 128<<10, noFault, func(t *testing.T, db *DB, _ vfs.FS) {
		all := twoVersions(t, db)
		scrubFor(db, 61*time.Minute, time.Hour)
		require.InDelta(t, 1, db.Scrubbed().Done, 0)
		flipAt(t, db, all[0].file, 0)
		for range 5 {
			scrubFor(db, 10*time.Minute, time.Hour)
		}
		require.Nil(t, db.Damage())
		scrubFor(db, 10*time.Minute, time.Hour)
		require.NotNil(t, db.Damage())
	})
}
