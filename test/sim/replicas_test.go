package sim

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// mergedReplica stores range 1 as it is after a merge at "m" of halves with these horizons. The keys "b" and "n" have versions
// at 10, 20, 30 and 40. If compacts is set, compactions have dropped each half's garbage before the merge.
func mergedReplica(t *testing.T, leftOldest, rightOldest uint64, compacts bool) *mvcc.Engine {
	e, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 64 << 10})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	locals := func(s *command.State) []mvcc.Local {
		return replica.Locals(command.Machine{State: s, Progress: &command.Progress{Index: 1}})
	}
	left := &command.State{Range: &wire.Descriptor{Id: 1, Start: []byte("a"), End: []byte("m")}, Oldest: leftOldest}
	right := &command.State{Range: &wire.Descriptor{Id: 2, Start: []byte("m"), End: []byte("z")}, Oldest: rightOldest}
	require.NoError(t, replica.CommitLocals(e, append(locals(left), locals(right)...)))
	if compacts {
		e.CollectInCompactions(replica.Horizons)
	}
	for range 16 { // enough runs for a compaction
		b := e.NewBatch()
		for ts := uint64(10); ts <= 40; ts += 10 {
			b.Put([]byte("b"), ts, fmt.Append(nil, ts))
			b.Put([]byte("n"), ts, fmt.Append(nil, ts))
		}
		require.NoError(t, b.Commit())
		require.NoError(t, e.Flush())
		require.NoError(t, e.Settle())
		if !holds(t, e, "b", 10) || !holds(t, e, "n", 10) {
			break
		}
	}
	gone := locals(right)
	for i := range gone {
		gone[i].Value = nil
	}
	require.NoError(t, replica.CommitLocals(e, append(locals(left.Absorb(right)), gone...)))
	return e
}

func holds(t *testing.T, e *mvcc.Engine, key string, ts uint64) bool {
	v, err := e.Get([]byte(key), ts, nil)
	require.NoError(t, err)
	return v.Timestamp == ts
}

func TestReplicasOfAMergedRangeDifferOnlyByWhatCanBeRead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		left, right   uint64
		deep, shallow string
	}{"the left half is deeper": {15, 35, "b", "n"}, "the right half is deeper": {35, 15, "n", "b"}} {
		t.Run(name, func(t *testing.T) {
			contents := func(e *mvcc.Engine) lines {
				r, err := readReplica(e, 1)
				require.NoError(t, err)
				return r.contents
			}
			// As 'range check' sums a replica up.
			digest := func(e *mvcc.Engine) uint64 {
				m, err := replica.Load(e.Local, 1)
				require.NoError(t, err)
				view, err := e.Pin()
				require.NoError(t, err)
				defer view.Close()
				d, err := view.Digest(&wire.DigestPage{Start: []byte("a"), End: []byte("z"), Oldest: m.State.Oldest, Newest: 50}, m.State.Committed, 0)
				require.NoError(t, err)
				return d.Sum
			}
			whole, compacted := mergedReplica(t, c.left, c.right, false), mergedReplica(t, c.left, c.right, true)
			require.True(t, holds(t, whole, c.shallow, 20))
			require.False(t, holds(t, compacted, c.shallow, 20))
			require.Equal(t, digest(whole), digest(compacted))
			want := contents(whole)
			require.Equal(t, want, contents(compacted))

			for key, readable := range map[string][]uint64{c.deep: {10, 20, 30, 40}, c.shallow: {30, 40}} {
				for _, ts := range readable {
					e := mergedReplica(t, c.left, c.right, true)
					require.NoError(t, e.Erase(rows.Append(nil, rows.Entry{Key: []byte(key), Timestamp: ts})))
					require.NotEqual(t, want, contents(e), "without %s at %d", key, ts)
				}
			}
		})
	}
}
