package history

import (
	"testing"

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
