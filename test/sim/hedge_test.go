package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// onHedgedStage has six nodes close together, and 30 ranges with ten rows each.
func onHedgedStage(t *testing.T, run func(s stage, ranges []string)) {
	onPreparedStage(t, 6, inThreeZones, func(s stage) {
		ranges := numbered(30)
		s.set("hedged_reads", "on")
		s.deal(ranges)
		for _, r := range ranges {
			for row := range 10 {
				require.NoError(t, s.put(fmt.Sprint(r, "/", row)))
			}
		}
		s.slowDown(100 * time.Microsecond)
		s.timeReads(ranges, func() { time.Sleep(2 * time.Second) })
		run(s, ranges)
	})
}

// timeReads returns how long gets, short scans and gets of two keys in one range took meanwhile, in order. It makes 500 a second, beside 100 writes.
func (s stage) timeReads(ranges []string, meanwhile func()) (took []time.Duration) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	anyRange := func() string { return ranges[rand.IntN(len(ranges))] }
	row := func(r string) []byte { return fmt.Append(nil, r, "/", rand.IntN(10)) }
	read := func(ctx context.Context, r string) (err error) {
		switch rand.IntN(4) {
		case 0:
			for _, failure := range s.db.Scan(ctx, waybill.Prefix([]byte(r+"/"))) {
				err = failure
			}
		case 1:
			_, err = s.db.GetMany(ctx, [][]byte{row(r), row(r)})
		default:
			_, err = s.db.Get(ctx, row(r))
		}
		return err
	}
	stopWrites := keepCalling(10*time.Millisecond, func(context.Context) {
		calls.Go(func() { assert.NoError(s.t, s.put(string(row(anyRange())))) })
	})
	stopReads := keepCalling(2*time.Millisecond, func(context.Context) {
		calls.Go(func() {
			began := time.Now()
			assert.NoError(s.t, read(s.within(patience), anyRange()))
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(began))
		})
	})
	meanwhile()
	stopWrites()
	stopReads()
	calls.Wait()
	slices.Sort(took)
	s.t.Logf("%d reads: p50 %v, p99 %v, p99.9 %v, slowest %v; %d hedges, %d answered, %d without budget so far", len(took), permille(took, 500), permille(took, 990),
		permille(took, 999), permille(took, 1000), probe.Count("read_hedged"), probe.Count("hedged_read_answered"), probe.Count("hedge_lacked_budget"))
	return took
}

func permille(sorted []time.Duration, n int) time.Duration { return sorted[(len(sorted)-1)*n/1000] }

func (s stage) pauseFor(m *machine, d time.Duration) {
	defer s.network.block(s.pathsOf(m))()
	time.Sleep(d)
}

func TestReadsDoNotWaitForAKilledOrPausedHolder(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		faults := func() {
			killed := s.node(s.rangeOf(ranges[0]).Leaseholder)
			killed.crash()
			time.Sleep(4 * time.Second)
			killed.start(0)
			time.Sleep(8 * time.Second)
			s.pauseFor(s.node(s.rangeOf(ranges[1]).Leaseholder), 4*time.Second)
			time.Sleep(2 * time.Second)
		}
		took := s.timeReads(ranges, faults)
		require.Less(t, permille(took, 999), 10*time.Millisecond)
		require.Less(t, permille(took, 1000), 100*time.Millisecond)

		s.set("hedged_reads", "off")
		s.set("quick_failover", "off")
		time.Sleep(5 * time.Second)
		hedges := probe.Count("read_hedged")
		require.Greater(t, permille(s.timeReads(ranges, faults), 999), time.Second)
		require.Equal(t, hedges, probe.Count("read_hedged"))
	})
}

func TestReadsDoNotWaitForAHolderThatKeepsFreezing(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		frozen := s.node(s.rangeOf(ranges[0]).Leaseholder)
		took := s.timeReads(ranges, func() {
			for range 20 {
				s.pauseFor(frozen, 20*time.Millisecond+rand.N(280*time.Millisecond))
				time.Sleep(300 * time.Millisecond)
			}
		})
		require.Less(t, permille(took, 999), 10*time.Millisecond)
	})
}

func (s stage) stallAll(times int) {
	for range times {
		var all []path
		for _, m := range s.machines {
			all = append(all, s.pathsOf(m)...)
		}
		open := s.network.block(all)
		time.Sleep(30 * time.Millisecond)
		open()
		time.Sleep(70 * time.Millisecond)
	}
}

// A4.
func TestHedgesStopWhenAllNodesAreSlow(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		before := probe.Count("read_hedged") // The first reads may have met leases that were still being spread.
		calm := s.timeReads(ranges, func() { time.Sleep(2 * time.Second) })
		require.Less(t, int(probe.Count("read_hedged")-before), len(calm)/100, "few reads are late in a calm cluster")
		took := s.timeReads(ranges, func() { s.stallAll(100) })
		require.Less(t, int(probe.Count("read_hedged")), len(took)/10)
	})
}

// A node asks for Python's and Java's gets as a client would, be it a follower itself or not.
func TestNodeHedgesForItsCallers(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		key, frozen := keys.User([]byte(ranges[0]+"/0")), s.node(s.rangeOf(ranges[0]).Leaseholder)
		readAtOthers := func() {
			for _, m := range s.machines {
				if m != frozen {
					row, _, err := m.process.node.KV().ReadAlone(s.within(20*time.Millisecond), key, 0, 0)
					require.NoError(t, err, m.address)
					require.Equal(t, "v", string(row.Value))
				}
			}
		}
		readAtOthers()
		defer s.network.block(s.pathsOf(frozen))()
		for range 10 {
			readAtOthers()
			time.Sleep(100 * time.Millisecond)
		}
	})
}
