package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestAgesLeaveJumpsOut(t *testing.T) {
	var jumps Jumps
	for _, j := range []Jump{{300, 400}, {100, 190}, {110, 200}} {
		jumps.Add(j)
	}
	for age, want := range map[time.Duration]Timestamp{40: 410, 60: 290, 160: 90, 300: 0} {
		require.Equal(t, want, jumps.Before(450, age), age)
	}
	require.EqualValues(t, 40, jumps.Before(50, 10))
}

// T3, T4
func TestOnlyAJumpThatMostClocksShareIsKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var own time.Duration
		c := NewClock(func() time.Time { return time.Now().Add(own) })
		show := func(ahead, most time.Duration) Timestamp {
			time.Sleep(time.Second)
			own = ahead
			confirmed := Timestamp(time.Now().Add(most).UnixNano())
			c.Agree(Agreement{Time: confirmed, Confirmed: confirmed, Limit: Max})
			return confirmed
		}
		for _, ahead := range []time.Duration{-time.Hour, 0, time.Hour, 0} {
			show(ahead, 0)
		}
		require.Empty(t, c.Jumps.All())
		show(time.Hour, 0)
		to := show(time.Hour, time.Hour)
		require.Equal(t, []Jump{{Add(to, -time.Hour), to}}, c.Jumps.All())
	})
}

func TestNodeThatStartedAheadNotesTheJumpOfTheOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := NewClock(func() time.Time { return time.Now().Add(time.Hour) })
		from := Timestamp(time.Now().UnixNano())
		for _, confirmed := range []Timestamp{0, from, Add(from, time.Hour)} {
			c.Agree(Agreement{Time: confirmed, Confirmed: confirmed, Limit: Max})
		}
		require.Equal(t, []Jump{{from, Add(from, time.Hour)}}, c.Jumps.All())
	})
}
