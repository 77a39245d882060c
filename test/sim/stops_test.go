package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

const confirmAges = "waybill settings set ages_confirmed now"

func (s stage) asksToConfirmAges() bool {
	return slices.ContainsFunc(s.status().Notes, func(note string) bool { return strings.Contains(note, confirmAges) })
}

// purgeAfter has the row r/live purged, and its history collected, after an age.
func (s stage) purgeAfter(age time.Duration) {
	s.set("history", age.String())
	require.NoError(s.t, s.db.SetPurgeSchedule(s.within(patience), waybill.PurgeSchedule{Span: waybill.Prefix("r/"), OlderThan: age, Every: time.Minute}))
}

// requireKept says whether the row r/live, and the history at a time, are still there.
func (s stage) requireKept(kept bool, at waybill.Timestamp) {
	s.t.Helper()
	_, row := s.db.Get(s.within(patience), []byte("r/live"))
	_, past := s.db.AsOf(at).Get(s.within(patience), []byte("r/live"))
	if kept {
		require.NoError(s.t, row)
		require.NoError(s.t, past)
	} else {
		require.ErrorIs(s.t, row, waybill.ErrNotFound)
		require.ErrorIs(s.t, past, waybill.ErrNotCovered)
	}
}

// T4: the ages are set again after the stop, so that only the jump holds them back.
func TestJumpWhileNoNodeRunsMakesNothingOldUntilItIsConfirmed(t *testing.T) {
	onStage(t, 1, func(s stage) {
		payment := waybill.NewTxn().WithID("payment").Put([]byte("r/live"), nil)
		paid, err := s.db.Exec(s.within(patience), payment)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.False(t, s.asksToConfirmAges())
		s.node(1).crash()
		s.node(1).skew.Add(int64(30 * day))
		s.node(1).start(0)
		s.requireServed("x")
		time.Sleep(10 * time.Second)
		s.powerCut()
		s.requireServed("x")
		s.purgeAfter(2 * time.Hour)

		time.Sleep(65 * time.Minute)
		s.requireKept(true, paid.Timestamp)
		repeat, err := s.db.Exec(s.within(patience), payment)
		require.NoError(t, err)
		require.Equal(t, paid.Timestamp, repeat.Timestamp)
		require.True(t, s.asksToConfirmAges())

		s.set("ages_confirmed", "now")
		time.Sleep(3 * time.Minute)
		s.requireKept(false, paid.Timestamp)
		require.False(t, s.asksToConfirmAges())
	})
}

// T4.
func TestSettingsThatReturnWithOldDisksDeleteNothingNewForADay(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.purgeAfter(time.Minute)
		time.Sleep(10 * time.Second)
		putBack := s.copyRunning(1, 2, 3)
		s.set("history", "48h")
		_, err := s.db.RemovePurgeSchedule(s.within(patience), waybill.Prefix("r/"))
		require.NoError(t, err)
		putBack()
		s.requireServed("r/live")
		at, err := s.db.Now(s.within(patience))
		require.NoError(t, err)
		s.terminate(s.node(2))
		s.node(2).start(0)

		time.Sleep(4 * time.Minute)
		s.requireKept(true, at)
		require.True(t, s.asksToConfirmAges())

		s.purgeAfter(61 * time.Second)
		time.Sleep(3 * time.Minute)
		s.requireKept(false, at)
	})
}

// T4: the third node's clock, like all, says that it was down for days. It is the first to be back after a short stop of the others.
func TestNodeThatWasLongDownLeavesNoJump(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.terminate(s.node(3))
		for _, m := range s.machines {
			m.skew.Add(int64(3 * day))
		}
		time.Sleep(time.Minute)
		require.NoError(t, s.put("x"))
		s.set("ages_confirmed", "now")
		time.Sleep(10 * time.Second)
		s.terminate(s.node(1))
		s.terminate(s.node(2))
		for _, node := range []int{3, 2, 1} {
			s.node(node).start(0)
			time.Sleep(20 * time.Second)
		}
		s.requireServed("x")
		then, err := s.db.Ago(s.within(patience), time.Hour)
		require.NoError(t, err)
		now, err := s.db.Now(s.within(patience))
		require.NoError(t, err)
		require.WithinDuration(t, now.Time().Add(-time.Hour), then.Time(), time.Minute)
	})
}
