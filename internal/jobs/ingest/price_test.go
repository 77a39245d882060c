package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestCountingRowsAmongLiveOnesIsASmallPartOfTheirPace(t *testing.T) {
	page := &wire.Response{Skipped: 3000, AmongLive: true}
	ingesting := price(0, page.Skipped, true)
	require.Less(t, pagePrice(wire.ImportStep_COUNT, page), ingesting/4)
	require.Equal(t, ingesting, pagePrice(wire.ImportStep_CLEAR, page))
}
