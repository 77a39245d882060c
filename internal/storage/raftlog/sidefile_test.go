package raftlog

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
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
	commit(l, Write{Group: l.Group(one), Entries: EntriesOf(e, entry(2, 1, 1))})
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
		commit(l, Write{Group: g, Entries: EntriesOf(entry(i+1, 1, int(opts.KeepBytes)))})
	}
	first, err := g.Entries(1, entries, uint64(opts.KeepBytes))
	require.NoError(t, err)
	require.Len(t, first, 1)

	require.NoError(t, l.Cut(map[GroupID]uint64{one: math.MaxUint64}))
	require.Len(t, sideFilesIn(t, fs), 1)
}

// withFree is a disk that always has so many bytes free.
type withFree struct {
	vfs.FS
	bytes uint64
}

func (fs withFree) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.bytes, UsedBytes: 1 << 30}, nil
}

func TestShortDiskGetsBackTheLastSegmentsSideFiles(t *testing.T) {
	for free, left := range map[uint64]int{shortBytes - 1: 1, shortBytes: 3} {
		bubble.Test(t, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			l := open(t, withSideFiles(tiny(withFree{fs, free}), 1))
			cut := func(flushed uint64) {
				if l.NeedsCut() {
					require.NoError(t, l.Cut(map[GroupID]uint64{one: flushed}))
				}
			}
			last := entry(3, 1, 100)
			commit(l, Write{Group: l.Group(one), Entries: EntriesOf(entry(1, 1, 100), entry(2, 1, 100), last)})
			cut(2)
			require.Len(t, sideFilesIn(t, fs), 3, "followers may still be fetching them")

			time.Sleep(time.Minute)
			cut(2)
			require.Len(t, sideFilesIn(t, fs), left)
			require.Len(t, segmentFiles(t, fs), 1)
			recovered := all(t, open(t, tiny(crash(fs))).Group(one))
			require.Len(t, recovered, left)
			require.Equal(t, last.Data, recovered[left-1].Data)

			time.Sleep(time.Minute)
			cut(3)
			position := l.Position()
			time.Sleep(time.Minute)
			cut(3)
			require.Equal(t, position, l.Position(), "a log with nothing to give back is left alone")
		})
	}
}

func TestSpoiledSideFileIsCutThoughAFollowerWantsIt(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, withSideFiles(tiny(fs), 1))
	last := entry(3, 1, 20)
	commit(l, Write{Group: l.Group(one), Entries: EntriesOf(entry(1, 1, 20), entry(2, 1, 20), last)})
	path := l.Group(one).SideFile(2)
	disk := crash(fs)
	flip(t, disk, path, 3)

	opts := withSideFiles(tiny(disk), 1)
	opts.Applied = func(GroupID) uint64 { return 1 }
	_, err := Open(opts)
	require.ErrorContains(t, err, "has changed since it was written", "it is still to apply")

	opts.Applied = func(GroupID) uint64 { return 2 }
	l = open(t, opts)
	require.Error(t, l.Spoiled())
	require.Empty(t, l.Group(one).SideFile(2), "nothing may link to it")
	l.Retain([]Want{{Group: one}})
	require.True(t, l.NeedsCut())
	require.NoError(t, l.Cut(map[GroupID]uint64{one: 2}))
	require.NoError(t, l.Spoiled())
	require.NoError(t, l.Damage())
	left := all(t, open(t, tiny(crash(disk))).Group(one))
	require.Len(t, left, 1)
	require.Equal(t, last.Data, left[0].Data)
}
