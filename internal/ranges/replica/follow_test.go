package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// With the third voter gone, two that keep in step would split the vote for ever.
func TestCandidatesThatGiveWayToEachOtherFallOutOfStep(t *testing.T) {
	for range 100 {
		a, b := election{due: 1}, election{due: 1}
		a.giveWay(0, electionTime)
		b.giveWay(0, electionTime)
		require.GreaterOrEqual(t, min(a.due, b.due), electionTime)
		if (a.due - b.due).Abs() > campaignGap/2 {
			return
		}
	}
	t.Fatal("they always campaign together")
}
