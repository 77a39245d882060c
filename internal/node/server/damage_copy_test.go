package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// With the second node drained, the lease has nowhere to go until the third has caught up.
func TestDamagedHolderItselfGetsAFollowerPastTheEntry(t *testing.T) {
	t.Parallel()
	r := &rotten{cluster: connect(t, servertest.Start(t, 3, func(cfg *server.Config) { cfg.Limits.LogCacheBytes = 1 }))}
	r.awaitHealthy()
	require.NoError(t, r.db.Drain(r.ctx, 2))
	r.Stop(2)
	r.lend(0)
	r.fill(5 << 20) // That is more than a leader sends to a follower that does not answer.
	const text = "the absent follower needs this entry"
	r.put(text)
	r.put(text + ", and this")
	r.flipIn("log", ".seg", []byte(text))
	r.Restart(2)
	r.awaitLife(0, 1)
	r.requireServedBy(2, text+", and this")
}
