package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	hour    = Timestamp(time.Hour)
	stopped = 1000 * hour
)

func startedAfter(down Timestamp) *Jumps {
	j := &Jumps{}
	j.Merge(Record{RanUntil: stopped})
	j.NoteStop(stopped + down)
	j.Run()
	return j
}

// T4.
func TestOnlyAStopOfOverADayCountsAsAJump(t *testing.T) {
	require.Empty(t, startedAfter(24*hour).All())
	j, now := startedAfter(25*hour), stopped+26*hour
	require.Equal(t, stopped-hour, j.Before(now, 2*time.Hour))
	j.Confirm(stopped)
	require.Equal(t, stopped-hour, j.Before(now, 2*time.Hour), "an earlier word says nothing of it")
	j.Confirm(now)
	require.Equal(t, now-2*hour, j.Before(now, 2*time.Hour))
}

// T4.
func TestNodeThatWasLongDownFindsNothingOldUntilItKnowsThatOthersRan(t *testing.T) {
	j, now := &Jumps{}, stopped+100*hour
	j.Merge(Record{RanUntil: stopped})
	require.Equal(t, stopped-hour, j.Before(now, time.Hour))
	j.Merge(Record{RanUntil: now})
	j.NoteStop(now + 1)
	j.Run()
	require.Equal(t, now-hour, j.Before(now, time.Hour))
}

// T4.
func TestStoreOfAnEarlierReleaseNotesALongStop(t *testing.T) {
	for last, want := range map[Timestamp][]Jump{0: nil, stopped - hour: nil, stopped - 25*hour: {{stopped - 25*hour, stopped}}} {
		c := NewClock(time.Now)
		c.Agree(Agreement{Time: last, Limit: last, Stale: true})
		c.Jumps.NoteStop(stopped)
		require.Equal(t, Record{Jumps: want, RanUntil: stopped}, c.Jumps.Record())
	}
}

// T4.
func TestStopHoldsBackWhatWasSetBeforeItForADay(t *testing.T) {
	began := stopped + 1
	for name, test := range map[string]struct {
		set, confirmed, now Timestamp
		held                bool
	}{
		"at first":     {stopped - hour, 0, began, true},
		"set again":    {began + 1, 0, began + hour, false},
		"confirmed":    {stopped - hour, began + 1, began + hour, false},
		"nearly a day": {stopped - hour, stopped - 1, began + 23*hour, true},
		"a day":        {stopped - hour, 0, began + 24*hour, false},
	} {
		j := startedAfter(1)
		j.Confirm(test.confirmed)
		_, held := j.Holding(test.set, test.now)
		require.Equal(t, test.held, held, name)
	}
}

// T4: restarts neither end a hold early nor keep it for good.
func TestStopsThatGoOnHoldDeletionsBackByAboutADay(t *testing.T) {
	j := startedAfter(1)
	for now := stopped; now < stopped+100*hour; now += hour / 6 {
		j.Merge(Record{RanUntil: now})
		j.NoteStop(now + 1)
		stop, held := j.Holding(0, now+2)
		require.True(t, held)
		require.LessOrEqual(t, stop.From, max(stopped, now-23*hour))
		require.GreaterOrEqual(t, stop.From, now-25*hour)
		require.LessOrEqual(t, len(j.Record().Stops), 26)
	}
}
