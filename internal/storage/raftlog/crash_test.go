package raftlog

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/probe"
)

// A model is what the log should hold after some prefix of the writes. It never forgets entries.
type model struct {
	groups map[GroupID]modelGroup
	note   string
	drops  [6]uint32 // by range; a replica that returns has a new serial
}

type modelGroup struct {
	state   HardState
	base    Position
	entries []Entry
}

func (g modelGroup) last() uint64 { return g.base.Index + uint64(len(g.entries)) }

// matches allows the log to have forgotten committed entries, which are the ones flushed here.
func (m model) matches(t *testing.T, l *Log) bool {
	if string(l.Note("note")) != m.note || len(l.Groups()) != len(m.groups) {
		return false
	}
	for _, id := range l.Groups() {
		g := l.Group(id)
		want, ok := m.groups[id]
		base := g.Base()
		if !ok || g.State() != want.state || g.LastIndex() != want.last() ||
			base.Index < want.base.Index || base.Index > want.state.Commit {
			return false
		}
		cut := base.Index - want.base.Index
		if (cut == 0 && base != want.base) || (cut > 0 && base.Term != want.entries[cut-1].Term) {
			return false
		}
		if !slices.EqualFunc(EntriesOf(all(t, g)...), want.entries[cut:], func(a, b Entry) bool {
			return a.Index == b.Index && a.Term == b.Term && bytes.Equal(a.Data, b.Data)
		}) {
			return false
		}
	}
	return true
}

// change makes one random write, and returns the model after it and whether the write forces a sync.
func (m model) change(rng *rand.Rand, l *Log) (model, bool) {
	r := rng.Uint64N(1 + rng.Uint64N(uint64(len(m.drops))))
	id := GroupID{r, m.drops[r]}
	g, exists := m.groups[id]
	w := Write{Group: l.Group(id), State: &g.state}
	m.groups = maps.Clone(m.groups)
	forces := true
	switch n := rng.IntN(100); {
	case n < 2:
		delete(m.groups, id)
		m.drops[r]++
		l.Append([]Write{{Group: w.Group, Drop: true}}, nil)
		return m, true
	case n < 7:
		m.note = fmt.Sprint(rng.Uint64())
		l.SetNote("note", []byte(m.note), nil)
		return m, true
	case n < 10:
		g.state.Term++
		g.base, g.entries = Position{g.last() + rng.Uint64N(5), g.state.Term}, nil
		g.state.Commit, w.Reset = g.base.Index, &g.base
	case n < 25 && exists:
		g.state.Commit += rng.Uint64N(g.last() - g.state.Commit + 1)
		forces = false
	default:
		keep := g.last()
		if n < 35 {
			g.state.Term++
			g.state.Vote = rng.Uint64N(3)
			keep -= rng.Uint64N(g.last() - g.state.Commit + 1)
		}
		for i := range 1 + rng.Uint64N(3) {
			w.Entries = append(w.Entries, EntriesOf(entry(keep+1+i, g.state.Term, rng.IntN(1+rng.IntN(1+rng.IntN(5000)))))...)
		}
		g.entries = slices.Concat(g.entries[:keep-g.base.Index], w.Entries)
	}
	m.groups[id] = g
	l.Append([]Write{w}, nil)
	return m, forces
}

func (m model) flushed(rng *rand.Rand) map[GroupID]uint64 {
	flushed := map[GroupID]uint64{}
	spared := rng.Uint64N(10)
	for id, g := range m.groups {
		if id.Range != spared {
			flushed[id] = g.state.Commit
		}
	}
	return flushed
}

// An image is the disk after a crash, with what had been confirmed by then.
type image struct {
	fs        *vfs.MemFS
	confirmed int
	position  uint64
}

// A lifetime runs a log for a while, and takes images at random file operations, in Open and Cut too.
type lifetime struct {
	log       atomic.Pointer[Log]
	confirmed atomic.Int64
	mu        sync.Mutex
	rng       *rand.Rand
	images    []image
}

func (f *lifetime) fs(mem *vfs.MemFS) vfs.FS {
	return intercept(mem, func(op errorfs.Op) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		odds := 8
		if op.Kind == errorfs.OpFileReadAt {
			odds = 200
		}
		if f.rng.IntN(odds) == 0 {
			f.capture(mem)
		}
		return nil
	})
}

func (f *lifetime) capture(mem *vfs.MemFS) {
	img := image{confirmed: int(f.confirmed.Load())}
	if l := f.log.Load(); l != nil {
		img.position = l.Position()
	}
	img.fs = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * f.rng.IntN(5), RNG: f.rng})
	f.images = append(f.images, img)
}

func (f *lifetime) run(t *testing.T, rng *rand.Rand, mem *vfs.MemFS, start model) []model {
	l := open(t, withSideFiles(tiny(f.fs(mem)), 1500))
	f.log.Store(l)
	history := []model{start}
	var cuts sync.WaitGroup
	for range 80 {
		m, forces := history[len(history)-1].change(rng, l)
		history = append(history, m)
		if n := len(history) - 1; forces {
			l.Append(nil, func() { f.confirmed.Store(int64(n)) })
		}
		if rng.IntN(3) == 0 {
			commit(l)
		}
		if flushed := m.flushed(rng); rng.IntN(15) == 0 {
			cuts.Go(func() {
				if err := l.Cut(flushed); err != nil {
					t.Error(err)
				}
			})
		}
	}
	cuts.Wait()
	require.True(t, history[len(history)-1].matches(t, l))
	require.NoError(t, l.Close())
	f.capture(mem)
	return history
}

// P1, R1: after a crash at any moment, the log holds a prefix of the writes with all confirmed ones.
func TestCrashLeavesAPrefixWithEveryConfirmedWrite(t *testing.T) {
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 0))
		mem, current := vfs.NewCrashableMem(), model{groups: map[GroupID]modelGroup{}}
		for range 5 {
			f := &lifetime{rng: rand.New(rand.NewPCG(seed, rng.Uint64()))}
			history := f.run(t, rng, mem, current)
			chosen := rng.IntN(len(f.images))
			for i, img := range f.images {
				l, err := Open(tiny(crash(img.fs)))
				require.NoError(t, err, "seed %d", seed)
				require.GreaterOrEqual(t, l.Position(), img.position, "seed %d", seed)
				n := slices.IndexFunc(history[img.confirmed:], func(m model) bool { return m.matches(t, l) })
				require.GreaterOrEqual(t, n, 0, "seed %d: the log matches no allowed prefix", seed)
				require.NoError(t, l.Close())
				if i == chosen {
					mem, current = img.fs, history[img.confirmed+n]
				}
			}
		}
	}
	for _, name := range []string{"log_dropped_torn_tail", "log_cut_carried_entries", "log_entry_read_from_disk", "log_annex_read_from_disk"} {
		require.Positive(t, probe.Counts()[name], name)
	}
}
