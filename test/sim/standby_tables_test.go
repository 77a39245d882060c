package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// R2, S2, S5.
func TestStandbysTablesStayHiddenThroughCrashesAndGoAtThePromotion(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		crashAll := func() {
			for _, m := range site.machines {
				m.crash()
			}
			for _, m := range site.machines {
				m.start(0)
			}
			require.NoError(t, site.awaitHealth())
		}
		primary.fillRows("first")
		applied := primary.link(waybill.BackupOptions{}).End
		site.follow()
		site.awaitApplied(applied)

		var half []byte
		for i := range 600 {
			half = rows.Append(half, rows.Entry{Key: keys.User(fmt.Appendf(nil, "new/%03d", i)), Value: make([]byte, 40), Timestamp: uint64(applied) + 1})
		}
		before := probe.Counts()["standby_stored_versions_as_a_table"]
		require.NoError(t, site.step(span.Prefix(keys.User([]byte("new/"))), &wire.ImportStep{Step: wire.ImportStep_MIRROR, Timestamp: uint64(applied) + 1, Block: half}))
		require.Greater(t, probe.Counts()["standby_stored_versions_as_a_table"], before)
		time.Sleep(100 * time.Millisecond)
		crashAll()
		require.Equal(t, primary.fingerprint(applied), site.fingerprint(0))

		require.Equal(t, applied, site.promote(waybill.PromoteOptions{Mode: waybill.Drill}))
		crashAll() // The logs may bring the table back, and must then erase it again.
		site.requireTookOver(primary, applied)
		site.compareReplicas()
	})
}
