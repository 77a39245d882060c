package restore_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// B10. The first backup waits with its manifest, while its rivals get as far one by one.
func TestBackupsThatPileUpDoNotCutTheChain(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	var arrived atomic.Int64
	first, others := make(chan struct{}), make(chan struct{})
	c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if call.Op != blobtest.OpPutIfAbsent || call.Applied || !strings.HasPrefix(call.Name, chain.LinksPrefix) {
			return nil
		}
		turn := others
		if arrived.Add(1) == 1 {
			turn = first
		}
		select {
		case <-turn:
			return nil
		case <-ctx.Done():
			return blobtest.Unreachable()
		}
	})
	var jobs []waybill.JobID
	for n := range int64(12) {
		id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
		require.NoError(t, err)
		jobs = append(jobs, id)
		c.eventually("another manifest", func() bool { return arrived.Load() > n })
	}
	close(first)
	_, err := c.db.WaitBackup(c.patience(), jobs[0], nil)
	require.NoError(t, err)
	close(others)
	for _, id := range jobs {
		link, err := c.db.WaitBackup(c.patience(), id, nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, link.Chain, link.Reason)
	}
	require.EqualValues(t, len(jobs)+1, c.backUp().Link)
}
