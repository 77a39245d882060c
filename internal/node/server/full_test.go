package server_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// The disk fills just after the new store's first frame is synced.
func TestDiskThatFillsAsAStoreIsMadeDoesNotStopTheNode(t *testing.T) {
	var synced, refused atomic.Bool
	c := servertest.Start(t, 1, func(cfg *server.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case !strings.Contains(op.Path, "data.new") || !strings.HasSuffix(op.Path, ".seg"):
			case op.Kind == errorfs.OpFileSyncData:
				synced.Store(true)
			case op.Kind == errorfs.OpFileWriteAt && synced.Load():
				refused.Store(true)
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	require.True(t, refused.Load())
	require.NoError(t, c.Node(0).Ready())
}
