package lsm

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// allButNewest makes a sieve that calls garbage all of a key's entries but the first.
func allButNewest() Sieve {
	var key []byte
	var newest uint64
	return func(e entry.Entry) (uint64, bool) {
		if bytes.Equal(key, e.Key()) {
			return newest, false
		}
		key, newest = bytes.Clone(e.Key()), e.Timestamp()
		return 0, false
	}
}

// A collection erases a deletion above an import's hidden row, and a standby's rewind erases its newest versions.
// What lay beneath is then live, though the lower runs alone show it covered.
func TestAnErasedEntryMakesNoGarbage(t *testing.T) {
	const keys = 3000
	for _, sifts := range []bool{false, true} {
		t.Run(fmt.Sprint("sifts ", sifts), func(t *testing.T) {
			inBubble(t, 8<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
				db.compacting <- struct{}{} // The runs stay as they are flushed.
				for ts := range uint64(3) {
					fill(t, db, keys, ts+1)
				}
				require.NoError(t, db.Flush())
				fill(t, db, 1, 3) // A lone run would be moved as it is.
				require.NoError(t, db.Flush())
				var b Batch
				for i := 0; i < keys; i += 2 {
					b.Erase(numbered(i), 3)
				}
				require.NoError(t, db.Commit(&b))
				require.NoError(t, db.Flush())
				<-db.compacting

				db.SetSieves(func(View) func() Sieve { return allButNewest })
				_, err := db.compact(func(all *tree) (compaction, error) {
					require.Len(t, all.young(), 3)
					return compaction{jobs: []job{{first: 1, target: 2, merged: Everything, emptied: Everything, sifts: sifts}}, workers: 1}, nil
				})
				require.NoError(t, err)

				v := db.Pin()
				defer v.Close()
				it := v.Scan(Everything, 0)
				defer func() { require.NoError(t, it.Close()) }()
				for i := range keys {
					require.True(t, it.SeekGE(numbered(i)))
					e := it.Version(entry.Latest)
					require.NotNil(t, e, "key %d", i)
					require.Equal(t, numbered(i), e.Key())
					require.EqualValues(t, 2+i%2, e.Timestamp())
					if i%2 == 1 {
						require.Nil(t, it.Version(2), "garbage still goes")
					}
				}
			})
		})
	}
}
