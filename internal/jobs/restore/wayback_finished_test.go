package restore_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
)

// Bug 4245: a copy of the disks from before the upgrade has the first import, and an earlier release still starts on it.
func TestAbortAfterAnUpgradeIsLeftOnlyForImportsFromBeforeIt(t *testing.T) {
	var upgraded atomic.Bool
	c := seeded(t, 3, func(cfg *server.Config) {
		if !upgraded.Load() {
			beforeUpgrade(cfg)
		}
	})
	c.backUp()
	earlier := c.hold(state{"m/1": "v"})
	upgraded.Store(true)
	for node := range 3 {
		c.Stop(node)
		c.Restart(node)
		c.awaitProblem("")
	}
	c.eventually("the upgrade is finished", func() bool { return failureOf(c.db.FinishUpgrade(t.Context())) == nil })
	require.Empty(t, c.objects("aborted/"), "the import is still held")
	require.NoError(t, c.db.AbortImport(t.Context(), c.hold(state{"n/1": "v"})))
	require.NoError(t, c.db.AbortImport(t.Context(), earlier))
	require.Equal(t, []string{fmt.Sprint("aborted/", earlier)}, c.objects("aborted/"))
}
