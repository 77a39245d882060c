package raftlog

import (
	"runtime"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// An entry may wait long for its turn to apply, and a node that catches up writes frames of megabytes.
func TestSmallEntryKeepsNoLargeFrameAlive(t *testing.T) {
	l := open(t, Options{FS: vfs.NewMem(), Dir: dir, CacheBytes: 3 << 20})
	write := func(id GroupID, index uint64, size int) Write {
		return Write{Group: l.Group(id), Entries: EntriesOf(entry(index, 1, size))}
	}
	commit(l, write(two, 1, 2<<20), write(two, 2, 64<<10), write(one, 1, 10))
	l.mu.Lock()
	frame := weak.Make(&l.tail.last.data[0])
	l.mu.Unlock()
	commit(l, write(one, 2, 10))
	waiting := all(t, l.Group(one))

	commit(l, write(two, 3, 4<<20))
	runtime.GC()
	require.Nil(t, frame.Value())
	require.Len(t, waiting, 2)
}
