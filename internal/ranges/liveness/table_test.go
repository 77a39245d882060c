package liveness

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
	"github.com/tallowmere/waybill/test/bubble"
)

// A node is a table on a real log.
type node struct {
	*Table
	stale atomic.Int32
	stop  func()
}

// network delivers heartbeats through one queue, a millisecond apart.
type network struct {
	nodes sync.Map
	queue chan func()
}

func newNetwork(t *testing.T) *network {
	n := &network{queue: make(chan func(), 1000)}
	var running sync.WaitGroup
	running.Go(func() {
		for deliver := range n.queue {
			time.Sleep(time.Millisecond)
			deliver()
		}
	})
	t.Cleanup(func() {
		n.nodes.Clear()
		close(n.queue)
		running.Wait()
	})
	return n
}

func (n *network) start(t *testing.T, id wire.StoreID, fs vfs.FS) *node {
	log, err := raftlog.Open(raftlog.Options{FS: fs, Dir: "log", SegmentBytes: 64 << 10})
	require.NoError(t, err)
	s := &node{}
	s.Table, err = Start(Config{
		Self: id, Clock: hlc.NewClock(time.Now), Disk: log, Stale: func() { s.stale.Add(1) },
		Send: func(to wire.StoreID, h *wire.Heartbeat) {
			n.queue <- func() {
				if peer, ok := n.nodes.Load(to); ok {
					peer.(*node).Receive(id, h)
				}
			}
		},
	})
	require.NoError(t, err)
	s.stop = func() {
		s.Close()
		require.NoError(t, log.Close())
	}
	t.Cleanup(s.stop)
	n.nodes.Store(id, s)
	return s
}

func TestTablePublishesSupportAndEndsItOnTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		a, b := n.start(t, 1, vfs.NewMem()), n.start(t, 2, vfs.NewMem())
		require.True(t, a.Settled() && a.ClockOK() && a.Peer(1).Checked())
		require.Equal(t, a.Peer(1).Supported(), a.Peer(1).Grant().Epoch)
		require.Greater(t, a.Peer(1).Grant().Until, a.Mono())
		require.False(t, b.Admit(1, a.Incarnation(), 0))

		<-a.Changed()
		a.Want([]wire.StoreID{2}, false)
		for !a.Peer(2).Checked() {
			<-a.Changed()
		}
		time.Sleep(5 * time.Millisecond)
		require.Less(t, a.Mono(), Tick/10)
		require.True(t, b.Admit(1, a.Incarnation(), 0) && a.Admit(2, b.Incarnation(), 0))
		require.False(t, b.Admit(1, a.Incarnation()+1, 0))
		require.Contains(t, a.Offsets(), wire.StoreID(2))

		time.Sleep(time.Second + Tick/2)
		a.stop()
		grant := a.Peer(2).Grant()
		require.Equal(t, grant.Epoch, b.Peer(1).Supported())
		for b.Peer(1).Supported() != 0 {
			<-b.Changed()
		}
		// Both are idle, so the answer to the last request was still waiting for a packet to share.
		require.InDelta(t, grant.Until+Tick+Period-usable, a.Mono(), float64(20*time.Millisecond))
		require.Greater(t, a.Mono(), grant.Until)
		ended, current := b.Peer(1).Ceilings()
		require.Equal(t, ended, current)
		require.InDelta(t, Tick, time.Duration(ended-grant.Ceiling), float64(20*time.Millisecond))
	})
}

// R4: a position that came only with range messages is enough to catch a disk that lacks it.
func TestAdmittedPositionCatchesAnOldDisk(t *testing.T) {
	for _, lost := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			n, fs := newNetwork(t), vfs.NewCrashableMem()
			a, b := n.start(t, 1, fs), n.start(t, 2, vfs.NewMem())
			b.Want([]wire.StoreID{1}, false)
			time.Sleep(time.Second + Tick/2)
			position := a.cfg.Disk.Position()
			if lost {
				position++
			}
			require.True(t, b.Admit(1, a.Incarnation(), position))
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			a.stop()

			a = n.start(t, 1, fs)
			require.False(t, a.Settled())
			time.Sleep(2 * Period)
			require.True(t, a.Settled())
			require.Equal(t, !lost, a.Admit(2, b.Incarnation(), 0))
			require.Equal(t, !lost, b.Admit(1, a.Incarnation(), 0))
			require.Equal(t, map[bool]int32{true: 1}[lost], a.stale.Load())
		})
	}
}

// BenchmarkIdleSecond times one second of an idle cluster of 31, without real disks or sockets.
func BenchmarkIdleSecond(b *testing.B) {
	var machines []*machine
	var ids []wire.StoreID
	for id := range wire.StoreID(31) {
		m, err := newMachine(id, func(string) []byte { return nil }, 0, 0)
		require.NoError(b, err)
		machines, ids = append(machines, m), append(ids, id)
	}
	now := instant{wall: worldEpoch, clock: worldEpoch}
	for _, m := range machines {
		m.want(now, ids)
	}
	for b.Loop() {
		for range time.Second / Tick {
			now = instant{mono: now.mono + Tick, wall: hlc.Add(now.wall, Tick), clock: hlc.Add(now.wall, Tick)}
			for _, m := range machines {
				m.advance(now)
			}
			for range 3 {
				for from, m := range machines {
					if m.writing != nil {
						m.synced(now)
					}
					for _, e := range m.takeOutput().messages {
						machines[e.to].receive(now, wire.StoreID(from), e.heartbeat)
					}
				}
			}
		}
	}
}
