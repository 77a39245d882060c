package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/server"
)

// X6. This is a restore of all keys, to a time before the payment, whose job has got no further than its commit.
func TestRepeatAppliesAsSoonAsARestoreHasCommitted(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty, func(cfg *server.Config) { cfg.Limits.Ingest.MendEvery = time.Hour })
	c.exec(pay("invoice"))
	c.write(state{"paid": ""})
	protocol, id := ingest.New(c.KV(0), ingest.Limits{}), api.NewJobID()
	require.NoError(t, protocol.Begin(t.Context(), id, keys.BackedUp, wire.ImportStep_RESERVE))
	_, err := protocol.Commit(t.Context(), id)
	require.NoError(t, err)

	for range 2 {
		c.exec(pay("invoice"))
		require.Equal(t, state{"paid": "100"}, c.scan(""))
	}
}
