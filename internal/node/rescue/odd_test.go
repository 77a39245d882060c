package rescue_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// planFromAnOddReplica leaves only node 1, whose value of key 5 has been found wrong. It also returns a backup from before that.
func planFromAnOddReplica(t *testing.T) (c *cluster, plan *rescue.Plan, url string) {
	c = start(t, 3)
	c.awaitHealth()
	rows := waybill.NewTxn()
	for i := range 10 {
		rows.Put(key(i), make([]byte, 100))
	}
	written := must(c.db.Exec(c.ctx, rows)).Timestamp
	endpoint, _ := s3test.Serve(t)
	url = "s3://backups/ledger?endpoint=" + endpoint
	must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
	require.Empty(t, c.differences()) // All have then applied the write.
	c.Stop(0)
	store := must(server.OpenStopped(c.Disk(0), servertest.Dir))
	batch := store.Engine.NewBatch()
	batch.Put(keys.User(key(5)), hlc.Timestamp(written), []byte("wrong"))
	require.NoError(t, batch.Commit())
	batch.Close()
	require.NoError(t, store.Engine.Flush())
	require.NoError(t, store.Close())
	c.Restart(0)
	require.Len(t, c.differences(), 1)
	for i := range 3 {
		c.Stop(i)
	}
	plan = c.plan([]*rescue.Survey{must(server.Survey(c.Disk(0), servertest.Dir))}, 2, 3)
	require.Contains(t, strings.Join(plan.Advice(hlc.Format), "\n"), `is odd: a majority has agreed against its rows among the keys from "k/000`)
	require.ErrorContains(t, server.Apply(c.ctx, plan, c.Disk(0), servertest.Dir), "--odd-rows")
	return c, plan, url
}

func (c *cluster) differences() []waybill.Difference {
	return must(c.db.CheckRanges(c.ctx, waybill.Between(key(4), key(7)), waybill.CheckOptions{})).Differences
}

func (c *cluster) startNode1With(plan *rescue.Plan) {
	require.NoError(c.t, server.Apply(c.ctx, plan, c.Disk(0), servertest.Dir))
	c.SetAlone(0)
	c.Launch(0)
	c.AwaitReady(0)
}

func TestOddRowsAreDroppedForARestore(t *testing.T) {
	c, plan, url := planFromAnOddReplica(t)
	keeping := plan.ID()
	require.NoError(t, plan.DropOddRows())
	require.NotEqual(t, keeping, plan.ID())
	require.ErrorContains(t, plan.ChooseWhole(), "no replica left")
	c.startNode1With(plan)

	_, err := c.db.Get(c.ctx, key(5))
	require.ErrorIs(t, err, waybill.ErrNotFound)
	require.Len(t, must(c.db.Get(c.ctx, key(0))), 100)
	require.Len(t, must(c.db.Get(c.ctx, key(9))), 100)
	for _, change := range plan.Changes {
		if s := waybill.Between(keys.Bare(change.Span.Start), keys.Bare(change.Span.End)); change.From == nil {
			must(c.db.Restore(c.ctx, url, waybill.RestoreOptions{AsOf: waybill.Latest, Span: &s}))
		}
	}
	require.Equal(t, must(must(waybill.OpenArchive(c.ctx, url)).Fingerprint(c.ctx, waybill.Latest, nil)), c.sum())
}

func TestOddRowsAreServedOnTheOperatorsWord(t *testing.T) {
	c, plan, _ := planFromAnOddReplica(t)
	plan.KeepOddRows()
	c.startNode1With(plan)
	require.Equal(t, "wrong", string(must(c.db.Get(c.ctx, key(5)))))
}

func TestStatusForgetsAnOddReplicaThatARecoveryHasDealtWith(t *testing.T) {
	t.Parallel()
	for _, choice := range []string{"drop", "keep"} {
		t.Run(choice, func(t *testing.T) {
			c, plan, _ := planFromAnOddReplica(t)
			if choice == "drop" {
				require.NoError(t, plan.DropOddRows())
			} else {
				plan.KeepOddRows()
			}
			c.startNode1With(plan)
			must(c.db.BackupSchedules(c.ctx)) // The cluster's own tables can now be read.
			require.Eventually(t, func() bool {
				status, err := c.db.Status(c.ctx)
				return err == nil && !strings.Contains(strings.Join(status.Problems, "\n"), "differs")
			}, servertest.Patience, 50*time.Millisecond)
		})
	}
}
