package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Bug 2920.
func TestStandbysReplicasAreCompared(t *testing.T) {
	onTwoSites(t, func(a, b stage) {
		a.createIndex(byDepot)
		a.ship(300, "Oslo", false)
		first := a.link(waybill.BackupOptions{})
		b.follow()
		b.awaitApplied(first.End)
		requireCompared := func(versions uint64) {
			t.Helper()
			report, err := b.db.CheckRanges(b.within(patience), waybill.Prefix(string(byDepot.Prefix)), waybill.CheckOptions{})
			require.NoError(t, err)
			require.Empty(t, report.Differences)
			require.Equal(t, versions, report.Versions)
		}
		requireCompared(300)

		b.promote(waybill.PromoteOptions{Mode: waybill.Drill})
		b.write(waybill.NewTxn().Put([]byte("s/drill"), shipment("Bonn", 1)))
		router, rows := b.node(1).node.Load().KV().Router(), keys.User(byDepot.Prefix)
		digest := func(store wire.StoreID, page *wire.DigestPage) (*wire.DigestResponse, error) {
			conn, err := router.Conn(b.within(patience), store)
			require.NoError(t, err)
			return wire.NewReplicasClient(conn).Digest(b.within(patience), page)
		}
		var held *wire.Route
		var before *wire.DigestResponse
		require.NoError(t, await(func() error { // The lease may be moving.
			described, err := router.Do(b.within(patience), &wire.Request{Key: rows, Describe: &wire.Describe{}})
			require.NoError(t, err)
			held = described.Routes[0]
			before, err = digest(held.Holder, &wire.DigestPage{Start: rows, End: keys.User([]byte("t"))})
			return err
		}))
		require.Len(t, b.rejoin(standbyURL), 1)
		a.ship(300, "Riga", false)
		b.awaitApplied(a.link(waybill.BackupOptions{}).End)
		for _, replica := range held.Range.Replicas {
			_, err := digest(replica.Store, before.Page)
			require.ErrorContains(t, err, "has changed meanwhile", "a late answer would make the holder odd")
		}
		requireCompared(600)
	})
}
