package eventlog

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func newLog() *Log {
	return New(func() uint64 { return uint64(time.Now().UnixNano()) }, slog.New(slog.DiscardHandler))
}

func TestDayOfRefusalsIsCountedInAFewEvents(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLog()
		const refusals = 24 * 60 * 60
		for range refusals {
			l.Count(Refusal, "billing", "", "no")
			time.Sleep(time.Second)
			l.endPeriods(false)
		}
		l.endPeriods(true)
		require.Less(t, len(l.queue), 40)
		total := 0
		for _, e := range l.queue {
			n := 1
			_, _ = fmt.Sscanf(e.Message, "%d more", &n)
			total += n
		}
		require.Equal(t, refusals, total)
	})
}

func TestFloodsPushOutNoOrder(t *testing.T) {
	l := newLog()
	l.Note(Order, "root", "SetSetting")
	for i := range 10 * maxQueued {
		l.Count(Refusal, fmt.Sprint(i), "", "no")
		l.Note(Job, "", "ended")
	}
	require.Len(t, l.queue, maxQueued)
	require.LessOrEqual(t, len(l.runs), maxRuns+1)
	require.Equal(t, "SetSetting", l.queue[0].Message)
}
