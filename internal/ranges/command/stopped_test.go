package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// S13. A merge may come between the stops of its two ranges.
func TestStopOutlastsSplitsAndMerges(t *testing.T) {
	left, right := (&State{Range: &wire.Descriptor{Id: 5, Start: []byte("a"), End: []byte("z")}, Stopped: 7}).Split([]byte("m"), 6, false)
	require.EqualValues(t, 7, right.Stopped)
	right.Stopped = 9
	require.EqualValues(t, 9, left.Absorb(right).Stopped)
}
