package access

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// spare starts another cluster under the same authority, and connects to it as an administrator.
func (c *cluster) spare(node *caller) (_ *waybill.DB, httpAddress string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	other := servertest.Start(c.t, 1, func(cfg *server.Config) { cfg.Certs, cfg.HTTP = node.load(), listener })
	db, err := waybill.Open(c.t.Context(), other.Endpoints(), waybill.WithTLS(c.admin.tls()))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { db.Close() })
	return db, listener.Addr().String()
}

// Bug 4247.
func TestRestoreOfAllKeysBringsNoRevokedCertificateBack(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), startCluster(t, 1)
	root, leaked, stolen := c.admin.db(), c.issue(auth.Subject{Name: "leaked", Role: auth.Write}), c.issue(auth.Subject{Role: auth.Node})
	c.must(root.Put(ctx, []byte("shipment/1"), []byte("packed")))
	before, err := root.Backup(ctx, c.backupURL(), waybill.BackupOptions{})
	require.NoError(t, err)
	c.must(root.RevokeCertificate(ctx, leaked.serial(), "leaked"))
	c.must(root.RevokeCertificate(ctx, stolen.serial(), ""))
	c.must(root.Backup(ctx, c.backupURL(), waybill.BackupOptions{}))

	db, _ := c.spare(stolen)
	_, err = db.Restore(ctx, c.backupURL(), waybill.RestoreOptions{AsOf: before.End})
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.ErrorContains(t, err, "node 1 runs with a certificate")

	db, address := c.spare(c.servers)
	c.must(db.Restore(ctx, c.backupURL(), waybill.RestoreOptions{AsOf: before.End, DryRun: true}))
	revoked, err := db.Revocations(ctx)
	require.NoError(t, err)
	require.Empty(t, revoked)
	ready := func() int {
		status, _ := fetch(t, leaked.web(), "https://"+address+"/ready", "")
		return status
	}
	require.NotZero(t, ready())

	c.must(db.Restore(ctx, c.backupURL(), waybill.RestoreOptions{AsOf: before.End}))
	require.Eventually(t, func() bool { return ready() == 0 }, time.Minute, 50*time.Millisecond)
}
