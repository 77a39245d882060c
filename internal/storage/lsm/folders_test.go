package lsm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
)

func flushKeys(t *testing.T, db *DB, keys []string) {
	var b Batch
	for _, key := range keys {
		b.Set([]byte(key), 1, nil)
	}
	require.NoError(t, db.Commit(&b))
	require.NoError(t, db.Flush())
}

// keysIn scans both ways.
func keysIn(t *testing.T, db *DB, s span.Span) (keys []string) {
	v := db.Pin()
	defer v.Close()
	it, backward := v.Scan(s, 0), []string(nil)
	for ok := it.SeekGE(s.Start); ok; ok = it.Next() {
		keys = append(keys, string(it.Key()))
	}
	for ok := it.SeekLT(s.End); ok; ok = it.Prev() {
		backward = append(backward, string(it.Key()))
	}
	require.NoError(t, it.Close())
	slices.Reverse(backward)
	require.True(t, slices.Equal(keys, backward))
	return keys
}

func TestFoldersHideNoKeyFromAnyScan(t *testing.T) {
	someKey := func() []byte {
		key := make([]byte, 1+rand.N(14))
		for i := range key {
			key[i] = ".////0\xfe"[rand.N(7)]
		}
		return key
	}
	inBubble(t, 32<<10, noFault, func(t *testing.T, db *DB, _ vfs.FS) {
		var all []string
		for round := range 30 {
			for range 100 {
				all = append(all, string(someKey()))
			}
			flushKeys(t, db, all[100*round:])
		}
		slices.Sort(all)
		all = slices.Compact(all)
		for i := range 3000 {
			s := span.Prefix(someKey())
			if i%2 == 0 {
				s = span.Span{Start: slices.Concat(s.Start, someKey()), End: slices.Concat(s.Start, someKey())}
			}
			want := slices.DeleteFunc(slices.Clone(all), func(key string) bool { return !s.Contains([]byte(key)) })
			require.True(t, slices.Equal(want, keysIn(t, db, s)), "%v", s)
		}
	})
}

func TestAScanOfAFolderReadsOnlyTheTablesThatHaveIt(t *testing.T) {
	var reads atomic.Int64
	inBubble(t, 1<<20, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}, func(t *testing.T, db *DB, _ vfs.FS) {
		const runs, folders = 3, 300
		for run := range runs {
			var keys []string
			for i := run; i < folders; i += runs {
				keys = append(keys, fmt.Sprint("s/", i, "/e/1"))
			}
			flushKeys(t, db, keys)
		}
		reads.Store(0)
		for i := range folders {
			require.Len(t, keysIn(t, db, span.Prefix(fmt.Append(nil, "s/", i, "/e/"))), 1)
		}
		require.Less(t, reads.Load(), int64(folders*3/2))
	})
}
