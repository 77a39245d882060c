package member

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Bug 2303, W4.
func TestNodeThatJoinsAfterACutConfirmsNoRevocation(t *testing.T) {
	simulate(t, 4, func(t *testing.T, w *world, nodes []*node) {
		nodes[2].side.Store(1)
		nodes[3].side.Store(1)
		w.start(5, "5", vfs.NewMem(), "1")
		time.Sleep(time.Minute)
		leased, _ := nodes[3].Standing()
		require.True(t, leased)
		require.ErrorContains(t, nodes[0].SpreadRevocations(t.Context()), "half of the cluster")
	})
}
