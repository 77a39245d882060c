package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// requireProblem fails unless the status has a problem that matches a pattern, whichever node is asked.
func (s stage) requireProblem(pattern string) {
	s.t.Helper()
	for range 8 {
		db, err := s.open(s.within(patience))
		require.NoError(s.t, err)
		status, err := db.Status(s.within(patience))
		db.Close()
		require.NoError(s.t, err)
		require.Regexp(s.t, pattern, fmt.Sprint(status.Problems))
	}
}

// shortenLogs leaves each node with a log of 256 KiB and no shelf, and sends that much of a copy in a second.
func (s stage) shortenLogs() {
	s.limits.LogKeepBytes, s.limits.Transport.SnapshotBytesPerSecond = 256<<10, 256<<10
	s.limits.ShelfBytes = 1
	for _, m := range s.machines {
		s.terminate(m)
		m.start(0)
		require.NoError(s.t, s.awaitHealth())
	}
}

// fill writes 4 MiB to the range of "k".
func (s stage) fill() {
	value := make([]byte, 64<<10)
	for i := range 64 {
		_, _ = rand.Read(value)
		_, err := s.db.Put(s.within(patience), fmt.Appendf(nil, "k%d", i), value)
		require.NoError(s.t, err)
		time.Sleep(200 * time.Millisecond)
	}
}

// keepCalling calls a function until stop is called.
func keepCalling(gap time.Duration, call func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var calls sync.WaitGroup
	calls.Go(func() { pace.Every(ctx, gap, func() { call(ctx) }) })
	return func() {
		cancel()
		calls.Wait()
	}
}

// The process answers and gossips all the while.
func TestHungDiskIsAProblemAndItsReplicasAreReplaced(t *testing.T) {
	onStage(t, 4, func(s stage) {
		_, err := s.db.SetSetting(s.within(patience), "dead_after", "1m")
		require.NoError(t, err)
		hung := s.rangeOf("k").Replicas[2]
		s.node(hung).syncTime.Store(int64(100 * year))
		defer s.node(hung).crash()
		time.Sleep(15 * time.Second)
		require.NoError(t, s.put("k"))
		s.requireProblem(fmt.Sprintf("Node %d is behind or out of touch", hung))
		require.ErrorContains(t, s.node(hung).process.node.Ready(), "disk")

		time.Sleep(2 * time.Minute)
		require.NotContains(t, s.rangeOf("k").Replicas, hung)
	})
}

// Both reach node 2, which may hold every lease and see nothing wrong.
func TestReplicasThatCannotReachEachOtherAreAProblem(t *testing.T) {
	onStage(t, 3, func(s stage) {
		require.NoError(t, s.db.Drain(s.within(patience), 1))
		require.NoError(t, s.db.Drain(s.within(patience), 3))
		one, three := s.node(1).address, s.node(3).address
		open := s.network.block([]path{{one, three}, {three, one}})
		time.Sleep(10 * time.Second)
		s.requireProblem("Nodes 1 and 3 are not in touch|Node [13] at .* does not answer")
		open()
		require.NoError(t, s.db.Undrain(s.within(patience), 1))
		require.NoError(t, s.db.Undrain(s.within(patience), 3))
		s.requireServed("k")
	})
}

// Node 3 has missed more than the log keeps. Each word on which the next node may be stopped waits for its copy.
func TestNextNodeIsNotStoppedBeforeTheLastHasCaughtUp(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.shortenLogs()
		s.terminate(s.node(3))
		s.fill()
		s.node(3).start(0)
		time.Sleep(3 * time.Second)
		require.Regexp(t, "Node 3 is behind", fmt.Sprint(s.status().Problems))
		require.ErrorContains(t, s.node(3).process.node.Ready(), "caught up")
		require.ErrorIs(t, s.db.Drain(s.within(5*time.Second), 2), waybill.ErrOutcomeUnknown)

		require.NoError(t, s.db.Drain(s.within(patience), 2))
		s.terminate(s.node(2))
		_, err := s.db.Put(s.within(time.Second), []byte("k"), nil)
		require.NoError(t, err)
	})
}

func TestStatusStaysHealthyUnderWritesSplitsAndHandoffs(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.node(3).syncTime.Store(int64(20 * time.Millisecond))
		defer keepCalling(2*time.Millisecond, func(ctx context.Context) { _, _ = s.db.Put(ctx, []byte("k"), nil) })()
		defer keepCalling(50*time.Millisecond, func(ctx context.Context) { _ = s.db.TransferLease(ctx, []byte("k"), 0) })()
		defer keepCalling(time.Second, func(ctx context.Context) { _ = s.db.Split(ctx, fmt.Append(nil, "s", time.Now().Unix())) })()
		for range 200 {
			require.Empty(t, s.status().Problems)
			time.Sleep(31 * time.Millisecond)
		}
	})
}

// A copy takes 16 s, and the log lasts for 4.
func TestCopyOutlastsTheLogUnderSteadyWrites(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.shortenLogs()
		s.fill()
		require.NoError(t, s.db.Split(s.within(patience), []byte("traffic")))
		require.NoError(t, s.db.Split(s.within(patience), []byte("l")))
		defer keepCalling(100*time.Millisecond, func(ctx context.Context) {
			_, _ = s.db.Put(ctx, []byte("k"), nil)
			_, _ = s.db.Put(ctx, []byte("traffic"), slices.Repeat([]byte("v"), 8<<10))
		})()
		s.terminate(s.node(3))
		time.Sleep(15 * time.Second)
		s.node(3).start(0)
		require.NoError(t, s.awaitHealth(), "after an absence")

		s.node(2).crash()
		s.node(2).disk = crashfs.New()
		s.node(2).start(0)
		time.Sleep(time.Minute)
		require.NoError(t, s.awaitHealth(), "after a lost disk")
	})
}

// The copy takes 16 s.
func TestHolderThatIsDrainedLeavesACopyToTheNext(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.shortenLogs()
		s.fill()
		s.node(3).crash()
		s.node(3).disk = crashfs.New()
		s.node(3).start(0)
		time.Sleep(6 * time.Second)
		copying := s.rangeOf("k")
		d, err := describe(s.within(patience), s.node(1).process.node.KV().Router(), keys.User([]byte("k")))
		require.NoError(t, err)
		require.Equal(t, wire.Replica_LEARNER, d.ReplicaOn(wire.NewStoreID(3, 1)).GetRole())
		// It would go on to wait for the repair.
		_ = s.db.Drain(s.within(3*time.Second), copying.Leaseholder)
		require.Equal(t, 3-copying.Leaseholder, s.rangeOf("k").Leaseholder)
		require.NoError(t, s.db.Undrain(s.within(patience), copying.Leaseholder))
		require.NoError(t, s.awaitHealth())
	})
}

// The pace of moves is all that could hold it up.
func TestTrafficDoesNotHoldUpARepair(t *testing.T) {
	onStage(t, 3, func(s stage) {
		var bounds [][]byte
		for i := range 200 {
			bounds = append(bounds, fmt.Appendf(nil, "z%03d", i))
		}
		require.NoError(t, s.db.Split(s.within(patience), bounds...))
		defer keepCalling(5*time.Millisecond, func(ctx context.Context) { _, _ = s.db.Get(ctx, []byte("k")) })()
		time.Sleep(10 * time.Second)
		s.node(3).crash()
		s.node(3).disk = crashfs.New()
		s.node(3).start(0)
		began := time.Now()
		time.Sleep(time.Second)
		require.NoError(t, s.awaitHealth())
		require.Less(t, time.Since(began), 12*time.Second)
	})
}
