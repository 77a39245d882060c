package table

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// directTable returns a table, of three times the memory for direct reads, that is only on the disk and is read directly.
func directTable(t *testing.T) (*Table, []entry.Entry) {
	const valueBytes = 3000
	all := make([]entry.Entry, 3*directBytes/valueBytes)
	table := writeTable(t, vfs.Default, filepath.Join(t.TempDir(), "table"), 8<<10, func(w *Writer) {
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		for i := range all {
			_, _ = random.Read(value)
			all[i] = entry.Append(nil, numbered(i), 1, value)
			w.Add(all[i])
		}
	})
	t.Cleanup(func() {
		table.Close()
		table.cache.Close()
	})
	for _, e := range all {
		_, err := table.Offset(e.Key())
		require.NoError(t, err)
	}
	table.prepareDirect()
	table.file.uncache(0, 0)
	if table.file.align == 0 || isCached(table.file.fd, 0, 1) || !table.cache.direct.ready() {
		t.Skip("this system has no direct reads")
	}
	table.cache.ReadDirectly(true)
	table.cache.direct.coldness.Store(coldest)
	return table, all
}

func requireEntry(table *Table, want entry.Entry) error {
	var it Iterator
	it.Reset(table, allKeys)
	if !it.Find(want.Key()) || !bytes.Equal(it.Version(entry.Latest), want) {
		return cmp.Or(it.Err(), fmt.Errorf("%q is wrong", want.Key()))
	}
	return nil
}

func TestABatchsMissesStartTogetherAndLeaveTheSystemsCacheAlone(t *testing.T) {
	const batch = cachedShare - 1
	table, all := directTable(t)
	d := &table.cache.direct
	for i := range batch {
		require.False(t, findsBriefly(table, all[100*i].Key()))
	}
	require.False(t, findsBriefly(table, all[0].Key()))
	require.Equal(t, batch, d.queued, "a thread that serves sockets has started them")
	require.NoError(t, requireEntry(table, all[0]))
	require.Zero(t, d.queued)
	for i := range batch {
		require.NoError(t, requireEntry(table, all[100*i]))
		require.True(t, findsBriefly(table, all[100*i].Key()), "a request that needs a second block finds its first again")
	}
	// A disk that others keep busy may refuse some.
	require.True(t, slices.ContainsFunc(d.order, func(b *directBlock) bool {
		return b.state == blockLanded && !isCached(table.file.fd, b.offset, int64(b.length))
	}))
}

func TestDirectReadsGiveTheRightBlocksToManyReaders(t *testing.T) {
	table, all := directTable(t)
	var readers errgroup.Group
	for range 8 {
		readers.Go(func() error {
			for range 40 {
				batch := make([]entry.Entry, 1+rand.IntN(2*mostQueued))
				for i := range batch {
					batch[i] = all[rand.IntN(len(all))]
					findsBriefly(table, batch[i].Key())
				}
				// Some requests are given up.
				for _, e := range batch[rand.IntN(len(batch)):] {
					if err := requireEntry(table, e); err != nil {
						return err
					}
				}
				table.file.uncache(0, 0)
			}
			return nil
		})
	}
	require.NoError(t, readers.Wait())
	require.Greater(t, table.cache.direct.head, int64(directBytes), "the memory has been used again")
}

func TestNoTransferStartsAfterItsFileIsClosed(t *testing.T) {
	table, all := directTable(t)
	require.False(t, findsBriefly(table, all[0].Key()))
	table.file.evict()
	require.Zero(t, table.cache.direct.queued)
	require.NoError(t, requireEntry(table, all[0]))
}

func TestADirectReadThatComesUpShortFindsTheDamage(t *testing.T) {
	table, all := directTable(t)
	require.NoError(t, os.Truncate(table.path, 100))
	last := all[len(all)-1]
	require.False(t, findsBriefly(table, last.Key()))
	require.ErrorIs(t, requireEntry(table, last), ErrDamaged)
}

func TestReadsAreDirectOnlyInALargeStoreThatMissesOften(t *testing.T) {
	var d directReads
	count := func(hitsForEachMiss int) bool {
		for range coldest {
			d.note(false)
			for range hitsForEachMiss {
				d.note(true)
			}
		}
		return d.active()
	}
	require.False(t, count(0))
	d.wanted.Store(true)
	require.True(t, count(hitsPerMiss-1))
	require.False(t, count(hitsPerMiss+1))
}
