package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// S13, R20: the revert would be refused, and no node would serve again.
func TestFencedPrimaryIsRecoveredAndStaysFenced(t *testing.T) {
	c := start(t, 3)
	standby := c.startPrimary()
	c.put(key(1), "kept")
	whole := c.pay(2)
	want := c.sum()
	c.put(key(1), "reverted")
	must(c.db.Backup(c.ctx, standby.url, waybill.BackupOptions{}))
	must(standby.StartStandby(c.ctx, standby.url))
	must(standby.PromoteStandby(c.ctx, waybill.PromoteOptions{Mode: waybill.Switch}))
	c.awaitHealth()

	c.applyWhole(*c.planFor(2, 3), whole)
	c.SetAlone(0)
	c.Launch(0)
	c.AwaitReady(0)
	db := must(waybill.Open(c.ctx, c.Endpoints()[:1]))
	defer db.Close()
	require.Equal(t, want, must(db.Fingerprint(c.ctx, waybill.Span{})))
	_, err := db.Put(c.ctx, key(1), nil)
	require.ErrorIs(t, err, waybill.ErrReadOnly)
}
