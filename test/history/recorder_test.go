package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEndOfBadClocksLeavesARecordThatIsBeingCheckedAlone(t *testing.T) {
	r := NewRecorder()
	over := r.BadClocks()
	record := r.Record()
	over()
	require.Equal(t, never, record.BadClocks[0].To)
	require.Less(t, r.Record().BadClocks[0].To, never)
}

func TestHistoryIsJudgedByATrueClockAfterTheMachineWasSuspended(t *testing.T) {
	// The wall clock leaps by 4 s. A read is refused at the record's 20th second, with 10 s of history.
	violations := func(leap, asOf time.Duration) []Violation {
		r := NewRecorder()
		r.advance(leap, leap+4*time.Second)
		call := r.advance(20*time.Second, 24*time.Second)
		record := r.Record()
		record.History = 10 * time.Second
		record.Ops = []*Op{{Kind: Txn, Call: call, Return: call + 1, ReadAt: record.Start + uint64(asOf), Reply: Reply{Outcome: Failed, Code: NotCovered}}}
		return Check(record).Violations
	}
	require.Empty(t, violations(time.Second, 12*time.Second))
	require.Len(t, violations(time.Second, 15*time.Second), 1)
	require.Len(t, violations(19*time.Second, 12*time.Second), 1, "a leap makes nothing older")
}
