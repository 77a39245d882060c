package rescue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func payment(i int) *waybill.Txn { return waybill.NewTxn().WithID(fmt.Sprint(i)).Add(key(i), 1) }

func (c *cluster) pay(i int) waybill.Timestamp { return must(c.db.Exec(c.ctx, payment(i))).Timestamp }

func (c *cluster) requireRefused(i int) {
	c.t.Helper()
	_, err := c.db.Exec(c.ctx, payment(i))
	require.ErrorIs(c.t, err, waybill.ErrTooOld)
	require.Equal(c.t, waybill.TxnUnknown, must(c.db.TxnStatus(c.ctx, fmt.Sprint(i))).State)
}

// backUp begins a chain, and returns what adds a link and then restores all keys as of a time.
func (c *cluster) backUp() (restore func(waybill.Timestamp)) {
	endpoint, _ := s3test.Serve(c.t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
	return func(asOf waybill.Timestamp) {
		must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
		must(c.db.Exec(c.ctx, waybill.NewTxn().Delete(key(0)).Delete(key(1)).Delete(key(2))))
		must(c.db.Restore(c.ctx, url, waybill.RestoreOptions{AsOf: asOf}))
	}
}

// X7: the survivor has the write, but its replica of the own IDs never got the outcome.
func TestRepeatOfACommitWhoseOutcomeIsLostIsRefused(t *testing.T) {
	t.Parallel()
	for name, whole := range map[string]bool{"whole": true, "partial": false} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 3, func(cfg *server.Config) { cfg.Limits.PageBytes = 512 })
			restore := c.backUp()
			c.stopThird()
			kept := c.pay(0)
			for i := range 10 { // Their receipts fill several pages.
				c.pay(10 + i)
				must(c.db.Delete(c.ctx, key(10+i)))
			}
			paid := c.pay(1)
			c.lag(keys.Txn("1"), kept)
			if whole {
				c.applyWhole(*c.planFor(2, 3), paid)
				c.SetAlone(0)
				c.Restart(0)
			} else {
				c.rescue(2, 3)
			}

			check := func() {
				c.requireRefused(1)
				require.Equal(t, kept, c.pay(0))
				require.Greater(t, c.pay(2), paid, "a new ID is served")
				for i := range 3 {
					require.Equal(t, "1", string(must(c.db.Get(c.ctx, key(i)))))
				}
			}
			check()
			restore(paid)
			check()
		})
	}
}

// X7: the state just after the commit lacks its write, though the refusal was written later.
func TestGoingBackIntoARecoveryKeepsItsRefusals(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"restore", "recovery"} {
		t.Run(by, func(t *testing.T) {
			c := start(t, 3)
			restore := c.backUp()
			c.stopThird()
			kept, paid := c.pay(0), c.pay(1)
			c.lag(keys.User(key(1)), kept)
			c.rescue(2, 3)
			if by == "restore" {
				restore(paid)
			} else {
				c.Wipe(1)
				c.Wipe(2)
				c.Admit(1, 2)
				c.AwaitReady(1)
				c.AwaitReady(2)
				c.awaitHealth()
				c.applyWhole(*c.planFor(2, 3), paid)
				c.SetAlone(0)
				c.Restart(0)
			}
			c.requireRefused(1)
			require.Equal(t, kept, c.pay(0))
		})
	}
}

// R20: a restore or a standby that ended with such a link would have half of the revert.
func TestNoLinkEndsDuringARecovery(t *testing.T) {
	c := start(t, 3)
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	c.stopThird()
	whole, want, undone := c.pay(0), c.sum(), waybill.NewTxn()
	for i := range 20_000 {
		undone.Put(key(1+i), nil)
	}
	must(c.db.Exec(c.ctx, undone))
	must(c.db.SetBackupSchedule(c.ctx, waybill.BackupSchedule{URL: url, Every: time.Second, FullEvery: time.Hour}))
	plan := c.planFor(2, 3)
	stopped := time.Now()
	time.Sleep(time.Second) // A backup is due at the start.
	c.applyWhole(*plan, whole)
	c.SetAlone(0)
	c.Restart(0)

	require.Eventually(t, func() bool {
		return must(c.db.BackupSchedules(c.ctx))[0].Covered.Time().After(stopped)
	}, servertest.Patience, 10*time.Millisecond)
	archive := must(waybill.OpenArchive(c.ctx, url))
	for _, link := range archive.Links() {
		if link.End.Time().After(stopped) {
			require.Equal(t, want, must(archive.Fingerprint(c.ctx, link.End, nil)))
		}
	}
}
