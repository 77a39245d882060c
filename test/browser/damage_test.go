//go:build browser

package browser

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestDamagedChainStaysRedBesideItsSuccessor(t *testing.T) {
	ctx := t.Context()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	blobs := blobtest.NewMemory()
	c := servertest.Start(t, 1, func(cfg *server.Config) { cfg.Blobs, cfg.HTTP = blobs.Open, listener })
	db, err := waybill.Open(ctx, c.Endpoints())
	require.NoError(t, err)
	defer db.Close()
	for range 4 {
		_, err = db.Put(ctx, []byte("k"), []byte("v"))
		require.NoError(t, err)
		_, err = db.Backup(ctx, chainURL, waybill.BackupOptions{})
		require.NoError(t, err)
	}
	store, err := blobs.Open(ctx, chainURL)
	require.NoError(t, err)
	catalog, err := archive.Load(ctx, store)
	require.NoError(t, err)
	require.NoError(t, store.Delete(ctx, catalog.Links()[2].Root[0].Object))
	_, err = db.Backup(ctx, chainURL, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrDamaged)
	_, err = db.Backup(ctx, chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)

	b := openTab(t)
	b.must("Page.navigate", object{"url": "http://" + listener.Addr().String() + "/backups"})
	b.awaitText("link 2 of chain 1 is damaged")
	b.await(`[...document.querySelectorAll(".timeline :is(.window, .failed)")].map(m => m.classList[1]).join() == "window,window,failed"`)
	require.Empty(t, b.complaints)
}
