package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

func snapshotInBlocks(t tester, e *Engine, s span.Span) []byte {
	view, err := e.Pin()
	require.NoError(t, err)
	defer view.Close()
	var out bytes.Buffer
	require.NoError(t, view.WriteSnapshotInBlocks(&out, s))
	return out.Bytes()
}

// R3.
func TestSnapshotInBlocksGivesWhatOneInEntriesDoes(t *testing.T) {
	from, random := open(t), rand.New(rand.NewPCG(1, 2))
	key := func(i int) []byte { return fmt.Appendf(nil, "k%05d", i) }
	commit(t, from, func(b *Batch) {
		for i := range 10_000 {
			b.Put(key(i), 10, bytes.Repeat(key(i), 10))
		}
		b.Put(key(5000), 9, []byte("history in the same table"))
	})
	for round := range uint64(3) {
		require.NoError(t, from.Flush())
		commit(t, from, func(b *Batch) {
			for range 10 {
				b.Put(key(random.IntN(10_000)), 20+round, []byte("newer"))
				b.Delete(append(key(random.IntN(10_000)), '+'), 20+round)
			}
			b.eraseVersion(key(random.IntN(10_000)), 10)
		})
	}
	s, kept := between("k00123", "k09876"), probe.Count("snapshot_block_stored_as_it_came")
	inBlocks, inEntries := snapshotInBlocks(t, from, s), snapshotOf(t, from, s)
	require.Less(t, len(inBlocks), len(inEntries)*2/3)
	for _, bulkBytes := range []int{1000, 1 << 30} {
		to := openOn(t, vfs.NewMem(), bulkBytes)
		require.NoError(t, apply(to, inBlocks, s))
		require.Equal(t, inEntries, snapshotOf(t, openLike(t, to, s), s))
	}
	require.Greater(t, probe.Count("snapshot_block_stored_as_it_came"), kept+100)
}

// openLike copies a span into a store whose snapshots have frames of the usual size.
func openLike(t tester, e *Engine, s span.Span) *Engine {
	like := open(t)
	require.NoError(t, apply(like, snapshotOf(t, e, s), s))
	return like
}
