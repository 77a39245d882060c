package archive

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// B9. The rights to put and to delete are separate.
func TestExpiryDeletesNoManifestWithoutItsMarker(t *testing.T) {
	for _, code := range []api.Code{api.Code_PERMISSION_DENIED, api.Code_REFUSED, api.Code_DISK_FULL} {
		server := threeLinks(t, "")
		store := server.Store()
		publish(t, store, &chainpb.Manifest{Cluster: "cluster", Chain: 2, Start: 30, End: 40, Scope: everyKey, Introduced: everyKey})
		kept := ""
		if code == api.Code_DISK_FULL {
			kept = chain.LinksPrefix // The objects go, to make room.
		}
		before := names(t, store, kept)
		if code == api.Code_DISK_FULL {
			before = before[1:] // So does the first manifest, or the chain's times would still be listed.
		}
		server.SetFault(func(_ context.Context, call blobtest.Call) error {
			if call.Op == blobtest.OpPutIfAbsent {
				return api.Errorf(code, "no")
			}
			return nil
		})
		x := Expiry{Before: 40, Now: 100, Apply: true, ReadBack: passes, Settled: func(uint64, chain.Catalog, []uint32) (bool, error) { return false, nil }}
		_, err := x.Run(t.Context(), store)
		require.True(t, api.HasCode(err, code), "%v: %v", code, err)
		require.Equal(t, before, names(t, store, kept))

		server.SetFault(nil)
		_, err = x.Run(t.Context(), store)
		require.NoError(t, err)
		require.Len(t, names(t, store, chain.LinksPrefix), 1)
	}
}
