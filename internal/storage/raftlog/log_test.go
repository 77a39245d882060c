package raftlog

import (
	"bytes"
	"errors"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/bubble"
)

const dir = "store/log"

var one, two = GroupID{1, 1}, GroupID{2, 1}

func tiny(fs vfs.FS) Options {
	return Options{FS: fs, Dir: dir, SegmentBytes: 4 << 10, KeepBytes: 8 << 10, CacheBytes: 2 << 10}
}

func open(t testing.TB, opts Options) *Log {
	t.Helper()
	l, err := Open(opts)
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func intercept(fs vfs.FS, f func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(f))
}

func entry(index, term uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: bytes.Repeat([]byte{byte(index + term)}, size)}
}

func commit(l *Log, writes ...Write) {
	done := make(chan struct{})
	l.Append(writes, func() { close(done) })
	<-done
}

// fill appends n entries of 200 bytes to a group, syncing each.
func fill(l *Log, id GroupID, n int) {
	g := l.Group(id)
	for range n {
		commit(l, Write{Group: g, Entries: EntriesOf(entry(g.LastIndex()+1, 1, 200))})
	}
}

func all(t testing.TB, g *Group) []*raftpb.Entry {
	t.Helper()
	entries, err := g.Entries(g.Base().Index+1, g.LastIndex()+1, math.MaxUint64)
	require.NoError(t, err)
	return entries
}

func TestGroupFollowsRaftStorageRules(t *testing.T) {
	l := open(t, tiny(vfs.NewMem()))
	g := l.Group(one)
	require.Empty(t, l.Groups())

	change := entry(12, 3, 100)
	change.Type = raftpb.EntryConfChangeV2.Enum()
	l.Append([]Write{{Group: g, Reset: &Position{10, 2}, Entries: EntriesOf(entry(11, 2, 0), change, entry(13, 3, 100))}}, nil)
	require.Equal(t, []GroupID{one}, l.Groups())
	require.Equal(t, raftpb.EntryConfChangeV2, all(t, g)[1].GetType())

	term, err := g.Term(10)
	require.NoError(t, err)
	require.EqualValues(t, 2, term)
	_, err = g.Term(9)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = g.Term(14)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	_, err = g.Entries(10, 12, 1000)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = g.Entries(11, 15, 1000)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	for maxBytes, want := range map[uint64]int{0: 1, 200: 2, 1000: 3} {
		entries, err := g.Entries(11, 14, maxBytes)
		require.NoError(t, err)
		require.Len(t, entries, want)
	}

	l.Append([]Write{{Group: g, Entries: EntriesOf(entry(12, 4, 1))}}, nil)
	require.EqualValues(t, 12, g.LastIndex())
	require.Panics(t, func() { l.Append([]Write{{Group: g, Entries: EntriesOf(entry(14, 4, 1))}}, nil) })

	l.Append([]Write{{Group: g, Drop: true}}, nil)
	require.Empty(t, l.Groups())
	require.Zero(t, g.LastIndex())
}

func TestWritesDuringASyncShareTheNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := open(t, Options{Dir: dir, FS: intercept(vfs.NewMem(), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				time.Sleep(time.Millisecond)
			}
			return nil
		})})
		var order, want []int
		for i := range 100 {
			g := l.Group(GroupID{Range: uint64(i)})
			l.Append([]Write{{Group: g, Entries: EntriesOf(entry(1, 1, 10))}}, func() { order = append(order, i) })
			want = append(want, i)
			synctest.Wait()
			require.Len(t, all(t, g), 1)
		}
		require.Empty(t, order)
		commit(l)
		require.Equal(t, want, order)
		require.EqualValues(t, 2, l.Position())
	})
}

func TestOnlyCommitChangesSkipTheSync(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, tiny(fs))
	for i, step := range []struct {
		state    HardState
		position uint64
	}{{HardState{1, 0, 0}, 1}, {HardState{1, 2, 0}, 2}, {HardState{1, 2, 7}, 2}} {
		commit(l, Write{Group: l.Group(one), State: &step.state})
		require.Equal(t, step.position, l.Position(), "step %d", i)
	}
	require.NoError(t, l.Close())
	require.Equal(t, HardState{1, 2, 7}, open(t, tiny(fs)).Group(one).State())
}

// R1: a cut forgets only flushed entries, and carries votes and notes that lay in its segments.
func TestCutKeepsWhatIsStillNeeded(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, tiny(fs))
	voter := GroupID{3, 1}
	commit(l, Write{Group: l.Group(voter), State: &HardState{Term: 5, Vote: 2}})
	l.SetNote("note", []byte("value"), nil)
	fill(l, two, 3)
	require.False(t, l.NeedsCut())
	fill(l, one, 200)
	require.True(t, l.NeedsCut())
	require.NoError(t, l.Cut(map[GroupID]uint64{one: 200}))
	require.NoError(t, l.Close())
	require.LessOrEqual(t, len(segmentFiles(t, fs)), 4)

	l = open(t, tiny(fs))
	require.Equal(t, HardState{Term: 5, Vote: 2}, l.Group(voter).State())
	require.Equal(t, "value", string(l.Note("note")))
	require.Len(t, all(t, l.Group(two)), 3)
	require.InDelta(t, 45, len(all(t, l.Group(one))), 12, "about KeepBytes should remain for followers")
}

