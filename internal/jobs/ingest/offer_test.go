package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
)

func TestFetchThatOutlastsItsOfferGetsNothingOfTheNextBlock(t *testing.T) {
	block := make([]byte, 2*rows.SpareBytes)
	o := &offer{block: block}
	require.ErrorIs(t, o.send(func(piece []byte) error {
		o.withdraw()
		block[0], block[rows.SpareBytes] = 1, 1
		require.Zero(t, piece[0])
		return nil
	}), errWithdrawn)
}
