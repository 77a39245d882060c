package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysKeepTheirOrderUpToTheLastShipment(t *testing.T) {
	d := data{prefix: "p/"}
	require.Equal(t, "p/s/999999999/", string(d.shipmentKey(nil, 999_999_999)))
	before := ""
	for _, shipment := range []uint32{0, 9, 100_000_000, 999_999_999, 1_000_000_000, 1_000_000_001, 1_100_000_000, MaxShipments} {
		key := string(d.shipmentKey(nil, shipment))
		require.Less(t, before, key)
		before = key
	}
	require.Less(t, before, string(d.end()))
}
