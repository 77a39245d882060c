package rescue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/test/known"
)

// S7, in all of this file.

func (c *cluster) awaitApplied(link waybill.Link) {
	for status := must(c.db.Standby(c.ctx)); status.Applied < link.End; status = must(c.db.Standby(c.ctx)) {
		require.NotErrorIs(c.t, status.Problem, waybill.ErrRefused, "the standby has stopped: %v", status.Problem)
		time.Sleep(poll)
	}
}

func TestRecoveredStandbyGoesOnFollowing(t *testing.T) {
	c := start(t, 3)
	p := c.startPrimary()
	c.follow(p)
	first := must(c.db.Standby(c.ctx)).Applied
	must(p.Exec(c.ctx, payment(2)))
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
	// The job knows of that link, and the survivor's range of users' keys does not.
	c.lag(keys.User(key(2)), first)
	c.alter(span.Key(keys.User(key(2))), func(store *server.Stopped, m command.Machine) {
		m.State = m.State.WithStandby(func(s *command.Standby) { s.Complete, s.Shown = uint64(first), uint64(first) })
		require.NoError(t, store.Engine.Remove(span.Key(keys.User(key(2))), replica.Locals(m)...))
	})
	c.rescue(2, 3)

	must(p.Exec(c.ctx, payment(3)))
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
	must(c.db.PromoteStandby(c.ctx, waybill.PromoteOptions{}))
	require.Equal(t, must(p.Fingerprint(c.ctx, waybill.Span{})), c.sum())
}

func TestStandbyThatLostAWholeRangeGoesOnFollowing(t *testing.T) {
	if known.Issue(t, "A standby that loses a whole range does not go on", `the standby has stopped: .*is not where job`) {
		return
	}
	c := start(t, 3)
	p := c.startPrimary()
	require.NoError(t, c.db.Split(c.ctx, key(1)))
	c.follow(p)
	c.Stop(0)
	c.dropReplica(0, key(1))
	c.rescue(2, 3)
	c.awaitApplied(must(p.Backup(c.ctx, p.url, waybill.BackupOptions{})))
}
