package restore_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
)

// withOwnWays starts three nodes, each of which reaches the storage by a way that can fail alone.
func withOwnWays(t *testing.T) (c *cluster, ways []*blobtest.Faulty) {
	t.Parallel()
	blobs := blobtest.NewMemory().Faulty
	c = start(t, 3, blobs, func(cfg *server.Config) {
		ways = append(ways, blobtest.NewFaulty(blobs.Open))
		cfg.Blobs = ways[len(ways)-1].Open
	})
	c.write(numbered("k/", 100, 1, "v"))
	c.split("k/050")
	require.NoError(t, c.db.TransferLease(t.Context(), []byte("k/050"), 3))
	return c, ways
}

// node returns a connection to the node of an index, which then owns the jobs that are started over it.
func (c *cluster) node(i int) grpc.ClientConnInterface {
	router := c.KV(i).Router()
	conn, err := router.Conn(c.t.Context(), router.Node().Self)
	require.NoError(c.t, err)
	return conn
}

func TestJobsGoOnWithoutANodeThatCannotUseTheStorage(t *testing.T) {
	for name, refusal := range map[string]error{"stale key": api.Errorf(api.Code_PERMISSION_DENIED, "unknown key"), "no route": blobtest.Unreachable()} {
		t.Run(name, func(t *testing.T) {
			c, ways := withOwnWays(t)
			ways[2].SetFault(func(context.Context, blobtest.Call) error { return refusal })
			for _, owner := range []int{0, 2} {
				job, err := api.NewBackupsClient(c.node(owner)).StartBackup(t.Context(), &api.StartBackupRequest{Job: api.NewJobID(), Url: chainURL, Full: true})
				require.NoError(t, err)
				link, err := c.db.WaitBackup(c.patience(), waybill.JobID(job.Id), nil)
				require.NoError(t, err)
				require.Len(t, link.Without, 1)
				require.Regexp(t, "^on node 3: .*"+refusal.Error(), link.Without[0])
				_, notes := c.health()
				require.Contains(t, notes, "on node 3")
			}
			job, err := api.NewRestoresClient(c.node(2)).StartRestore(t.Context(), &api.StartRestoreRequest{
				Job: api.NewJobID(), Url: chainURL, AsOf: uint64(waybill.Latest), IntoPrefix: []byte("~"),
			})
			require.NoError(t, err)
			_, err = c.db.WaitRestore(c.patience(), waybill.JobID(job.Id), nil)
			require.NoError(t, err)
			require.Equal(t, c.record, c.scan("~"))

			ways[2].SetFault(nil)
			require.Empty(t, c.backUp().Without)
			_, notes := c.health()
			require.NotContains(t, notes, "on node 3")
		})
	}
}

func TestBackupThatNoNodeMayWriteFailsAndNamesOne(t *testing.T) {
	c, _ := withOwnWays(t)
	for _, prefix := range []string{"", "data/"} {
		c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
			if call.Op == blobtest.OpPut && strings.HasPrefix(call.Name, prefix) {
				return api.Errorf(api.Code_PERMISSION_DENIED, "unknown key")
			}
			return nil
		})
		_, err := c.db.Backup(c.patience(), chainURL, waybill.BackupOptions{})
		require.ErrorIs(t, err, waybill.ErrPermissionDenied)
		require.Regexp(t, `on node \d: .*unknown key`, err.Error())
	}
}
