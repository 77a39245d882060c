package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// B10. A job of the first release that ends after the upgrade records its link like any other.
func TestNoRangeIsAskedForALinkOfTheFirstRelease(t *testing.T) {
	r := &run{published: &wire.Protection{Chain: 2, Link: 1, Head: []byte("hash"), End: 20, Earlier: []*chainpb.Tip{{Chain: 1, End: 10}}}}
	for witnessed, want := range map[bool]uint64{false: 0, true: 20} {
		last := chain.Link{Manifest: &chainpb.Manifest{Chain: 2, Link: 1, End: 20, Witnessed: witnessed}}
		end, _ := r.lastWitnessed(chain.Part{{Number: 2, Links: []chain.Link{last}, ReachEnd: 20}})
		require.Equal(t, want, end)
	}
}
