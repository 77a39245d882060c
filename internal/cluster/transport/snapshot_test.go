package transport

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

func snapshotHeader() *wire.SnapshotHeader {
	return &wire.SnapshotHeader{Range: &wire.Descriptor{Id: 1, Start: []byte("a"), End: []byte("b")}}
}

func (e *end) sendSnapshot(to wire.StoreID, body []byte, failure error) error {
	return e.SendSnapshot(e.ctx, to, func(begin func(*wire.SnapshotHeader) error, w io.Writer) error {
		if err := begin(snapshotHeader()); err != nil {
			return err
		}
		_, err := w.Write(body)
		return errors.Join(err, failure)
	})
}

func TestSnapshotArrivesWholeAndPaced(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a := w.start(1, func(c *Config) { c.Limits.ChunkBytes, c.Limits.SnapshotBytesPerSecond = 1000, 10_000 })
		b, body, began := w.start(2), bytes.Repeat([]byte("0123456"), 10_000), time.Now()
		var got []byte
		b.snapshot = func(r io.Reader) (err error) {
			got, err = io.ReadAll(r)
			return err
		}
		require.NoError(t, a.sendSnapshot(2, body, nil))
		require.Equal(t, body, got)
		require.InDelta(t, 7, time.Since(began).Seconds(), 0.2)

		a.busy.Store(true)
		began = time.Now()
		require.NoError(t, a.sendSnapshot(2, body, nil))
		require.InDelta(t, 7*busySlowdown, time.Since(began).Seconds(), 0.2, "clients go first")
	})
}

func TestSnapshotThatItsSenderAbandonsHasNoEnd(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1, func(c *Config) { c.Limits.ChunkBytes, c.Limits.SnapshotBytesPerSecond = 10, 100 }), w.start(2)
		read := make(chan error, 1)
		b.snapshot = func(r io.Reader) error {
			_, err := io.ReadAll(r)
			read <- err
			return err
		}
		require.ErrorIs(t, a.sendSnapshot(2, make([]byte, 100), io.ErrClosedPipe), io.ErrClosedPipe)
		require.Error(t, <-read)
	})
}

func TestSnapshotEndsAsItsReceiverSays(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b, body := w.start(1), w.start(2), make([]byte, 20<<20)
		b.snapshot = func(io.Reader) error { return api.Errorf(api.Code_REFUSED, "no room") }
		require.ErrorContains(t, a.sendSnapshot(2, body, nil), "no room")
		b.snapshot = func(io.Reader) error { return nil }
		require.NoError(t, a.sendSnapshot(2, body, nil), "the receiver needed none of it")
		b.unchecked.Store(true)
		require.ErrorContains(t, a.sendSnapshot(2, body, nil), "not been checked")
	})
}

func TestSnapshotsTakeTurnsButNotBehindAnAbsentPeer(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1, func(c *Config) { c.Limits.Snapshots = 2 }), w.start(2)
		var arrived atomic.Int32
		b.snapshot = func(io.Reader) error {
			arrived.Add(1)
			time.Sleep(time.Second)
			return nil
		}
		var wg sync.WaitGroup
		for _, to := range []wire.StoreID{3, 3, 3, 2, 2, 2, 2, 2} {
			wg.Go(func() { assert.Equal(t, to == 2, a.sendSnapshot(to, nil, nil) == nil) })
			synctest.Wait()
		}
		require.EqualValues(t, 2, arrived.Load())
		wg.Wait()
		require.EqualValues(t, 5, arrived.Load())
	})
}

func TestSnapshotIsNotReadUntilItsReceiverHasRoom(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b, began := w.start(1), w.start(2), time.Now()
		b.snapshot = func(io.Reader) error { return nil }
		for range cap(b.receiving) {
			b.receiving <- struct{}{}
		}
		time.AfterFunc(5*time.Second, func() { <-b.receiving })
		require.NoError(t, a.SendSnapshot(a.ctx, 2, func(begin func(*wire.SnapshotHeader) error, _ io.Writer) error {
			assert.Equal(t, 5*time.Second, time.Since(began))
			return begin(snapshotHeader())
		}))
	})
}

func TestSnapshotThatWouldFillTheDiskIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2, withDisk(90<<30, 10<<30))
		b.snapshot = func(io.Reader) error { return nil }
		send := func(role wire.Replica_Role, bytes uint64) error {
			return a.SendSnapshot(a.ctx, 2, func(begin func(*wire.SnapshotHeader) error, _ io.Writer) error {
				h := snapshotHeader()
				h.Bytes, h.Range.Replicas = bytes, []*wire.Replica{{Store: 2, Role: role}}
				return begin(h)
			})
		}
		require.NoError(t, send(wire.Replica_LEARNER, 4<<30))
		require.True(t, api.HasCode(send(wire.Replica_LEARNER, 6<<30), api.Code_DISK_FULL))
		require.NoError(t, send(wire.Replica_VOTER, 6<<30), "a voter must catch up")
		require.True(t, api.HasCode(send(wire.Replica_VOTER, 10<<30), api.Code_DISK_FULL))
	})
}

func TestStoreThatCannotFlushRefusesSnapshotsAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		trouble := io.ErrShortWrite
		a, b := w.start(1), w.start(2, func(cfg *Config) { cfg.FlushTrouble = func() error { return trouble } })
		b.snapshot = func(io.Reader) error { return nil }
		for range cap(b.receiving) {
			b.receiving <- struct{}{} // Earlier ones wait for the disk.
		}
		began := time.Now()
		require.ErrorContains(t, a.sendSnapshot(2, nil, nil), "node 2 cannot save a snapshot")
		require.Less(t, time.Since(began), time.Second)

		trouble = nil
		<-b.receiving
		require.NoError(t, a.sendSnapshot(2, nil, nil))
	})
}

func TestSnapshotGivesUpOnASilentPeer(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		b.snapshot = func(r io.Reader) error {
			w.cut.Store(true)
			_, err := io.ReadAll(r)
			return err
		}
		began := time.Now()
		require.Error(t, a.sendSnapshot(2, make([]byte, 20<<20), nil))
		require.Less(t, time.Since(began), snapshotPatience+time.Second)
	})
}

// stall starts a snapshot whose sender falls silent after its header, until the test ends.
func (e *end) stall(t *testing.T, to wire.StoreID) {
	go func() {
		_ = e.SendSnapshot(e.ctx, to, func(begin func(*wire.SnapshotHeader) error, _ io.Writer) error {
			err := begin(snapshotHeader())
			<-t.Context().Done()
			return err
		})
	}()
}

func TestSnapshotsThatStallWithOnePeerKeepNoOtherWaiting(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b, c := w.start(1), w.start(2), w.start(3)
		b.snapshot = func(r io.Reader) error {
			_, err := io.ReadAll(r)
			return err
		}
		c.snapshot = b.snapshot
		for range 20 {
			a.stall(t, 2)
		}
		synctest.Wait()
		began := time.Now()
		require.NoError(t, a.sendSnapshot(3, nil, nil))
		require.NoError(t, c.sendSnapshot(2, nil, nil))
		require.Zero(t, time.Since(began))
	})
}

func TestStalledSnapshotGivesWayToAnotherOfItsKeys(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b, c := w.start(1), w.start(2), w.start(3)
		var broken atomic.Int32
		b.snapshot = func(r io.Reader) error {
			_, err := io.ReadAll(r)
			if err != nil {
				broken.Add(1)
			}
			return err
		}
		a.stall(t, 2)
		for _, want := range []int32{0, 1} {
			time.Sleep(rivalPatience * 2 / 3)
			require.NoError(t, c.sendSnapshot(2, nil, nil))
			synctest.Wait()
			require.Equal(t, want, broken.Load())
		}
	})
}
