package restore_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// hungProcessError is what a store gives whose credential_process has hung.
type hungProcessError struct{ error }

func (e hungProcessError) Unwrap() error          { return e.error }
func (hungProcessError) TakesUpTo() time.Duration { return 20 * time.Second }

// B9.
func TestJobWaitsForAnotherNodeToFetchItsKey(t *testing.T) {
	c, ways := withOwnWays(t)
	ways[2].SetFault(func(context.Context, blobtest.Call) error { return hungProcessError{blobtest.Unreachable()} })
	for _, way := range ways[:2] {
		var hasKey atomic.Bool
		way.SetFault(func(ctx context.Context, _ blobtest.Call) error {
			if !hasKey.Swap(true) {
				pace.Sleep(ctx, 3*time.Second)
			}
			return nil
		})
	}
	job, err := api.NewBackupsClient(c.node(2)).StartBackup(t.Context(), &api.StartBackupRequest{Job: api.NewJobID(), Url: chainURL})
	require.NoError(t, err)
	_, err = c.db.WaitBackup(c.patience(), waybill.JobID(job.Id), nil)
	require.NoError(t, err)
}
