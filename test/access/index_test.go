package access

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// startIndexed has indexes of all keys, of the team's own, and of keys that it may not read.
func startIndexed(t *testing.T) *cluster {
	c := startCluster(t, 1)
	root := c.admin.db()
	for _, key := range []string{"a-secret/1", "own/1", "own/2", "p-secret/1", "shared/1", "z-secret/1"} {
		c.must(root.Put(t.Context(), []byte(key), []byte(`{"depot":"Oslo"}`)))
	}
	for name, prefix := range map[string]string{"all": "", "own": "own/", "others": "p-secret/"} {
		c.must(root.CreateIndex(t.Context(), waybill.Index{Name: name, Prefix: []byte(prefix), Fields: []string{"depot"}}, waybill.IndexOptions{}))
	}
	return c
}

// W2, W3.
func TestLookupShowsALimitedCallerOnlyItsOwnRows(t *testing.T) {
	c, ctx := startIndexed(t), t.Context()
	limited := c.issue(team)
	db, plain := limited.db(), api.NewKVClient(limited.dial(0))
	require.Len(t, collect(t, db.Lookup(ctx, waybill.Where("all", "Oslo"))), 3)
	for _, err := range db.Lookup(ctx, waybill.Where("others", "Oslo")) {
		require.ErrorIs(t, err, waybill.ErrPermissionDenied)
	}

	// The place to go on from is an entry, which has its row's key.
	var found []string
	for req := (&api.LookupRequest{Index: "all", Limit: 1}); ; {
		page, err := plain.Lookup(ctx, req)
		require.NoError(t, err)
		if page.Next == "" {
			break
		}
		found, req.After, req.AsOf = append(found, string(page.Rows[0].Key)), page.Next, page.ReadTimestamp
	}
	require.Equal(t, []string{"own/1", "own/2", "shared/1"}, found)

	claim := func(index string) error {
		_, err := db.Update(ctx, func(tx *waybill.Tx) error {
			for _, err := range tx.Lookup(waybill.Where(index, "Riga")) {
				return err
			}
			c.must(c.admin.db().Put(ctx, []byte("own/later"), nil))
			_, err := tx.Get([]byte("own/later")) // The snapshot moves up, past the lookup.
			return cmp.Or(err, tx.Put([]byte("own/3"), []byte(`{"depot":"Riga"}`)))
		})
		return err
	}
	require.NoError(t, claim("own"))
	require.ErrorIs(t, claim("all"), waybill.ErrPermissionDenied)
	_, err := plain.Lookup(ctx, &api.LookupRequest{Index: "all", ForTxn: true})
	require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)

	// A read of others' entries would tell by its conflicts when they change.
	others, err := api.NewKVClient(c.admin.dial(0)).Lookup(ctx, &api.LookupRequest{Index: "others", Equals: []string{`"Riga"`}, ForTxn: true})
	require.NoError(t, err)
	_, err = plain.Txn(ctx, &api.TxnRequest{ReadTimestamp: others.ReadTimestamp, ReadLookups: []string{others.Read}, Writes: []*api.TxnRequest_Write{{Key: []byte("own/4")}}})
	require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
}

// N1, W3.
func TestClientsReachNoEntry(t *testing.T) {
	c, ctx := startIndexed(t), t.Context()
	node := c.KV(0)
	var entry []byte
	for row, err := range node.Scan(ctx, keys.Entries, kv.ScanOptions{Reverse: true, Limit: 1}) {
		require.NoError(t, err)
		entry = row.Key
	}
	require.Contains(t, string(entry), "secret")
	require.NoError(t, node.Router().Split(ctx, entry, false))
	_, id, _ := keys.CutIndex(entry)
	own := keys.User([]byte("own/1"))
	commit := func(txn *wire.Txn) *wire.Request {
		txn.Writes = append(txn.Writes, &wire.Write{Key: own})
		return &wire.Request{Key: own, Commit: &wire.Commit{Id: &wire.TxnID{Anchor: own, Born: node.Router().Time(), Nonce: 1}, Txn: txn}}
	}
	stream := c.issue(team).stream(0)
	for name, req := range map[string]*wire.Request{
		"get":    {Key: entry, Get: &wire.Get{}},
		"scan":   {Key: keys.Entries.Start, End: keys.Entries.End, Scan: &wire.Scan{}},
		"write":  commit(&wire.Txn{Writes: []*wire.Write{{Key: entry, Kind: wire.Write_DELETE}}}),
		"read":   commit(&wire.Txn{ReadTimestamp: 1, Reads: []*wire.Span{{Start: entry}}}),
		"listed": commit(&wire.Txn{Indexes: []uint64{id}}),
	} {
		require.Equal(t, api.Code_PERMISSION_DENIED, ask(t, stream, &wire.RequestBatch{Requests: []*wire.Request{req}}).Error.GetCode(), name)
	}
	routes := ask(t, stream, &wire.RequestBatch{Requests: []*wire.Request{{Key: keys.All.Start, End: keys.All.End, Lookup: &wire.Lookup{}}}})
	require.NotEmpty(t, routes.Block)
	require.NotContains(t, string(routes.Block), "secret")
}

// N4.
func TestLookupOverHTTPGuardsATransaction(t *testing.T) {
	c := startIndexed(t)
	caller := c.issue(team)
	lookUp := func() (txn string) {
		status, answer := caller.post("/v1/lookup", `{"index":"own","equals":["Riga"],"for_txn":true}`)
		require.Equal(t, http.StatusOK, status, answer)
		var page struct {
			Read, Stamp   string
			ReadTimestamp string `json:"read_timestamp"`
		}
		require.NoError(t, json.Unmarshal([]byte(answer), &page))
		return fmt.Sprintf(`{"read_timestamp":%q,"stamp":%q,"reads":[{"lookup":%q}],"then":[{"put":{"key":"own/log","value":""}}]}`, page.ReadTimestamp, page.Stamp, page.Read)
	}
	for _, step := range []struct {
		value  string
		status int
	}{{`{"depot":"Bonn"}`, http.StatusOK}, {`{"depot":"Riga"}`, http.StatusConflict}, {"gone", http.StatusConflict}} {
		txn := lookUp()
		c.must(caller.db().Put(t.Context(), []byte("own/9"), []byte(step.value)))
		status, answer := caller.post("/v1/txn", txn)
		require.Equal(t, step.status, status, "after %s: %s", step.value, answer)
	}
}
