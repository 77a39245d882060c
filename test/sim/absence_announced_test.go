package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A stop by SIGTERM announces nothing: a machine that is terminated for good gets that too.
func TestOperatorAnnouncesAnAbsenceThatHasBegun(t *testing.T) {
	onStage(t, 4, func(s stage) {
		s.fillTables()
		s.set("dead_after_size", "1KiB")
		time.Sleep(5 * time.Second) // Its size is gossiped.
		s.terminate(s.node(3))
		time.Sleep(30 * time.Second)
		require.Regexp(s.t, `awaited for up to 30m0s .* 'waybill node drain 3'`, s.status().Notes)
		require.NoError(s.t, s.db.Drain(s.within(patience), 3))
		require.Regexp(s.t, "Node 3 was drained, so it is awaited for 5h0m0s", s.status().Notes)
	})
}
