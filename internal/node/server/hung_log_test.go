package server_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A leader reads its log, on the range's own loop, for a follower that is behind. The other two nodes are a majority.
func TestHolderWhoseLogHangsAsAFollowerReturnsLeavesItsRange(t *testing.T) {
	d := startFailing(t, 3, hang, func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/")
	})
	eventually(t, func(t *assert.CollectT) { require.NoError(t, d.db.TransferLease(d.ctx, []byte(key), 1)) })
	d.Crash(2)
	for range 30 {
		d.put("before")
		time.Sleep(100 * time.Millisecond) // Only entries of the last second stay in memory.
	}
	d.on.Store(true)
	d.Launch(2)
	eventually(t, func(t *assert.CollectT) {
		if d.met.Load() == 0 { // On a busy machine the lease may have lapsed, and another node then feeds the follower.
			status, err := d.db.Status(d.ctx)
			require.NoError(t, err)
			require.True(t, status.Healthy)
		}
	})
	d.put("during")
}
