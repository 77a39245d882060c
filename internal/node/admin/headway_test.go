package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRangesOfALeavingNodeAreAskedOnlyAtFirstInAStallAndAtTheEnd(t *testing.T) {
	var h headway
	var asked []int
	began := time.Now()
	for poll, replicas := range []uint32{9, 8, 8, 8, 8, 8, 3, 0} {
		if !h.note(1, replicas, began.Add(time.Duration(poll)*2*time.Second)) {
			asked = append(asked, poll)
		}
	}
	require.Equal(t, []int{0, 4, 5, 7}, asked)
}
