package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// sent commits a put under a generated ID, and returns what a client does when the answer is lost.
func (c *cluster) sent(k []byte) (resend func() error) {
	commit := &wire.Commit{
		Id:  &wire.TxnID{Anchor: keys.User(k), Born: must(c.KV(0).Router().Now(c.ctx)), Nonce: 1},
		Txn: &wire.Txn{Writes: []*wire.Write{{Key: keys.User(k), Value: []byte("v")}}},
	}
	resend = func() error {
		_, err := c.KV(0).Router().Commit(c.ctx, commit.CloneVT())
		return err
	}
	require.NoError(c.t, resend())
	return resend
}

// X7
func TestNothingThatARecoveryUndidIsAcknowledged(t *testing.T) {
	c := start(t, 3)
	c.Stop(2) // so that node 1 gets every write
	resendKept, keptJob := c.sent(key(0)), c.holdImport("kept")
	must(c.db.CommitImport(c.ctx, keptJob))
	whole := must(c.db.Put(c.ctx, key(1), nil))
	resend, job := c.sent(key(2)), c.holdImport("undone")
	must(c.db.CommitImport(c.ctx, job))
	undone := must(c.db.Exec(c.ctx, waybill.NewTxn().Put(key(3), nil)))
	c.applyWhole(*c.planFor(2, 3), whole)
	c.SetAlone(0)
	c.Restart(0)

	require.NoError(t, c.db.Split(c.ctx, key(2), key(3)))
	require.NoError(t, c.db.Merge(c.ctx, key(3)))
	require.ErrorIs(t, resend(), waybill.ErrAborted)
	_, err := c.db.TxnStatus(c.ctx, undone.ID)
	require.ErrorIs(t, err, waybill.ErrTooOld, "a recovered range calls nothing from before then aborted")
	_, err = c.db.CommitImport(c.ctx, job)
	require.ErrorContains(t, err, "a recovery has undone")

	require.NoError(t, resendKept())
	must(c.db.CommitImport(c.ctx, keptJob))
}

// X7
func TestCommitThatMayShowInPartIsNotAcknowledged(t *testing.T) {
	c := start(t, 3)
	c.Stop(2)
	resendWhole := c.sent(key(0))
	whole := must(c.db.Put(c.ctx, key(1), nil))
	resend := c.sent(key(2))
	plan := c.planFor(2, 3)
	plan.Whole = uint64(whole)
	c.apply(plan, 0)
	c.SetAlone(0)
	c.Restart(0)

	require.ErrorIs(t, resend(), waybill.ErrTooOld)
	require.NoError(t, resendWhole())
}
