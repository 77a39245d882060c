package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
	"github.com/tallowmere/waybill/test/bubble"
)

// ingestNoise adds a table of one entry, whose value does not compress.
func ingestNoise(t testing.TB, db *DB, key []byte, size int64) {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	var file bytes.Buffer
	w := table.NewWriter(&file, db.BlockBytes())
	w.Add(entry.Append(nil, key, 1, value))
	_, err := w.Finish()
	require.NoError(t, errors.Join(err, db.Ingest(file.Bytes(), "")))
}

// The tree is 250 times its buffer, and grows by a half in scattered writes. It is reopened in the middle of merges.
func TestTiersRewriteLittleAndStaySmall(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const n, bufferBytes = 2000, 16 << 10
		fs, noise, value := vfs.NewMem(), rand.NewChaCha8([32]byte{1}), make([]byte, 2000)
		db := openOn(t, fs, 16<<20)
		defer func() { require.NoError(t, db.Close()) }()
		var b Batch
		for i := range n {
			_, _ = noise.Read(value)
			b.Set(numbered(i), 1, value)
		}
		require.NoError(t, errors.Join(db.Commit(&b), db.Close()))
		b.Reset()
		db = openOn(t, fs, bufferBytes)
		// The first moves the one table down, and the second cuts it up.
		require.NoError(t, errors.Join(db.Settle(), db.Compact()))
		written, compacted, deepest := int64(n/2*len(value)), -db.Metrics().CompactedBytes, 0
		for i := range n / 2 {
			_, _ = noise.Read(value)
			b.Set(numbered(i*7919%n), 2, value)
			if i%5 < 4 {
				continue
			}
			require.NoError(t, errors.Join(db.Commit(&b), db.Flush()))
			b.Reset()
			if i%115 == 4 {
				require.NoError(t, db.Close())
				compacted += db.Metrics().CompactedBytes
				db = openOn(t, fs, bufferBytes)
			}
			require.NoError(t, db.Settle())
			now := db.state.Load().tree
			size, _ := now.weigh(now.tiered())
			require.LessOrEqual(t, size, now.bottom().bytes/tieredShare)
			require.LessOrEqual(t, len(now.used), youngRuns+2*tierRuns)
			if now.free(deepest+1) < tierRuns {
				deepest++
			}
		}
		compacted += db.Metrics().CompactedBytes
		t.Logf("rewritten %.1f times, down to tier %d", float64(compacted)/float64(written), deepest)
		require.Positive(t, deepest)
		require.Less(t, compacted, 10*written)
		require.Equal(t, n+n/2, countKeys(t, db))
	})
}

var oldestKey = []byte("a time")

// siftBeforeOldest drops what lies beneath an entry that is no later than the one of oldestKey.
func siftBeforeOldest(v View) func() Sieve {
	var oldest uint64
	it := v.Find(oldestKey, false)
	if e := it.Version(entry.Latest); e != nil {
		oldest = e.Timestamp()
	}
	_ = it.Close() // Zero drops nothing.
	return func() Sieve {
		var key []byte
		var above uint64
		return func(e entry.Entry) (uint64, bool) {
			if e.Erasure() {
				return 0, false
			} else if bytes.Equal(key, e.Key()) && above <= oldest {
				return above, false
			}
			key, above = append(key[:0], e.Key()...), e.Timestamp()
			return 0, false
		}
	}
}

// Versions are written and taken back while the compactor merges tiers by its own plan. The tree
// starts with runs in its seven lowest levels, as an earlier release left it.
func TestTiersDropOnlyGarbage(t *testing.T) {
	first := rand.Uint64N(1 << 32)
	for seed := first; seed < first+uint64(*seeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { siftThroughTiers(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func siftThroughTiers(t *testing.T, random *rand.Rand) {
	const keys, rounds, bufferBytes, oldLevels = 300, 160, 512, 7
	fs, times, oldest, deepest := vfs.NewMem(), make([][]uint64, keys), uint64(1), 0
	db := openOn(t, fs, bufferBytes)
	defer func() { require.NoError(t, db.Close()) }()
	ingestNoise(t, db, modelled.End, int64(400+random.IntN(400))<<10)
	for now := uint64(2); now < rounds; now++ {
		var b Batch
		for range 30 {
			i := random.IntN(1 + random.IntN(keys))
			if n := len(times[i]); n > 0 && times[i][n-1] > oldest {
				b.Erase(numbered(i), times[i][n-1])
				times[i] = times[i][:n-1]
			} else {
				b.Set(numbered(i), now)
				times[i] = append(times[i], now)
			}
		}
		oldest += random.Uint64N(now - oldest + 1)
		b.Set(oldestKey, oldest)
		require.NoError(t, errors.Join(db.Commit(&b), db.Flush()))
		if now <= oldLevels {
			require.NoError(t, db.CompactRuns(func(runs int) (first, target int) { return 0, runs - int(now) }))
		}
		db.SetSieves(siftBeforeOldest)
		switch random.IntN(20) {
		case 0:
			require.NoError(t, db.Close())
			db = openOn(t, fs, bufferBytes)
		case 1, 2, 3:
			checkTimes(t, db, times, oldest)
		default:
			require.NoError(t, db.Settle())
		}
		if db.state.Load().free(1) < tierRuns {
			deepest = 1
		}
	}
	checkTimes(t, db, times, oldest)
	require.Positive(t, deepest)
	require.Less(t, countKeys(t, db), len(slices.Concat(times...)))
}

// checkTimes compares each key's timestamps, down to the one that a read at oldest sees.
func checkTimes(t *testing.T, db *DB, times [][]uint64, oldest uint64) {
	v := db.Pin()
	defer v.Close()
	for i, all := range times {
		it := v.Find(numbered(i), false)
		got := versions(nil, it, entry.Latest)
		require.NoError(t, it.Close())
		require.LessOrEqual(t, len(got), len(all))
		for j, ts := range slices.Backward(all) {
			at := len(all) - 1 - j
			require.True(t, at < len(got) && got[at].ts == ts, "key %d lacks its entry of %d", i, ts)
			if ts <= oldest {
				break
			}
		}
	}
}
