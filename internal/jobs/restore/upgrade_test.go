package restore_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/node/server"
)

// lastRelease makes the nodes that start while old is set speak the last release's protocol versions.
func lastRelease(old *atomic.Bool) func(*server.Config) {
	old.Store(true)
	return func(cfg *server.Config) {
		if old.Load() {
			cfg.Protocol = protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.Oldest}
		}
	}
}

// I8, U3. The lost nodes are never replaced.
func TestImportsAreCheckedAfterARecoveryBeforeTheUpgradeHadEnded(t *testing.T) {
	var old atomic.Bool
	c := apart(t, lastRelease(&old))
	lose := c.lag(5)
	committed, held := c.hold(numbered("m/", 20, 1, "imported")), c.hold(numbered("n/", 20, 1, "imported"))
	_, err := c.db.CommitImport(t.Context(), committed)
	require.NoError(t, err)

	old.Store(false)
	lose()
	_, err = c.db.CommitImport(c.patience(), held)
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.ErrorIs(t, c.awaitState(committed, waybill.JobFailed).Err, waybill.ErrOutcomeUnknown)
	require.Empty(t, c.scan(""))
}
