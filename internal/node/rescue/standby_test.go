package rescue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// primary is another cluster, and the URL of its backup.
type primary struct {
	*waybill.DB
	url string
}

func (c *cluster) startPrimary() primary {
	endpoint, _ := s3test.Serve(c.t)
	db := must(waybill.Open(c.ctx, servertest.Start(c.t, 1).Endpoints()))
	c.t.Cleanup(func() { db.Close() })
	return primary{db, "s3://backups/ledger?endpoint=" + endpoint}
}

// follow returns once the cluster is a standby, and its first node has the primary's first payment.
func (c *cluster) follow(p primary) waybill.JobID {
	c.stopThird()
	must(p.Exec(c.ctx, payment(1)))
	link := must(p.Backup(c.ctx, p.url, waybill.BackupOptions{}))
	job := must(c.db.StartStandby(c.ctx, p.url))
	for must(c.db.Standby(c.ctx)).Applied < link.End {
		time.Sleep(poll)
	}
	return job
}

type noGossip struct{}

func (noGossip) Policy() *wire.Policy { return &wire.Policy{} }

// S9: the survivor was away during the promotion. It had heard of that, but not caught up, when the others were lost.
func TestSurvivorThatMissedAPromotionTakesWrites(t *testing.T) {
	t.Parallel()
	for name, whole := range map[string]bool{"whole": true, "partial": false} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 3)
			p := c.startPrimary()
			job := c.follow(p)
			applied, behind := must(c.db.Standby(c.ctx)).Applied, c.CopyDisk(0)
			must(p.Exec(c.ctx, payment(2)))
			must(p.Backup(c.ctx, p.url, waybill.BackupOptions{}))
			must(c.db.PromoteStandby(c.ctx, waybill.PromoteOptions{Mode: waybill.Drill}))

			store := must(server.OpenStopped(behind, servertest.Dir))
			heard := must(store.LoadMembers())
			heard.Policy = must(policy.Read(c.ctx, c.KV(0), noGossip{}))
			require.NoError(t, member.Save(behind, store.Members, heard))
			require.NoError(t, store.Close())
			c.SetDisk(0, behind)
			c.whole = whole
			plan := c.rescue(2, 3)
			require.EqualValues(t, applied, plan.Whole)
			require.ErrorContains(t, plan.ChoosePartial(false), "could apply twice")

			for _, i := range []int{1, 2} {
				c.pay(i)
				require.Equal(t, "1", string(must(c.db.Get(c.ctx, key(i)))))
			}
			must(c.db.WaitJob(c.ctx, job, nil))
		})
	}
}

// S9: the revert could never write, and no node would serve again.
func TestStandbyIsRefusedAWholeRecovery(t *testing.T) {
	c := start(t, 3)
	c.follow(c.startPrimary())
	require.ErrorContains(t, c.planFor(2, 3).ChooseWhole(), "is a standby")
}

// X7: the survivor has a restored write, which has no receipt, but its replica of the own IDs missed the restore.
func TestRepeatOfARestoredCommitWhoseOutcomeIsLostAppliesOnce(t *testing.T) {
	c := start(t, 3)
	p := c.startPrimary()
	c.stopThird()
	paid := must(p.Exec(c.ctx, payment(1))).Timestamp
	must(p.Backup(c.ctx, p.url, waybill.BackupOptions{}))
	must(c.db.Restore(c.ctx, p.url, waybill.RestoreOptions{AsOf: waybill.Latest}))
	for range 3 {
		c.put(key(2), "later")
	}
	c.lag(keys.Txn("1"), paid)
	require.NoError(t, c.planFor(2, 3).ChoosePartial(false), "the range still knows of the restore")
	c.alter(keys.Txns, func(store *server.Stopped, m command.Machine) {
		m.State.Imports = nil
		require.NoError(t, replica.CommitLocals(store.Engine, replica.Locals(m)))
	})

	plan := c.planFor(2, 3)
	require.ErrorContains(t, plan.ChoosePartial(false), "could apply twice")
	require.NoError(t, plan.ChoosePartial(true))
	c.whole = true
	c.rescue(2, 3)
	c.pay(1)
	require.Equal(t, "1", string(must(c.db.Get(c.ctx, key(1)))))
}

// S11: the revert could never read its time, and no node would serve again.
func TestWholeTimeIsOneThatAPromotedStandbyCanRead(t *testing.T) {
	c := start(t, 3)
	p := c.startPrimary()
	narrow := must(p.Backup(c.ctx, p.url, waybill.BackupOptions{Span: new(waybill.Prefix("k/"))}))
	c.follow(p)
	must(p.Put(c.ctx, []byte("late"), []byte("row")))
	must(p.Backup(c.ctx, p.url, waybill.BackupOptions{Span: new(waybill.Prefix("late"))}))
	promoted := must(c.db.PromoteStandby(c.ctx, waybill.PromoteOptions{Mode: waybill.Drill}))
	c.put(key(2), "own")
	c.lag(keys.User(key(3)), narrow.End)
	require.ErrorContains(t, c.planFor(2, 3).ChooseWhole(), "no longer reaches back")

	c.alter(keys.Users, func(store *server.Stopped, m command.Machine) {
		m.Progress.Floor = uint64(promoted) + 1
		require.NoError(t, replica.CommitLocals(store.Engine, replica.Locals(m)))
	})
	require.EqualValues(t, promoted, c.planFor(2, 3).Whole)
	c.whole = true
	c.rescue(2, 3)
	require.Equal(t, must(p.Fingerprint(c.ctx, waybill.Span{})), c.sum())
}
