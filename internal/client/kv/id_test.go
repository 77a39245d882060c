package kv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

var sampleID = &wire.TxnID{Anchor: keys.User([]byte("shipment/\xff")), Born: 1799109366000000001, Nonce: 42}

func TestGeneratedIDHoldsAllItsParts(t *testing.T) {
	id, _, err := parseID(formatID(sampleID, "c"))
	require.NoError(t, err)
	require.Equal(t, sampleID, id)
}

// A damaged ID would name a transaction that never ran, and so be reported as aborted.
func TestDamagedIDIsRefused(t *testing.T) {
	text := formatID(sampleID, "c")
	for i := len(reservedPrefix); i < len(text); i++ {
		for _, damaged := range []string{text[:i], text[:i] + text[i+1:], text[:i] + "z" + text[i:]} {
			_, _, err := parseID(damaged)
			require.True(t, api.HasCode(err, api.Code_INVALID), damaged)
		}
	}
}

func TestOwnIDCannotPassForGenerated(t *testing.T) {
	for _, name := range []string{formatID(sampleID, "c"), "", strings.Repeat("x", maxOwnIDBytes+1), "\xff"} {
		_, err := ownID(name)
		require.True(t, api.HasCode(err, api.Code_INVALID), name)
	}
}

// The gateway sends with a node's rights, so no ID may lead it to the cluster's own keys.
func FuzzParseID(f *testing.F) {
	f.Add("order-17")
	f.Add(formatID(sampleID, "c"))
	f.Add(formatID(&wire.TxnID{Anchor: keys.System("jobs", nil), Born: 1}, "c"))
	f.Add(formatID(&wire.TxnID{Anchor: keys.User([]byte("a"))}, "c"))
	f.Fuzz(func(t *testing.T, text string) {
		id, _, err := parseID(text)
		switch {
		case err != nil:
			require.True(t, api.HasCode(err, api.Code_INVALID), err)
		case id.Born == 0:
			require.True(t, keys.Txns.Contains(id.Anchor))
		default:
			require.True(t, keys.Users.Contains(id.Anchor))
		}
	})
}
