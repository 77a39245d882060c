package access

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/server"
)

// W2.
func TestReaderLooksUpOverHTTP(t *testing.T) {
	status, answer := startIndexed(t).issue(auth.Subject{Name: "auditor", Role: auth.Read}).post("/v1/lookup", `{"index":"own","equals":["Oslo"]}`)
	require.Equal(t, http.StatusOK, status, answer)
}

// W2, W4.
func TestServedBackupKeepsPrefixesAndRevocations(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	root, limited := c.admin.db(), c.issue(team)
	for _, key := range []string{"own/1", "p-secret/1"} {
		c.must(root.Put(ctx, []byte(key), []byte("v")))
	}
	first, err := root.Backup(ctx, c.backupURL(), waybill.BackupOptions{})
	require.NoError(t, err)
	cfg := server.Config{Certs: c.issue(auth.Subject{Role: auth.Node}).load()}
	for _, listener := range []*net.Listener{&cfg.Listener, &cfg.HTTP} {
		*listener, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
	}
	served, err := server.ServeBackup(ctx, cfg, c.backupURL(), 0)
	require.NoError(t, err)
	defer served.Close()
	open := func(as *caller) *waybill.DB {
		db, err := waybill.Open(ctx, []string{cfg.Listener.Addr().String()}, waybill.WithTLS(as.tls()))
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		return db
	}
	post := func(path, body string) int {
		status, _ := fetch(t, limited.web(), "https://"+cfg.HTTP.Addr().String()+path, body)
		return status
	}

	db := open(limited)
	now, err := db.Now(ctx)
	require.NoError(t, err)
	require.Equal(t, first.End, now)
	require.Len(t, collect(t, db.Scan(ctx, waybill.Prefix("own/"), waybill.Reverse())), 1)
	_, err = db.Get(ctx, []byte("p-secret/1"))
	require.ErrorIs(t, err, waybill.ErrPermissionDenied)
	_, err = db.Count(ctx, waybill.Span{})
	require.ErrorIs(t, err, waybill.ErrPermissionDenied)
	require.Equal(t, http.StatusOK, post("/v1/get", `{"key":"own/1"}`))
	require.Equal(t, http.StatusForbidden, post("/v1/get", `{"key":"p-secret/1"}`))
	require.Equal(t, http.StatusForbidden, post("/v1/scan", `{}`))

	c.must(root.RevokeCertificate(ctx, limited.serial(), ""))
	second, err := root.Backup(ctx, c.backupURL(), waybill.BackupOptions{})
	require.NoError(t, err)
	c.must(open(c.admin).AsOf(second.End).Get(ctx, []byte("p-secret/1")))
	require.Zero(t, post("/v1/get", `{"key":"own/1"}`), "the link that it has just read lists the revocation")
}
