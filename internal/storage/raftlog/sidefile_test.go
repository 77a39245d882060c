package raftlog

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// withSideFiles puts all that follows the first head bytes of an entry in a side file.
func withSideFiles(opts Options, head int) Options {
	opts.SideFileBytes = func(data []byte) int { return max(len(data)-head, 0) }
	return opts
}

func sideFilesIn(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(tiny(fs).Dir)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, sideFileSuffix) })
}

func TestSideFileHoldsTheEndOfItsEntryAndIsChecked(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, withSideFiles(tiny(fs), len("head")))
	e := entry(1, 1, 0)
	e.Data = []byte("head, and the rest")
	commit(l, Write{Group: l.Group(one), Entries: []*raftpb.Entry{e, entry(2, 1, 1)}})
	path := l.Group(one).SideFile(1)
	require.Equal(t, ", and the rest", string(readFile(t, fs, path)))
	require.Empty(t, l.Group(one).SideFile(2))
	require.Equal(t, e.Data, all(t, open(t, tiny(crash(fs))).Group(one))[0].Data)

	flipped, missing := crash(fs), crash(fs)
	flip(t, flipped, path, 3)
	requireDamaged(t, flipped, "a flipped byte")
	require.NoError(t, missing.Remove(path))
	requireDamaged(t, missing, "a missing side file")
}

func TestSideFilesCountTowardWhatIsKeptAndRead(t *testing.T) {
	fs := vfs.NewMem()
	opts := withSideFiles(tiny(fs), 1)
	l := open(t, opts)
	g := l.Group(one)
	const entries = 20
	for i := range uint64(entries) {
		commit(l, Write{Group: g, Entries: []*raftpb.Entry{entry(i+1, 1, int(opts.KeepBytes))}})
	}
	first, err := g.Entries(1, entries, uint64(opts.KeepBytes))
	require.NoError(t, err)
	require.Len(t, first, 1)

	require.NoError(t, l.Cut(map[GroupID]uint64{one: math.MaxUint64}))
	require.Len(t, sideFilesIn(t, fs), 1)
}
