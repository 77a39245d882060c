package access

import (
	"fmt"
	"iter"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/network/auth"
)

func authorsOf(t *testing.T, versions iter.Seq2[waybill.Row, error]) (authors []string) {
	for _, v := range collect(t, versions) {
		authors = append(authors, v.Author)
	}
	return authors
}

// lastAuthors returns the author of each key's last version in a feed.
func lastAuthors(t *testing.T, events iter.Seq2[waybill.Event, error]) map[string]string {
	authors := map[string]string{}
	for _, e := range collect(t, events) {
		if e.Key != nil {
			authors[string(e.Key)] = e.Author
		}
	}
	return authors
}

func TestEveryWayOfWritingNamesItsAuthorEverywhere(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	root, all := c.admin.db(), waybill.Prefix("")
	billing, loader := c.issue(auth.Subject{Name: "billing <é>", Role: auth.Write}), c.issue(auth.Subject{Name: "loader", Role: auth.Admin})
	require.NoError(t, root.Split(ctx, []byte("m")))
	c.must(root.Backup(ctx, c.backupURL(), waybill.BackupOptions{}))
	began, err := root.Now(ctx)
	require.NoError(t, err)

	c.must(root.Put(ctx, []byte("a"), []byte("0")))
	c.must(root.Put(ctx, []byte("old/1"), nil))
	c.must(billing.db().Update(ctx, func(tx *waybill.Tx) error {
		require.NoError(t, tx.Put([]byte("a"), []byte("1")))
		require.NoError(t, tx.Add([]byte("y"), 1))
		return tx.Delete([]byte("z"))
	}))
	c.must(api.NewKVClient(billing.dial(0)).Txn(ctx, &api.TxnRequest{Id: "own", Writes: []*api.TxnRequest_Write{{Key: []byte("grpc")}}}))
	status, answer := billing.post("/v1/txn", `{"then":[{"put":{"key":"http","value":"1"}}]}`)
	require.Equal(t, http.StatusOK, status, answer)
	c.must(callBatched(t, api.NewBatchClient(billing.dial(1)), &api.Call{Id: 1, Step: &api.Step{Writes: []*api.TxnRequest_Write{{Key: []byte("batched")}}, Commit: true}}))
	want := map[string]string{"old/1": "loader"}
	for _, key := range []string{"a", "y", "z", "grpc", "http", "batched"} {
		want[key] = "billing <é>"
	}

	// The row under "rows/0" is written before the commit, so the import's row moves above it.
	held, err := loader.db().ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
		for i := range 3000 {
			key := fmt.Sprint("rows/", i)
			want[key] = "loader"
			yield(waybill.Row{Key: []byte(key), Value: make([]byte, 200)}, nil)
		}
	}, waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})
	require.NoError(t, err)
	c.must(billing.db().Put(ctx, []byte("rows/0"), nil))
	c.must(root.CommitImport(ctx, held.Job))
	c.must(loader.db().Purge(ctx, waybill.Prefix("old/"), waybill.PurgeOptions{}))

	require.Equal(t, []string{"billing <é>", "root"}, authorsOf(t, root.History(ctx, []byte("a"))))
	require.Equal(t, want, lastAuthors(t, root.Changes(ctx, all, began, 0)))
	_, answer = billing.post("/v1/changes", fmt.Sprintf(`{"prefix":"old/","since":"%s"}`, began))
	require.Contains(t, answer, `"author":"loader"`)

	link, err := root.Backup(ctx, c.backupURL(), waybill.BackupOptions{})
	require.NoError(t, err)
	archive, err := waybill.OpenArchiveWithCerts(ctx, c.backupURL(), c.admin.dir)
	require.NoError(t, err)
	require.Equal(t, want, lastAuthors(t, archive.Changes(ctx, began, link.End, &all)))
	require.Equal(t, []string{"loader", "billing <é>"}, authorsOf(t, archive.History(ctx, link.End, []byte("rows/0"))))

	c.must(root.Restore(ctx, c.backupURL(), waybill.RestoreOptions{AsOf: link.End, IntoPrefix: []byte("~")}))
	require.Equal(t, []string{"billing <é>"}, authorsOf(t, root.History(ctx, []byte("~a"))))
	require.Equal(t, []string{"loader"}, authorsOf(t, root.History(ctx, []byte("~rows/7"))))
}

func TestClientCannotChooseItsAuthor(t *testing.T) {
	c := startCluster(t, 3)
	billing := c.issue(auth.Subject{Name: "billing", Role: auth.Write})
	for node := range 3 {
		now, err := c.admin.db().Now(t.Context())
		require.NoError(t, err)
		key := keys.User([]byte("k"))
		commit := &wire.Commit{
			Id:  &wire.TxnID{Anchor: key, Born: uint64(now), Nonce: 1},
			Txn: &wire.Txn{Writes: []*wire.Write{{Key: key}}, Author: []byte("root")},
		}
		stream, resp := billing.stream(node), &wire.Response{Redirect: true}
		for id := uint64(1); resp.Redirect; id++ { // A relay does not wait for a lease that is moving.
			resp = ask(t, stream, &wire.RequestBatch{Forwarded: []*wire.Request{{Id: id, Key: key, Commit: commit}}})
		}
		require.Nil(t, resp.Error)
		require.NotZero(t, resp.Timestamp)
	}
	require.Equal(t, []string{"billing", "billing", "billing"}, authorsOf(t, c.admin.db().History(t.Context(), []byte("k"))))
}

// A program of the last release does not ask for authors, and would misread a block that had any.
func TestExportHasNoAuthorsUnlessAsked(t *testing.T) {
	c := startCluster(t, 1)
	at, err := c.admin.db().Put(t.Context(), []byte("k"), []byte("v"))
	require.NoError(t, err)
	export := &wire.Export{Start: uint64(at) - 1, End: uint64(at), ChangesOnly: true}
	resp := ask(t, c.admin.stream(0), &wire.RequestBatch{Requests: []*wire.Request{{Id: 1, Key: keys.Users.Start, End: keys.Users.End, Export: export}}})
	require.Equal(t, rows.Append(nil, rows.Entry{Key: keys.User([]byte("k")), Value: []byte("v"), Timestamp: uint64(at)}), resp.Block)
}
