package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

// withHistories returns an engine with ten keys, each written or deleted at the times from 1 to 40.
func withHistories(t *testing.T) *Engine {
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	b := e.NewBatch()
	for i := range uint64(400) {
		if key, ts := fmt.Append(nil, "k", i%10), 1+i/10; i%7 == 0 {
			b.Delete(key, ts)
		} else {
			b.Put(key, ts, fmt.Append(nil, i))
		}
	}
	require.NoError(t, b.Commit())
	return e
}

func compareInPages(t *testing.T, a, b *Engine, pageBytes int) (versions uint64, same bool) {
	digest := func(e *Engine, page *wire.DigestPage, maxBytes int) *wire.DigestResponse {
		v, err := e.Pin()
		require.NoError(t, err)
		defer v.Close()
		answer, err := v.Digest(page, nil, maxBytes)
		require.NoError(t, err)
		return answer
	}
	same = true
	for page := (&wire.DigestPage{Start: []byte("k"), End: []byte("l"), Oldest: 20, Newest: 35}); page.Start[0] == 'k'; {
		first := digest(a, page, pageBytes)
		versions, same = versions+first.Versions, same && first.Sum == digest(b, first.Page, 0).Sum
		page.Start, page.StartBelow = first.Page.End, first.Page.EndBelow
	}
	return versions, same
}

func TestDigestsDifferExactlyIfSomeReadWould(t *testing.T) {
	t.Parallel()
	sound, collected := withHistories(t), withHistories(t)
	require.NoError(t, collected.Collect(span.Prefix([]byte("k")), 20, nil))
	want, _ := compareInPages(t, sound, sound, 1<<20)
	for _, pageBytes := range []int{1, 100, 1 << 20} {
		for _, pair := range [][2]*Engine{{sound, collected}, {collected, sound}} {
			versions, same := compareInPages(t, pair[0], pair[1], pageBytes)
			require.True(t, same)
			require.Equal(t, want, versions)
		}
		for ts := uint64(18); ts < 38; ts++ {
			changed := withHistories(t)
			b := changed.NewBatch()
			b.Put([]byte("k3"), ts, nil)
			require.NoError(t, b.Commit())
			_, same := compareInPages(t, sound, changed, pageBytes)
			require.Equal(t, ts < 20 || ts > 35, same, "a change at %d", ts)
		}
	}
}
