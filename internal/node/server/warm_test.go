package server_test

import (
	"crypto/rand"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
)

// restartWarming restarts the first of three nodes, which takes many seconds to read its indexes.
func restartWarming(t *testing.T) cluster {
	var slow atomic.Bool
	c := start(t, 3, func(cfg *server.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileReadAt && calledBy("lsm.(*DB).Warm") {
				time.Sleep(3 * time.Second)
			}
			return nil
		}))
		cfg.Limits.MemTableBytes = 64 << 10
	})
	t.Cleanup(func() { slow.Store(false) })
	c.awaitHealthy()
	for i := range 24 {
		require.NoError(t, c.db.Split(c.ctx, fmt.Appendf(nil, "r%03d", i)))
		_, err := c.db.Put(c.ctx, fmt.Appendf(nil, "r%03d", i), noise(300<<10))
		require.NoError(t, err)
	}
	c.put("v")
	c.awaitNode(2, func(n waybill.Node) bool { return n.Leases > 0 })
	c.Stop(0)
	slow.Store(true)
	c.Restart(0)
	c.awaitNode(0, isWarming)
	return c
}

func isWarming(n waybill.Node) bool { return n.SlowCause == "warming" }

func calledBy(function string) bool { return strings.Contains(string(debug.Stack()), function) }

func noise(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value)
	return value
}

func TestARestartedNodeTakesLeasesOnceItHasReadItsIndexes(t *testing.T) {
	c := restartWarming(t)
	status, err := c.db.Status(c.ctx)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(status.Notes), "once it has read its indexes")
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		nodes, err := c.db.Nodes(c.ctx)
		require.NoError(t, err)
		if !isWarming(nodes[0]) {
			require.Greater(t, time.Since(began), 3*time.Second)
			break
		}
		require.Zero(t, nodes[0].Leases)
	}
	c.awaitNode(0, func(n waybill.Node) bool { return !n.Slow && n.Leases > 0 })
}

func TestAMajorityDoesNotWaitForANodesIndexes(t *testing.T) {
	c := restartWarming(t)
	c.awaitHealthy()
	c.Stop(1)
	c.put("w")
	c.requireServedBy(0, "w")
	c.awaitNode(0, isWarming)
}
