package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// Bug 4083: the rows have 2 MB, and their entries 17.
func TestRevertOfRowsWithTooManyEntriesForATransaction(t *testing.T) {
	const rows = 700
	c, ctx := startCluster(t, 1), t.Context()
	db, all, txn := c.admin.db(), waybill.Prefix("s/"), waybill.NewTxn()
	for i := range rows {
		txn.Put(fmt.Appendf(nil, "s/%04d/%s", i, strings.Repeat("k", 3000)), []byte(`{"n":1}`))
	}
	before, err := db.Exec(ctx, txn)
	require.NoError(t, err)
	c.must(db.Purge(ctx, all, waybill.PurgeOptions{}))
	for i := range 8 {
		c.must(db.CreateIndex(ctx, waybill.Index{Name: fmt.Sprint("by", i), Prefix: []byte("s/"), Fields: []string{"n"}}, waybill.IndexOptions{}))
	}
	reverted, err := db.Revert(ctx, all, before.Timestamp)
	require.NoError(t, err)
	require.Equal(t, rows, reverted.Puts)
	found, err := keysFound(db.Lookup(ctx, waybill.Where("by7", 1)))
	require.NoError(t, err)
	require.Len(t, found, rows)
}
