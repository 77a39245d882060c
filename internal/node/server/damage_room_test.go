package server_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/test/known"
)

// roomForOneStore is a disk that is full for as long as it has a store that was set aside.
type roomForOneStore struct{ vfs.FS }

func (fs roomForOneStore) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const total = 1 << 30
	usage := vfs.DiskUsage{TotalBytes: total, UsedBytes: total / 2, AvailBytes: total / 2}
	if _, err := fs.Stat(servertest.Dir + "/aside-1"); err == nil {
		usage.UsedBytes, usage.AvailBytes = total, 0
	}
	return usage, nil
}

func TestDamagedNodeHealsOnADiskThatIsHalfFull(t *testing.T) {
	if known.Issue(t, "A damaged store on a disk that is over half full does not heal by itself") {
		return
	}
	r := startRotten(t, 3, func(cfg *server.Config) { cfg.FS = roomForOneStore{cfg.FS} })
	r.flip()
	r.meet()
	require.Eventually(t, func() bool {
		status, err := r.db.Status(r.ctx)
		return err == nil && status.Healthy && status.Nodes[0].Life == 1
	}, 15*time.Second, 100*time.Millisecond)
}
