package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// pagesOf returns the keys of each page, and where the next begins.
func pagesOf(t *testing.T, client api.KVClient, req *api.LookupRequest) (pages [][]string) {
	for {
		page, err := client.Lookup(t.Context(), req)
		require.NoError(t, err)
		shown := []string{page.Next}
		for _, row := range page.Rows {
			shown = append(shown, string(row.Key))
		}
		pages = append(pages, shown)
		if page.Next == "" {
			return pages
		}
		req.After, req.AsOf = page.Next, page.ReadTimestamp
	}
}

// W3, bug 4030.
func TestLimitedCallersPagesAreTheSameWhateverOthersHave(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	root, limited := c.admin.db(), api.NewKVClient(c.issue(team).dial(0))
	c.must(root.CreateIndex(ctx, waybill.Index{Name: "price", Fields: []string{"price"}}, waybill.IndexOptions{}))
	for i, key := range []string{"own/2", "shared/1", "own/1", "own/3", "shared/0"} {
		c.must(root.Put(ctx, []byte(key), fmt.Appendf(nil, `{"price":%d,"note":%q}`, i/2*10_000, strings.Repeat("x", i*200_000))))
	}
	c.must(root.Put(ctx, []byte("own/plain"), []byte("no JSON")))
	answers := func() (all [][][]string) {
		for _, limit := range []uint32{0, 1, 3} {
			for _, reverse := range []bool{false, true} {
				for _, below := range []string{"", "9000", "15000"} {
					all = append(all, pagesOf(t, limited, &api.LookupRequest{Index: "price", Below: below, Limit: limit, Reverse: reverse}))
				}
			}
		}
		return all
	}
	alone, sifted := answers(), probe.Count("lookup_scanned_own_rows")
	require.Equal(t, []string{"own/2", "shared/1", "own/1", "own/3"}, alone[0][0][1:])

	others := waybill.NewTxn()
	for i := range 20_000 {
		others.Put(fmt.Appendf(nil, "rival/%d", i), fmt.Appendf(nil, `{"price":%d}`, i))
	}
	c.must(root.Exec(ctx, others))
	require.Equal(t, alone, answers())
	require.Greater(t, probe.Count("lookup_scanned_own_rows"), sifted)
}

// I10, W3.
func TestRestoreRefusesOnlyTheLookupsOfThoseWhoMayReadItsRows(t *testing.T) {
	c, ctx := startIndexed(t), t.Context()
	limited, protocol := c.issue(team).db(), ingest.New(c.KV(0), ingest.Limits{})
	busy := func(db *waybill.DB) bool {
		for _, err := range db.Lookup(ctx, waybill.Where("all", "Oslo")) {
			if err != nil {
				require.ErrorIs(t, err, waybill.ErrSpanBusy)
				return true
			}
		}
		return false
	}
	for _, prefix := range []string{"rival/", "own/new/"} {
		require.NoError(t, protocol.Reserve(ctx, api.NewJobID(), span.Prefix(keys.User([]byte(prefix))), 1, 0))
		require.True(t, busy(c.admin.db()))
		require.Equal(t, strings.HasPrefix(prefix, "own/"), busy(limited))
	}
}

// I10, bug 4270: the entries of the three indexes share a range.
func TestRestoreOfSeveralIndexesRefusesALimitedCallersLookup(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	for _, name := range []string{"a", "ow", "p"} {
		c.must(c.admin.db().CreateIndex(ctx, waybill.Index{Name: name, Prefix: []byte(name), Fields: []string{"depot"}}, waybill.IndexOptions{}))
	}
	limited := api.NewKVClient(c.issue(team).dial(0))
	require.NoError(t, ingest.New(c.KV(0), ingest.Limits{}).Reserve(ctx, api.NewJobID(), keys.Users, 1, 0))
	_, err := limited.Lookup(ctx, &api.LookupRequest{Index: "ow"})
	require.True(t, api.HasCode(err, api.Code_SPAN_BUSY), err)
}

// W2.
func TestOnlyAWriterThatMayReadAnIndexReachesItsLocks(t *testing.T) {
	c, ctx := startIndexed(t), t.Context()
	locking := &wire.IndexQuery{Index: "others", InTxn: true, LockOwner: 7, Claim: &wire.Claim{Since: 1}}
	page, err := wire.NewLookupsClient(c.admin.dial(0)).Page(ctx, locking)
	require.NoError(t, err)
	for _, subject := range []auth.Subject{team, {Name: "auditor", Role: auth.Read}} {
		client := wire.NewLookupsClient(c.issue(subject).dial(0))
		_, err = client.Page(ctx, locking)
		require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
		_, err = client.Keep(ctx, &wire.KeepLookups{Held: page.Held, Renews: 7})
		require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
	}
}
