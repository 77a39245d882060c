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
	// A read as of a second of the record is refused at its 20th, with 10 s of history.
	violations := func(asOf, suspended time.Duration) []Violation {
		r := NewRecorder()
		call := r.advance(20*time.Second, 20*time.Second+suspended)
		record := r.Record()
		record.History = 10 * time.Second
		record.Ops = []*Op{{Kind: Txn, Call: call, Return: call + 1, ReadAt: record.Start + uint64(asOf), Reply: Reply{Outcome: Failed, Code: NotCovered}}}
		return Check(record).Violations
	}
	require.Len(t, violations(12*time.Second, 0), 1)
	require.Empty(t, violations(12*time.Second, 4*time.Second))
	require.Len(t, violations(15*time.Second, 4*time.Second), 1)
}
