package restore_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/node/server"
)

// B8, B9.
func TestScheduleWithRareFullBackupsMergesItsChainAndKeepsTwoMerges(t *testing.T) {
	c := seeded(t, 1, func(cfg *server.Config) { cfg.Limits.Backup.MergeEvery = 2 * time.Second })
	c.backUp()
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: time.Hour})
	var moments []moment
	for round := range 4 {
		c.write(numbered("k/", 200, 1, fmt.Sprint("a value of round ", round)))
		m := c.now("")
		moments = append(moments, m)
		c.eventually("a merge of the whole chain", func() bool {
			plan, err := c.catalog().Plan(chain.Latest, nil)
			return err == nil && plan.AsOf > uint64(m.at) && archive.Weight(plan.Layers) < 200*50
		})
	}
	c.eventually("the deletion of the first merges", func() bool { return len(c.objects(chain.MergedPrefix)) == 2 })
	_, err := c.db.RemoveBackupSchedule(t.Context(), chainURL)
	require.NoError(t, err)
	c.eventually("the last job's end", func() bool { _, notes := c.health(); return !strings.Contains(notes, "is running") })
	require.Len(t, c.catalog(), 1)
	c.requireNoWaste()
	_, err = archive.Verify(t.Context(), c.store(chainURL))
	require.NoError(t, err)
	c.requireRestores(moments...)
}

func TestScheduleLeavesItToAFullBackupThatComesSoon(t *testing.T) {
	c := seeded(t, 1, func(cfg *server.Config) { cfg.Limits.Backup.MergeEvery = 6 * time.Second })
	c.backUp()
	c.write(numbered("k/", 200, 1, "another value"))
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: 8 * time.Second})
	c.eventually("the next full backup", func() bool { return len(c.catalog()) > 1 })
	require.Empty(t, c.objects(chain.MergedPrefix))
}

// Bug 4249. The job that follows a failed one has nothing left to merge.
func TestScheduleDeletesOutdatedMergesThatAFailedJobHasLeft(t *testing.T) {
	c := seeded(t, 1, func(cfg *server.Config) { cfg.Limits.Backup.MergeEvery = time.Second })
	c.backUp()
	var refused atomic.Bool
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpDelete && strings.HasPrefix(call.Name, chain.MergedPrefix) && refused.CompareAndSwap(false, true) {
			return api.Errorf(api.Code_PERMISSION_DENIED, "no right to delete")
		}
		return nil
	})
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: time.Hour})
	for round := range 3 {
		c.write(numbered("k/", 200, 1, fmt.Sprint("a value of round ", round)))
		written := c.now("").at
		c.eventually("a merge of the whole chain", func() bool {
			plan, err := c.catalog().Plan(chain.Latest, nil)
			return err == nil && plan.AsOf > uint64(written) && archive.Weight(plan.Layers) < 200*50
		})
	}
	c.eventually("the deletion of the first merge", func() bool {
		return refused.Load() && len(c.objects(chain.MergedPrefix)) == 2 && len(c.objects(chain.OutdatedPrefix)) == 0
	})
	require.NoError(t, failureOf(archive.Verify(t.Context(), c.store(chainURL))))
}
