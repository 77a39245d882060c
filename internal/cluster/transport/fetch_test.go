package transport

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// appendOf returns an append of one entry.
func appendOf(rangeID, index uint64, bytes int) *wire.RangeMessage {
	return &wire.RangeMessage{
		Range: rangeID, Type: int32(raftpb.MsgApp), Index: index - 1, Entries: []*wire.Entry{{Index: index, Data: make([]byte, bytes)}},
	}
}

type usage struct {
	vfs.FS
	vfs.DiskUsage
}

func (u usage) GetDiskUsage(string) (vfs.DiskUsage, error) { return u.DiskUsage, nil }

func withDisk(used, free uint64) func(*Config) {
	return func(c *Config) {
		c.Disk = diskspace.New(usage{DiskUsage: vfs.DiskUsage{UsedBytes: used, AvailBytes: free}}, "", 0)
	}
}

func TestOnlyARangesOwnAppendsWaitForItsLargeOnes(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		a.fetchTime.Store(int64(time.Second))
		heartbeat := &wire.RangeMessage{Range: 1, Type: int32(raftpb.MsgHeartbeat)}
		a.Send(2, appendOf(1, 1, largeBytes), appendOf(1, 2, largeBytes), appendOf(1, 3, 1), heartbeat, appendOf(2, 9, 1))
		synctest.Wait()
		require.Equal(t, heartbeat.Type, (<-b.messages).Type)
		require.EqualValues(t, 2, (<-b.messages).Range)
		require.Empty(t, b.messages)

		joined := <-b.messages
		require.Nil(t, joined.Withheld)
		require.Len(t, joined.Entries, 2)
		require.Equal(t, bytes.Repeat([]byte{2}, largeBytes), joined.Entries[1].Data)
		require.EqualValues(t, 3, (<-b.messages).Entries[0].Index)
		require.EqualValues(t, 1, a.served.Load())
	})
}

func TestHandoffDoesNotOvertakeItsRangesAppends(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		a.fetchTime.Store(int64(time.Second))
		order := &wire.RangeMessage{Range: 1, Type: int32(raftpb.MsgTimeoutNow), Handoff: true}
		vote := &wire.RangeMessage{Range: 1, Type: int32(raftpb.MsgVoteResp), Handoff: true}
		a.Send(2, appendOf(1, 1, largeBytes), appendOf(1, 2, 1), order, vote)
		for _, want := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgApp, raftpb.MsgTimeoutNow, raftpb.MsgVoteResp} {
			require.EqualValues(t, want, (<-b.messages).Type)
		}
	})
}

func TestEntriesCrossOnlyWhenTheyAreWantedAndThereIsRoom(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		b.has.Store(1)
		a.Send(2, appendOf(1, 1, largeBytes))
		require.Empty(t, (<-b.messages).Entries)

		b.cfg.Admission.Charge(admission.Replication, admission.DefaultLimit)
		a.Send(2, appendOf(1, 2, largeBytes))
		time.Sleep(time.Minute)
		require.Zero(t, a.served.Load())
		b.cfg.Admission.Release(admission.Replication, admission.DefaultLimit)
		require.Len(t, (<-b.messages).Entries, 1)
		synctest.Wait()
		require.Zero(t, b.cfg.Admission.Usage()[admission.Replication])
	})
}

func TestFollowerWithAFullDiskSaysSoAndLeavesTheLastOfIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b, c := w.start(1), w.start(2, withDisk(96<<20, 4<<20)), w.start(3, withDisk(99<<20, 1<<20))
		a.Send(2, appendOf(1, 1, largeBytes))
		a.Send(3, appendOf(1, 1, largeBytes))
		synctest.Wait()
		require.Equal(t, 1, b.drain())
		require.Zero(t, c.drain())
		require.True(t, a.DiskFull(2))
		time.Sleep(diskFullFor)
		require.False(t, a.DiskFull(2))
	})
}

// trickle serves blocks of so many bytes, one a second, and notes the most that were under way at once.
type trickle struct {
	bytes     int
	now, most atomic.Int32
}

func (s *trickle) serve(_ *wire.Fetch, send func([]byte) error) error {
	defer s.now.Add(-1)
	for n := s.now.Add(1); s.most.Load() < n; {
		s.most.Store(n)
	}
	for range s.bytes {
		time.Sleep(time.Second)
		if err := send([]byte{0}); err != nil {
			return err
		}
	}
	return nil
}

func (e *end) fetchBlock(from wire.StoreID) (bytes int, err error) {
	err = e.Fetch(e.ctx, from, &wire.Fetch{Block: 1}, func(piece []byte) error {
		bytes += len(piece)
		return nil
	})
	return bytes, err
}

func TestReceiverBoundsFetchesAcrossSendersAndWaitsForSlowOnes(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		receiver, source := w.start(1), &trickle{bytes: 100}
		var fetches sync.WaitGroup
		for i := range wire.StoreID(10) {
			w.start(2+i).ServeRows(source.serve, nil)
			for range 3 {
				fetches.Go(func() {
					bytes, err := receiver.fetchBlock(2 + i)
					assert.NoError(t, err)
					assert.Equal(t, source.bytes, bytes)
				})
			}
		}
		fetches.Wait()
		require.EqualValues(t, fetchesAtOnce, source.most.Load())
	})
}

func TestSlowSenderHoldsUpNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		receiver := w.start(1)
		w.start(2).ServeRows((&trickle{bytes: 100}).serve, nil)
		w.start(3).ServeRows((&trickle{bytes: 1}).serve, nil)
		for range 20 {
			go func() { _, _ = receiver.fetchBlock(2) }()
		}
		synctest.Wait()
		began := time.Now()
		_, err := receiver.fetchBlock(3)
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(began))
	})
}

func TestFetchOutlivesItsPeersRestartAndEndsWithAPartition(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a := w.start(1)
		for range 2 {
			b := w.start(2)
			b.ServeRows((&trickle{bytes: 1}).serve, nil)
			_, err := a.fetchBlock(2)
			require.NoError(t, err)
			b.stop()
		}
		w.start(2).ServeRows(func(*wire.Fetch, func([]byte) error) error {
			w.cut.Store(true)
			<-t.Context().Done()
			return nil
		}, nil)
		var chatter sync.WaitGroup
		a.chatter(2, time.Second)
		chatter.Go(func() { a.chatter(2, fetchPatience) })
		began := time.Now()
		_, err := a.fetchBlock(2)
		require.Error(t, err)
		require.Less(t, time.Since(began), fetchPatience/2)
		chatter.Wait()
	})
}

func TestFollowerWithAFullDiskTakesWhatItsRangeAwaits(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, tight, brimful := w.start(1), w.start(2, withDisk(99<<20, 1<<20)), w.start(3, withDisk(100<<20, 0))
		takes := func(e *end, commit uint64) bool {
			m := appendOf(1, 1, largeBytes)
			m.Awaited, m.Commit = true, commit
			a.Send(e.cfg.Self, m)
			synctest.Wait()
			return e.drain() == 1
		}
		require.True(t, takes(tight, 0))
		require.True(t, takes(brimful, 0))
		require.True(t, takes(tight, 9))
		require.False(t, takes(brimful, 9), "a backlog must fit")
	})
}
