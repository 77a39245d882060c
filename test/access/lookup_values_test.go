package access

import (
	"cmp"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

// Bug 4025.
func TestLookupOfAnOddValueIsExactOrRefused(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	db := c.admin.db()
	c.must(db.CreateIndex(ctx, waybill.Index{Name: "odd", Fields: []string{"v"}}, waybill.IndexOptions{}))
	for key, field := range map[string]string{
		"half": `"a\ud83d"`, "low": `"a\ude00"`, "mark": `"a\ufffd"`, "pair": `"\ufffd\ud83d\ude00\\ud83d"`, "large": "1152921504606846976", "latin": "\"\xfc\"",
		"deep": `"deep","more":` + strings.Repeat("[", 20_000) + strings.Repeat("]", 20_000),
	} {
		c.must(db.Put(ctx, []byte(key), []byte(`{"v":`+field+`}`)))
	}
	type named string
	for value, key := range map[any]string{"a\ufffd": "mark", "\ufffd😀\\ud83d": "pair", int64(1 << 60): "large", named("\xfc"): "latin", "deep": "deep"} {
		found, err := keysFound(db.Lookup(ctx, waybill.Where("odd", value)))
		require.NoError(t, err)
		require.Equal(t, []string{key}, found)
	}
	for _, value := range []any{float64(1 << 60), float32(-1 << 30), json.RawMessage(`"a\ud83d"`)} {
		_, err := keysFound(db.Lookup(ctx, waybill.Where("odd", value)))
		require.ErrorIs(t, err, waybill.ErrInvalid)
	}
	found, err := keysFound(db.Lookup(ctx, waybill.Where("odd").AtLeast("a").Below("b")))
	require.NoError(t, err)
	require.Equal(t, []string{"half", "low", "mark"}, found)

	tx := db.Begin(ctx)
	defer tx.Rollback()
	put := tx.Put([]byte("own"), []byte(`{"v":"a\ud83e"}`))
	found, err = keysFound(tx.Lookup(waybill.Where("odd", "a\ufffd")))
	require.NoError(t, cmp.Or(put, err))
	require.Equal(t, []string{"mark"}, found)
}

// Bug 4025.
func TestLookupsTextsAreTakenOnlyWhole(t *testing.T) {
	c, ctx := startIndexed(t), t.Context()
	client := api.NewKVClient(c.admin.dial(0))
	req := &api.LookupRequest{Index: "all", Limit: 2, ForTxn: true}
	page, err := client.Lookup(ctx, req)
	require.NoError(t, err)
	req.AsOf = page.ReadTimestamp
	goOn := func(after string, reverse bool) error {
		req.After, req.Reverse = after, reverse
		_, err := client.Lookup(ctx, req)
		return err
	}
	commit := func(read string) error {
		_, err := client.Txn(ctx, &api.TxnRequest{ReadTimestamp: page.ReadTimestamp, ReadLookups: []string{read}, Writes: []*api.TxnRequest_Write{{Key: []byte("log")}}})
		return err
	}
	for n := 1; n < len(page.Next); n++ {
		require.Error(t, goOn(page.Next[:n], false), "%d of %d characters", n, len(page.Next))
	}
	for n := range len(page.Read) {
		require.True(t, api.HasCode(commit(page.Read[:n]), api.Code_INVALID), "%d of %d characters", n, len(page.Read))
	}
	require.True(t, api.HasCode(goOn(page.Next, true), api.Code_INVALID))
	require.NoError(t, cmp.Or(goOn(page.Next, false), commit(page.Read)))

	// Nodes gave these before the upgrade.
	_, next, _ := strings.Cut(page.Next, ".")
	_, read, _ := strings.Cut(page.Read, ".")
	require.NoError(t, cmp.Or(goOn(next, false), commit(read)))
}
