package rescue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/known"
)

func TestRecoveredStandbyGoesOnFollowing(t *testing.T) {
	if known.Issue(t, "A standby that loses a majority does not go on", `the standby has stopped: .*is not where job`) {
		return
	}
	c := start(t, 3)
	p := c.startPrimary()
	c.follow(p)
	c.rescue(2, 3)
	link := must(p.Backup(c.ctx, p.url, waybill.BackupOptions{}))
	for status := must(c.db.Standby(c.ctx)); status.Applied < link.End; status = must(c.db.Standby(c.ctx)) {
		require.NotErrorIs(t, status.Problem, waybill.ErrRefused, "the standby has stopped: %v", status.Problem)
		time.Sleep(poll)
	}
}
