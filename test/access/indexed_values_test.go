package access

import (
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

func keysFound(rows iter.Seq2[waybill.Row, error]) (keys []string, _ error) {
	for row, err := range rows {
		if err != nil {
			return nil, err
		}
		keys = append(keys, string(row.Key))
	}
	return keys, nil
}

// Bug 4032.
func TestIndexedValuesShowInNoReportOrMessage(t *testing.T) {
	const value = "Oslo"
	c, ctx := startIndexed(t), t.Context()
	node, db, conn := c.KV(0), c.admin.db(), c.admin.dial(0)
	for row, err := range node.Scan(ctx, keys.Entries, kv.ScanOptions{Limit: 1}) {
		require.NoError(t, err)
		require.Contains(t, string(row.Key), value)
		require.NoError(t, node.Router().Split(ctx, row.Key, true))
	}
	report, err := api.NewDiagnosticsClient(conn).ReportNode(ctx, &api.ReportNodeRequest{})
	require.NoError(t, err)
	for name, text := range report.Files {
		require.NotContains(t, string(text), value, name)
	}

	tx := db.Begin(ctx)
	_, err = keysFound(tx.Lookup(waybill.Where("own", value)))
	require.NoError(t, err)
	c.must(db.Put(ctx, []byte("own/9"), fmt.Appendf(nil, `{"depot":%q}`, value)))
	require.NoError(t, tx.Put([]byte("log"), nil))
	_, err = tx.Commit()
	require.ErrorIs(t, err, waybill.ErrConflict)
	require.EqualError(t, err, `what the transaction looked up in an index of "own/" has changed since`)
}
