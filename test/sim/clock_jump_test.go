package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/bubble"
)

// T4: the jump outlasts the hour for which clocks are doubted anyway, and a restart of each node.
func TestLastingJumpOfAllClocksMakesNothingOld(t *testing.T) {
	onStage(t, 1, func(s stage) {
		payment := waybill.NewTxn().WithID("payment").Put([]byte("r/live"), nil)
		paid, err := s.db.Exec(s.within(patience), payment)
		require.NoError(t, err)
		purge := waybill.PurgeSchedule{Span: waybill.Prefix("r/"), OlderThan: 80 * time.Minute, Every: 5 * time.Minute}
		require.NoError(t, s.db.SetPurgeSchedule(s.within(patience), purge))
		time.Sleep(10 * time.Second)
		s.node(1).skew.Add(int64(30 * day))
		time.Sleep(time.Minute)
		s.powerCut()
		require.NoError(t, s.db.SetPurgeSchedule(s.within(patience), purge), "or the stop would hold it back by itself")

		time.Sleep(75 * time.Minute)
		_, err = s.db.Get(s.within(patience), []byte("r/live"))
		require.NoError(t, err)
		repeat, err := s.db.Exec(s.within(patience), payment)
		require.NoError(t, err)
		require.Equal(t, paid.Timestamp, repeat.Timestamp)

		time.Sleep(15 * time.Minute)
		_, err = s.db.Get(s.within(patience), []byte("r/live"))
		require.ErrorIs(t, err, waybill.ErrNotFound, "that much time has really passed")
	})
}

// T4: no node's own clock jumps while it runs.
func TestJumpOfMostClocksThroughRestartsMakesNothingOld(t *testing.T) {
	if bubble.Raced {
		t.Skip("an hour of three nodes takes many minutes under the race detector")
	}
	onStage(t, 3, func(s stage) {
		require.NoError(t, s.put("r/live"))
		purge := waybill.PurgeSchedule{Span: waybill.Prefix("r/"), OlderThan: 3 * time.Hour, Every: 2 * time.Minute}
		require.NoError(t, s.db.SetPurgeSchedule(s.within(patience), purge))
		for _, m := range s.machines[:3] {
			s.terminate(m)
			m.skew.Add(int64(day))
			m.start(0)
			time.Sleep(30 * time.Second)
		}
		time.Sleep(66 * time.Minute)
		_, err := s.db.Get(s.within(patience), []byte("r/live"))
		require.NoError(t, err)
	})
}
