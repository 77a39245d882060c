package restore_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
)

// B9. The file "owner" stays under the old key, which that node has.
func TestJobsGoOnWithoutANodeThatMissedAChangeOfTheKey(t *testing.T) {
	t.Parallel()
	const url, stale = chainURL + "?encrypt=true", 2
	oldKey, newKey := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	var changed atomic.Bool
	nodes := 0
	c := start(t, 3, blobtest.NewMemory().Faulty, func(cfg *server.Config) {
		index := nodes
		nodes++
		cfg.BackupKeys = func() ([][]byte, error) {
			if changed.Load() && index != stale {
				return [][]byte{newKey, oldKey}, nil
			}
			return [][]byte{oldKey}, nil
		}
	})
	c.write(numbered("k/", 100, 1, "v"))
	for _, owner := range []int{0, 0, stale} {
		job, err := api.NewBackupsClient(c.node(owner)).StartBackup(t.Context(), &api.StartBackupRequest{Job: api.NewJobID(), Url: url})
		require.NoError(t, err)
		_, err = c.db.WaitBackup(c.patience(), waybill.JobID(job.Id), nil)
		require.NoError(t, err)
		changed.Store(true)
	}
	job, err := api.NewRestoresClient(c.node(stale)).StartRestore(t.Context(), &api.StartRestoreRequest{
		Job: api.NewJobID(), Url: url, AsOf: uint64(waybill.Latest), IntoPrefix: []byte("~"),
	})
	require.NoError(t, err)
	_, err = c.db.WaitRestore(c.patience(), waybill.JobID(job.Id), nil)
	require.NoError(t, err)
	require.Equal(t, c.record, c.scan("~"))
}
