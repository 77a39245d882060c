package restore_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// B8: the next link will continue from this one, though its job never learnt that it exists.
func TestLinkOfAJobThatFailedWhilePublishingKeepsItsHistory(t *testing.T) {
	c := seeded(t, 1)
	var down atomic.Bool
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if down.Load() || calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, true)(call) {
			down.Store(true)
			return blobtest.Unreachable()
		}
		return nil
	})
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.Error(t, err)
	held := c.heldFrom()

	c.blobs.SetFault(nil)
	next, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 1, next.Link)
	require.Equal(t, next.Start, held)
	require.Equal(t, next.End, c.heldFrom())
}

// B9: a job must see what has taken the place of its manifest, even in a chain that is no longer the newest.
func TestBackupThatLostItsPlaceInAnOlderChainStartsOver(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	var held atomic.Bool
	reached, release := make(chan struct{}), make(chan struct{})
	c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false)(call) && held.CompareAndSwap(false, true) {
			close(reached)
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return nil
	})
	slow, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	<-reached
	c.backUp()
	full, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)
	close(release)

	link, err := c.db.WaitBackup(t.Context(), slow, nil)
	require.NoError(t, err)
	require.Equal(t, []uint32{full.Chain, 1}, []uint32{link.Chain, link.Link})
}
