package raftlog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// R6, R12: a log with bad frames is refused, or has every vote, note and entry that is not yet applied.
func TestBadFramesCostNothingThatIsStillNeeded(t *testing.T) {
	refused, skippedBefore := 0, probe.Counts()["log_recovered_from_a_checkpoint"]
	for seed := range uint64(15) {
		rng, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		l, m := open(t, withSideFiles(tiny(fs), 1500)), model{groups: map[GroupID]modelGroup{}}
		for range 100 {
			m, _ = m.change(rng, l)
			commit(l)
			if rng.IntN(10) == 0 {
				l.Checkpoint()
			} else if rng.IntN(20) == 0 {
				require.NoError(t, l.Cut(m.flushed(rng)))
			}
		}
		for _, id := range l.Groups() {
			if g := m.groups[id]; rng.IntN(10) > 0 {
				g.state.Commit = g.last()
				m.groups[id] = g
				commit(l, Write{Group: l.Group(id), State: &g.state, Sync: true})
			}
		}
		l.Checkpoint()
		require.NoError(t, l.Close())
		for range 20 {
			opts := tiny(crash(fs))
			opts.Applied = func(id GroupID) uint64 { return m.groups[id].state.Commit }
			files := segmentFiles(t, opts.FS)
			for range 1 + rng.IntN(2) {
				path := files[rng.IntN(len(files))]
				flip(t, opts.FS, path, rng.IntN(len(bytes.TrimRight(readFile(t, opts.FS, path), "\x00"))))
			}
			damaged, err := Open(opts)
			if err != nil {
				require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
				refused++
				continue
			}
			require.True(t, m.matches(t, damaged), "seed %d", seed)
			require.GreaterOrEqual(t, damaged.Position(), l.Position()-1, "only the last, empty frame may pass for torn")
			require.NoError(t, damaged.Cut(m.flushed(rng)))
			require.NoError(t, damaged.Spoiled())
			require.NoError(t, damaged.Close())
			opts.Applied = nil
			require.True(t, m.matches(t, open(t, opts)), "seed %d: the cut has mended it", seed)
		}
	}
	require.Positive(t, refused)
	require.Greater(t, probe.Counts()["log_recovered_from_a_checkpoint"], skippedBefore+20)
}

func TestCheckpointThatAnOldReleaseCarriedIsNone(t *testing.T) {
	fs := vfs.NewMem()
	opts := tiny(fs)
	opts.Applied = func(GroupID) uint64 { return 100 }
	l := open(t, opts)
	fill(l, one, 3)
	l.SetNote(checkpointName, []byte{1, 0, 0, 0, 0, 0, 0, 0}, nil)
	require.NoError(t, l.Close())
	flip(t, fs, segmentFiles(t, fs)[0], 100)
	_, err := Open(opts)
	require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
}

func TestDamagedEntryCostsTheLogOnlyWhileItIsStillToApply(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, tiny(fs))
	fill(l, one, 30)
	_, err := l.segments[0].file.WriteAt([]byte{0xff}, 100)
	require.NoError(t, err)
	_, err = l.Group(one).Entries(1, 2, 0)
	require.Error(t, err)
	require.NoError(t, l.Damage())
	require.True(t, l.NeedsCut())
	require.Error(t, l.Cut(nil))
	require.Error(t, l.Damage())
	require.NoError(t, l.Cut(map[GroupID]uint64{one: 1}))
	require.NoError(t, l.Damage())
	require.NoError(t, l.Spoiled())
	require.Len(t, all(t, l.Group(one)), 29)
}