func TestCutDoesNotRestoreEntriesReplacedWhileItRead(t *testing.T) {
	var log atomic.Pointer[Log]
	l := open(t, tiny(intercept(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			if l := log.Swap(nil); l != nil {
				l.Append([]Write{{Group: l.Group(two), Entries: EntriesOf(entry(2, 9, 5), entry(3, 9, 5))}}, nil)
			}
		}
		return nil
	})))
	fill(l, two, 3)
	fill(l, one, 100)
	log.Store(l)
	require.NoError(t, l.Cut(map[GroupID]uint64{one: 100}))
	entries := all(t, l.Group(two))
	require.Equal(t, []uint64{1, 9, 9}, []uint64{entries[0].GetTerm(), entries[1].GetTerm(), entries[2].GetTerm()})
}

func TestEntryLargerThanSegmentAndCache(t *testing.T) {
	opts := Options{FS: vfs.Default, Dir: t.TempDir(), SegmentBytes: 1 << 20, CacheBytes: 1 << 20}
	l := open(t, opts)
	big := entry(1, 1, 20<<20)
	commit(l, Write{Group: l.Group(one), Entries: EntriesOf(big)})
	fill(l, one, 1)
	require.NoError(t, l.Close())
	entries := all(t, open(t, opts).Group(one))
	require.Len(t, entries, 2)
	require.True(t, bytes.Equal(big.Data, entries[0].Data))
}

func TestCacheServesRecentEntriesAndEmptiesWhenIdle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var reads atomic.Int32
		l := open(t, Options{Dir: dir, FS: intercept(vfs.NewMem(), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				reads.Add(1)
			}
			return nil
		})})
		fill(l, one, 10)
		all(t, l.Group(one))
		require.Zero(t, reads.Load())

		time.Sleep(2 * cacheAge)
		l.SetNote("tick", nil, nil)
		synctest.Wait()
		_, err := l.Group(one).Term(5)
		require.NoError(t, err)
		require.Zero(t, reads.Load())
		all(t, l.Group(one))
		require.EqualValues(t, 10, reads.Load())
	})
}

func TestFullDiskDelaysWritesAndLosesNone(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileWrite, errorfs.OpCreate} {
		bubble.Test(t, func(t *testing.T) {
			mem := vfs.NewMem()
			var full atomic.Bool
			l := open(t, tiny(intercept(mem, func(op errorfs.Op) error {
				if full.Load() && (op.Kind == kind || op.Kind == errorfs.OpFilePreallocate) {
					return syscall.ENOSPC
				}
				return nil
			})))
			full.Store(true)
			time.AfterFunc(time.Minute, func() { full.Store(false) })
			time.AfterFunc(time.Second, func() {
				if _, err := mem.Stat(mem.PathJoin(dir, reserveName)); err == nil {
					t.Error("the reserve was not given up")
				}
			})
			start := time.Now()
			fill(l, one, 50)
			require.GreaterOrEqual(t, time.Since(start), time.Minute)
			require.NoError(t, l.Close())
			require.Len(t, all(t, open(t, tiny(mem)).Group(one)), 50)
		})
	}
}

type failingSync struct {
	vfs.FS
	err *atomic.Pointer[error]
}

func (fs failingSync) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, c, opts...)
	return failingSyncFile{f, fs.err}, err
}

type failingSyncFile struct {
	vfs.File
	err *atomic.Pointer[error]
}

func (f failingSyncFile) SyncData() error {
	if err := f.err.Swap(nil); err != nil {
		return *err
	}
	return f.File.SyncData()
}

// A second sync would succeed although the kernel has thrown the pages away.
func TestFailedSyncIsFatalAndNeverRetried(t *testing.T) {
	for _, cause := range []error{errors.New("bad sector"), syscall.ENOSPC} {
		fs := failingSync{vfs.NewMem(), new(atomic.Pointer[error])}
		fatal := make(chan error, 1)
		opts := tiny(fs)
		opts.Fatal = func(err error) { fatal <- err }
		l := open(t, opts)
		fs.err.Store(&cause)
		l.SetNote("note", nil, func() { t.Error("a write was confirmed after its sync failed") })
		require.ErrorIs(t, <-fatal, cause)
		require.ErrorIs(t, l.Close(), cause)
		require.Zero(t, l.Position())
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	b := appendNumbers([]byte(manifestMagic), formatVersion+1)
	sum := checksum(b)
	_, err := decodeManifest(append(b, byte(sum), byte(sum>>8), byte(sum>>16), byte(sum>>24)))
	require.True(t, api.HasCode(err, api.Code_REFUSED), "%v", err)
}

func TestCutSparesWhatAFollowerWantsWithinABound(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, tiny(fs))
	cut := func() {
		l.NeedsCut()
		require.NoError(t, l.Cut(map[GroupID]uint64{one: l.Group(one).LastIndex(), two: l.Group(two).LastIndex()}))
	}
	fill(l, two, 5)
	fill(l, one, 200)
	l.Retain([]Want{{two, 2}})
	cut()
	require.Len(t, all(t, l.Group(two)), 3)
	require.LessOrEqual(t, len(segmentFiles(t, fs)), 4, "a few entries are carried forward")

	l.Retain([]Want{{two, 2}, {one, 200}})
	fill(l, one, 300)
	cut()
	require.LessOrEqual(t, l.Group(one).Base().Index, uint64(200), "for many, the log grows")

	fill(l, one, 1000)
	cut()
	require.LessOrEqual(t, len(segmentFiles(t, fs)), 2*mostGrowth+3)
	cut()
	require.LessOrEqual(t, len(segmentFiles(t, fs)), 4, "entries beyond a gap are of no use")
	require.Len(t, all(t, l.Group(two)), 3)
}
