package archive

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// B10. Release c0f6c2cb wrote these files: a link of an empty cluster, and one after that had got 1,001 rows as a standby.
func TestChainThatAReleaseTookAcrossAPromotionIsDamaged(t *testing.T) {
	dir, err := filepath.Abs("testdata/across-promotion")
	require.NoError(t, err)
	store, err := OpenDirectory("file://"+dir, nil)
	require.NoError(t, err)

	_, err = Verify(t.Context(), store)
	require.ErrorContains(t, err, "link 1 of chain 1 lacks rows")
	_, err = read(t, store, chain.Latest)
	require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
}

func TestWatchNamesAChainThatGoesOnAcrossAPromotion(t *testing.T) {
	store := threeLinks(t, "").Store()
	catalog, err := Load(t.Context(), store)
	require.NoError(t, err)
	c := catalog[0]
	for ownFrom, damaged := range map[hlc.Timestamp]bool{0: false, c.FullEnd(): false, c.FullEnd() + 1: true, c.Last().End + 1: false} {
		found, err := new(Watch).Damage(t.Context(), store, []*chainpb.Tip{c.Tip()}, ownFrom)
		require.NoError(t, err)
		require.Equal(t, damaged, found.Newest != nil, "promoted at %d", ownFrom)
	}
}
