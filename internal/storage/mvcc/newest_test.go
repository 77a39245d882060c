package mvcc

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A cache far too small for its keys goes round its ring and overfills its buckets, and is resized. It may miss, but a hit
// is always the newest version.
func TestCacheOfNewestVersionsIsNeverStale(t *testing.T) {
	cache, err := newNewestCache(8<<10, 16<<10)
	require.NoError(t, err)
	defer cache.close()
	random := rand.New(rand.NewPCG(1, 2))
	newest, hits := map[string]rows.Entry{}, 0
	for ts := uint64(1); ts < 200_000; ts++ {
		key := fmt.Append(nil, random.IntN(1+random.IntN(300)))
		want, written := newest[string(key)]
		if ts%5000 == 0 {
			cache.resize(2<<10 + random.Int64N(14<<10))
		}
		switch draw := random.IntN(1000); {
		case draw < 2 || draw < 100 && ts/10_000%2 == 0:
			// The key's row is replaced behind the cache's back, at times too often for it to keep track.
			newest[string(key)] = rows.Entry{Key: key, Timestamp: ts, Value: fmt.Append(nil, ts)}
			cache.forget(span.Key(key))
		case draw < 300 || !written:
			v := rows.Entry{Key: key, Timestamp: ts, Value: fmt.Appendf(nil, "%*d", 8+50*random.IntN(3), ts), Deleted: draw%10 == 0}
			newest[string(key)] = v
			cache.wrote(v)
		default:
			got, ticket, hit := cache.get(key, nil)
			if !hit {
				cache.fill(want, ticket)
				continue
			}
			hits++
			require.Equal(t, want, got)
		}
	}
	require.Greater(t, hits, 10_000)
}

func TestReplacingASpanSparesTheRestOfTheCache(t *testing.T) {
	cache, err := newNewestCache(64<<10, 64<<10)
	require.NoError(t, err)
	defer cache.close()
	cached := func(key string) bool {
		_, ticket, hit := cache.get([]byte(key), nil)
		cache.fill(rows.Entry{Key: []byte(key), Timestamp: 1}, ticket)
		return hit
	}
	cached("a")
	cached("idle")
	cached("z")
	for range 2 * maxVoids {
		cache.forget(span.Prefix([]byte("z")))
		require.True(t, cached("a"))
		require.False(t, cached("z"))
	}
	require.False(t, cached("idle"), "too old to be checked against every span since")
}

func TestLargeCacheIsUsedOnceItsMemoryIsThere(t *testing.T) {
	cache, err := newNewestCache(2*readyBytes, 2*readyBytes)
	require.NoError(t, err)
	defer cache.close()
	v := rows.Entry{Key: []byte("k"), Timestamp: 1}
	var early ticket
	for range missesUntilWanted {
		_, early, _ = cache.get(v.Key, nil)
	}
	cache.populating.Wait()
	cache.fill(v, early)
	_, late, hit := cache.get(v.Key, nil)
	require.False(t, hit, "a write may have come since that read, unannounced")
	cache.fill(v, late)
	_, _, hit = cache.get(v.Key, nil)
	require.True(t, hit)
}

func TestCacheIsNeverStaleWhileItIsResized(t *testing.T) {
	cache, err := newNewestCache(256<<10, 1<<20)
	require.NoError(t, err)
	defer cache.close()
	var resizing sync.WaitGroup
	defer resizing.Wait()
	done := make(chan struct{})
	resizing.Go(func() {
		defer close(done)
		for range 300 {
			cache.resize(rand.Int64N(1 << 20))
		}
	})
	for ts := uint64(1); ; ts++ {
		v := rows.Entry{Key: fmt.Append(nil, ts%50), Timestamp: ts, Value: fmt.Append(nil, ts)}
		cache.wrote(v)
		if got, ticket, hit := cache.get(v.Key, nil); hit {
			require.Equal(t, v, got)
		} else {
			cache.fill(v, ticket)
		}
		select {
		case <-done:
			return
		default:
		}
	}
}

func TestARowThatIsReadOftenStaysCached(t *testing.T) {
	cache, err := newNewestCache(64<<10, 64<<10)
	require.NoError(t, err)
	defer cache.close()
	cached := func(key []byte) bool {
		_, ticket, hit := cache.get(key, nil)
		cache.fill(rows.Entry{Key: key, Timestamp: 1, Value: make([]byte, 100)}, ticket)
		return hit
	}
	cached([]byte("hot"))
	for i := range 50_000 {
		cached(fmt.Append(nil, i))
		require.True(t, cached([]byte("hot")), "after %d others", i)
	}
}
