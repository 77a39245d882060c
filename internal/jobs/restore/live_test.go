package restore_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
)

// requireChainMatchesCluster compares what the chain and the cluster itself say of each time.
func (c *cluster) requireChainMatchesCluster(times ...waybill.Timestamp) {
	ctx, store := c.t.Context(), c.store(chainURL)
	catalog, err := archive.Load(ctx, store)
	require.NoError(c.t, err)
	for _, at := range times {
		live, backedUp := state{}, state{}
		for row, err := range c.db.AsOf(at).Scan(ctx, waybill.Span{}) {
			require.NoError(c.t, err)
			live[string(row.Key)] = string(row.Value)
		}
		plan, err := catalog.Plan(uint64(at), nil)
		require.NoError(c.t, err)
		for e, err := range archive.State(ctx, store, plan) {
			require.NoError(c.t, err)
			backedUp[string(keys.Bare(e.Key))] = string(e.Value)
		}
		require.Equal(c.t, live, backedUp, "at %d", at)
	}
}

// B1: the ranges have voted before the backup picks its end, and the status table is set only after that.
func TestCommitRecordedAfterTheLinksEndStillCounts(t *testing.T) {
	t.Parallel()
	// No job drives these votes, so the mender would take them back.
	c := start(t, 1, s3test.Start(t), func(cfg *server.Config) { cfg.Limits.Ingest.MendEvery = time.Hour })
	c.split("m/")
	c.backUp()
	c.write(numbered("a/", 50, 1, "exported while the import's range waits"))
	job := c.hold(numbered("m/", 20, 1, "imported"))
	rows := keys.UserSpan([]byte("m/000"), []byte("m/019\x00"))
	for _, step := range []wire.ImportStep_Step{wire.ImportStep_RECONCILE, wire.ImportStep_PROMISE} {
		_, err := c.KV(0).Router().Do(t.Context(), &wire.Request{Key: rows.Start, End: rows.End, ImportStep: &wire.ImportStep{Import: uint64(job), Step: step}})
		require.NoError(t, err)
	}
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	c.eventually("the link's end", func() bool {
		backup, err := c.db.Job(t.Context(), id)
		return err == nil && strings.HasPrefix(backup.Progress.Phase, "recording the link")
	})
	committed, err := c.db.CommitImport(t.Context(), job)
	require.NoError(t, err)
	link, err := c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)

	catalog, err := archive.Load(t.Context(), c.store(chainURL))
	require.NoError(t, err)
	require.Equal(t, uint64(committed), catalog[0].Last().Ledger[0].Committed)
	c.requireChainMatchesCluster(link.End)
}

// P7: backups run back to back while transactions, imports, splits and lease moves go on around them.
func TestChainMatchesTheClusterAtEveryDecisionUnderTraffic(t *testing.T) {
	t.Parallel()
	c := start(t, 3, s3test.Start(t))
	c.split("k/010", "m/", "m/010")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var background errgroup.Group
	repeat := func(step func(n int) error) {
		background.Go(func() (err error) {
			for n := 0; ctx.Err() == nil && err == nil; n++ {
				err = step(n)
			}
			return err
		})
	}
	pick := func(prefix string) []byte { return fmt.Appendf(nil, "%s%03d", prefix, rand.IntN(20)) }
	var ends, decisions []waybill.Timestamp
	repeat(func(int) error {
		link, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
		ends = append(ends, link.End)
		return err
	})
	repeat(func(n int) error {
		_, err := c.db.Exec(t.Context(), waybill.NewTxn().Put(pick("k/"), fmt.Append(nil, n)).Delete(pick("z/")).Put(append(pick("z/"), '+'), nil))
		return err
	})
	repeat(func(n int) error {
		if n%4 == 0 {
			return c.db.Split(t.Context(), pick("m/"))
		}
		return c.db.TransferLease(t.Context(), pick([]string{"k/", "m/"}[n%2]), 1+rand.IntN(3))
	})
	for n := range 12 {
		job := c.hold(numbered("m/", 20, 1+n%5, fmt.Sprint("import ", n)))
		decisions = append(decisions, c.now("").at)
		if n%2 == 0 {
			require.NoError(t, c.db.AbortImport(t.Context(), job))
			decisions = append(decisions, c.now("").at)
			continue
		}
		at, err := c.db.CommitImport(t.Context(), job)
		require.NoError(t, err)
		decisions = append(decisions, at-1, at)
	}
	stop()
	require.NoError(t, background.Wait())
	c.requireChainMatchesCluster(slices.Concat(decisions, ends[:min(len(ends), 30)], []waybill.Timestamp{c.backUp().End})...)
}
