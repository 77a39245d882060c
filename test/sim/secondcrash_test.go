package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

const spreadKeys = 60

func spreadKey(i int) []byte { return fmt.Appendf(nil, "spread/%02d", i) }

// spreadOverAll gives every node ranges in common with most others.
func (s stage) spreadOverAll() {
	for i := range spreadKeys {
		require.NoError(s.t, s.db.Split(s.within(patience), spreadKey(i)))
	}
	time.Sleep(40 * time.Second)
	require.NoError(s.t, s.awaitHealth())
}

// requireCrashesCostFiveSeconds crashes some nodes in turn. After each start, one transaction writes to all ranges.
func (s stage) requireCrashesCostFiveSeconds(nodes ...int) {
	for _, number := range nodes {
		s.node(number).crash()
		time.Sleep(time.Duration(number) * time.Second)
		s.node(number).start(0)
		all := waybill.NewTxn()
		for i := range spreadKeys {
			all = all.Add(spreadKey(i), 1)
		}
		_, err := s.db.Exec(s.within(5*time.Second), all)
		require.NoError(s.t, err, "after the crash of node %d: %q", number, s.status().Problems)
		time.Sleep(10 * time.Second)
	}
}

// R14, R16.
func TestCrashBesideAStoppedNodeNeedsNoOperator(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spreadOverAll()
		s.terminate(s.node(3))
		s.requireCrashesCostFiveSeconds(1, 2, 1)
		s.node(3).start(0)
		s.requireServed("k")
	})
}

// R14, R15.
func TestCrashBesideADeadNodeNeedsNoOperator(t *testing.T) {
	onStage(t, 6, func(s stage) {
		s.spreadOverAll()
		s.node(6).crash()
		time.Sleep(10 * time.Second)
		s.requireCrashesCostFiveSeconds(1, 2, 3, 4, 5)
		s.node(6).start(0)
		s.requireServed("k")
	})
}

// R14, R15.
func TestCrashBesideADeadZoneNeedsNoOperator(t *testing.T) {
	onPreparedStage(t, 9, func(s stage) { s.dealZones() }, func(s stage) {
		s.spreadOverAll()
		for _, number := range []int{3, 6, 9} {
			s.node(number).crash()
		}
		time.Sleep(10 * time.Second)
		s.requireCrashesCostFiveSeconds(1, 2, 4, 5)
		for _, number := range []int{3, 6, 9} {
			s.node(number).start(0)
		}
		s.requireServed("k")
	})
}
