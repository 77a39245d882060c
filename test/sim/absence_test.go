package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// missMuch has node 3 miss forty times what a log keeps, with splits, lease moves and imports.
func (s stage) missMuch() {
	s.fillTables()
	s.missMuchMore()
}

func (s stage) missMuchMore() {
	s.node(3).crash()
	time.Sleep(5 * time.Second)
	for round := range 4 {
		for r := range blockRanges {
			for i := range blockRows {
				_, err := s.db.Put(s.within(patience), blockKey(r, 100*(round+1)+i), blockValue(r, i))
				require.NoError(s.t, err)
			}
			require.NoError(s.t, s.db.TransferLease(s.within(patience), blockKey(r, 0), 1+(r+round)%2))
		}
		require.NoError(s.t, s.db.Split(s.within(patience), blockKey(round, 200)))
		_, err := s.db.ImportRows(s.within(patience), func(yield func(waybill.Row, error) bool) {
			for r := 0; r < blockRanges && yield(waybill.Row{Key: blockKey(r, 900+round), Value: blockValue(r, 0)}, nil); r++ {
				continue
			}
		}, waybill.ImportOptions{})
		require.NoError(s.t, err)
	}
}

// awaitReturn returns how many copies node 3 needed, and how often it got shelved entries.
func (s stage) awaitReturn() (copies, shelved uint64) { return s.returnUntil(s.awaitHealth) }

func (s stage) returnUntil(done func() error) (copies, shelved uint64) {
	before := probe.Counts()
	s.node(3).start(0)
	for r := range 4 * blockRanges {
		require.NoError(s.t, s.db.TransferLease(s.within(patience), blockKey(r%blockRanges, 0), 1+r/blockRanges%2))
		time.Sleep(50 * time.Millisecond)
	}
	require.NoError(s.t, done())
	after := probe.Counts()
	report, err := s.db.CheckRanges(s.within(patience), waybill.Span{}, waybill.CheckOptions{})
	require.NoError(s.t, err)
	require.Empty(s.t, report.Differences)
	since := func(name string) uint64 { return after[name] - before[name] }
	return since("snapshot_replaced_replica") + since("snapshot_created_replica"), since("follower_caught_up_from_the_shelf")
}

func shortLogs(s stage) { s.limits.SegmentBytes, s.limits.LogKeepBytes = 16<<10, 64<<10 }

func TestALongAbsenceCostsNoCopyAndThenNoSpace(t *testing.T) {
	onPreparedStage(t, 3, shortLogs, func(s stage) {
		s.missMuch()
		s.terminate(s.node(1))
		s.node(1).start(0)
		require.NoError(t, await(func() error { return s.put("a") }))
		copies, shelved := s.awaitReturn()
		require.Zero(s.t, copies)
		require.GreaterOrEqual(s.t, shelved, uint64(blockRanges))

		time.Sleep(2 * time.Minute)
		for _, m := range s.machines {
			names, err := m.disk.List(dataDir + "/log")
			require.NoError(s.t, err)
			require.NotRegexp(s.t, "shelf", names)
		}
		s.compareReplicas()
	})
}

func TestRepairRatePacesWhatIsSent(t *testing.T) {
	onPreparedStage(t, 3, shortLogs, func(s stage) {
		_, err := s.db.SetSetting(s.within(patience), "repair_rate", "1MiB")
		require.NoError(t, err)
		s.node(3).crash()
		time.Sleep(5 * time.Second)
		for range 3 {
			s.fill()
		}
		began := time.Now()
		s.node(3).start(0)
		require.NoError(t, s.awaitHealth())
		require.Greater(t, time.Since(began), 10*time.Second, "12 MiB, in simulated time")
	})
}

func TestAnAbsenceThatOutlastsTheShelfEndsWithCopies(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) {
		shortLogs(s)
		s.limits.ShelfBytes = 256 << 10
	}, func(s stage) {
		s.missMuch()
		copies, _ := s.awaitReturn()
		require.GreaterOrEqual(s.t, copies, uint64(blockRanges))
		require.LessOrEqual(s.t, copies, uint64(s.status().Ranges), "no range is copied twice, though its lease moves")
		s.compareReplicas()
	})
}

func (s stage) rangesOnNode3() (n int) {
	for r, err := range s.db.Ranges(s.within(patience), waybill.Span{}) {
		require.NoError(s.t, err)
		if slices.Contains(r.Replicas, 3) {
			n++
		}
	}
	return n
}

// awayBesideASpareNode has node 3 drained, and away for many times dead_after, while a fourth could take its place.
func (s stage) awayBesideASpareNode() {
	_, err := s.db.SetSetting(s.within(patience), "dead_after", "5s")
	require.NoError(s.t, err)
	s.fillTables()
	require.NoError(s.t, s.db.Drain(s.within(patience), 3))
	s.missMuchMore()
	had := s.rangesOnNode3()
	s.addMachine().start(0)
	time.Sleep(time.Minute)
	require.Equal(s.t, had, s.rangesOnNode3())
}

func TestADrainedNodeIsAwaitedAndThenNeedsNoCopy(t *testing.T) {
	onPreparedStage(t, 3, shortLogs, func(s stage) {
		s.awayBesideASpareNode()
		require.NoError(s.t, s.db.Drain(s.within(patience), 4)) // Balance would copy ranges to it.
		copies, shelved := s.returnUntil(func() error {
			time.Sleep(30 * time.Second)
			require.True(s.t, s.status().Healthy)
			return nil
		})
		require.Zero(s.t, copies)
		require.GreaterOrEqual(s.t, shelved, uint64(blockRanges))
		s.compareReplicas()
	})
}

func TestADrainedNodeIsNotAwaitedForEver(t *testing.T) {
	onPreparedStage(t, 3, shortLogs, func(s stage) {
		s.awayBesideASpareNode()
		time.Sleep(5 * time.Minute)
		require.Zero(s.t, s.rangesOnNode3())
	})
}

func TestUndrainEndsTheWaitForAnAbsentNode(t *testing.T) {
	onPreparedStage(t, 3, shortLogs, func(s stage) {
		s.awayBesideASpareNode()
		require.NoError(s.t, s.db.Undrain(s.within(patience), 3))
		time.Sleep(30 * time.Second)
		require.Zero(s.t, s.rangesOnNode3())
	})
}

func (s stage) bytesSentTo(node int) int {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	return s.network.sentTo[s.node(node).address]
}

func TestALargeNodesUnannouncedAbsenceCostsWhatItMissed(t *testing.T) {
	onPreparedStage(t, 3, shortLogs, func(s stage) {
		s.fillTables()
		s.set("dead_after", "5s")
		s.set("dead_after_size", "8KiB")
		time.Sleep(5 * time.Second) // Its size is gossiped.
		s.missMuchMore()
		had := s.rangesOnNode3()
		s.addMachine().start(0)
		time.Sleep(time.Minute)
		require.Equal(s.t, had, s.rangesOnNode3())
		require.Regexp(s.t, "Node 3 is large", s.status().Notes)

		s.node(4).crash() // Balance would copy ranges to it.
		time.Sleep(10 * time.Second)
		sent := -s.bytesSentTo(3)
		copies, _ := s.returnUntil(func() error {
			time.Sleep(10 * time.Second)
			sent += s.bytesSentTo(3)
			return nil
		})
		missed := 4 * blockRanges * (blockRows + 1) * len(blockValue(0, 0))
		s.t.Logf("%d bytes were sent for %d of values", sent, missed)
		require.Zero(s.t, copies)
		require.Greater(s.t, sent, missed/2)
		require.Less(s.t, sent, missed*3/2)
	})
}
