package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/test/load"
)

// These scenes are judged by their record alone. Node 1 commits at times that are far ahead of the others' clocks.

func (s stage) putFirstClockAhead() {
	for _, m := range s.machines {
		m.skew.Store(int64(-hlc.MaxOffset * 9 / 20))
	}
	s.node(1).skew.Store(int64(hlc.MaxOffset * 9 / 20))
	time.Sleep(time.Second)
}

// parts has node 2 hold the parts, and nodes 1 and 3 the anchors.
func (s stage) parts() (parts load.Parts) {
	require.NoError(s.t, await(func() (err error) {
		parts, err = s.load.Parts(s.within(patience), 2, 1, 3)
		return err
	}))
	return parts
}

// P5, X5.
func TestRecordOfScansBetweenParts(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.putFirstClockAhead()
		parts := s.parts()
		restore := s.network.slow([]path{{s.node(1).address, s.node(2).address}, {s.node(3).address, s.node(2).address}}, 40*time.Millisecond)
		for range 100 {
			parts.ScanBetween(s.within(patience))
			time.Sleep(hlc.MaxOffset)
		}
		restore()
		s.checkHistory()
	})
}

// P3, X11: a holder whose clock goes wrong steps down at once, and loses the parts that it has kept back. Node 1 then
// cannot tell its successor of the commits.
func TestRecordOfEarlyVotesWhileHoldersStepDown(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const delay = 100 * time.Millisecond
		anchor, holder, successor := s.node(1), s.node(2), s.node(3)
		s.putFirstClockAhead()
		s.load.Recorder().BadClocks()
		for range 200 {
			parts := s.parts()
			restore := s.network.slow([]path{{anchor.address, holder.address}}, delay)
			holder.skew.Add(-int64(300 * time.Millisecond))
			var calls sync.WaitGroup
			var wrong atomic.Bool
			calls.Go(func() {
				for !wrong.Load() {
					parts.ReadThenPut(s.within(patience), delay)
				}
			})
			for began := time.Now(); holder.process.node.Ready() == nil && time.Since(began) < time.Second; {
				time.Sleep(time.Millisecond)
			}
			wrong.Store(true)
			open := s.network.block([]path{{anchor.address, successor.address}})
			time.Sleep(500 * time.Millisecond)
			open()
			restore()
			holder.skew.Add(int64(300 * time.Millisecond))
			calls.Wait()
			time.Sleep(time.Second)
		}
		s.checkHistory()
	})
}
