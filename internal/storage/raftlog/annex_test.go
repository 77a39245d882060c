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

// withAnnexes puts all that follows the first head bytes of an entry in an annex.
func withAnnexes(opts Options, head int) Options {
	opts.AnnexBytes = func(data []byte) int { return max(len(data)-head, 0) }
	return opts
}

func annexFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(tiny(fs).Dir)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, annexSuffix) })
}

func TestAnnexHoldsTheEndOfItsEntryAndIsChecked(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, withAnnexes(tiny(fs), len("head")))
	e := entry(1, 1, 0)
	e.Data = []byte("head, and the rest")
	commit(l, Write{Group: l.Group(one), Entries: []*raftpb.Entry{e, entry(2, 1, 1)}})
	path := l.Group(one).Annex(1)
	require.Equal(t, ", and the rest", string(readFile(t, fs, path)))
	require.Empty(t, l.Group(one).Annex(2))
	require.Equal(t, e.Data, all(t, open(t, tiny(crash(fs))).Group(one))[0].Data)

	flipped, missing := crash(fs), crash(fs)
	flip(t, flipped, path, 3)
	requireDamaged(t, flipped, "a flipped byte")
	require.NoError(t, missing.Remove(path))
	requireDamaged(t, missing, "a missing annex")
}

func TestAnnexesCountTowardWhatIsKeptAndRead(t *testing.T) {
	fs := vfs.NewMem()
	opts := withAnnexes(tiny(fs), 1)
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
	require.Len(t, annexFiles(t, fs), 1)
}
