package server_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestWhatTheLastReleaseKeptForFeedsIsDeleted(t *testing.T) {
	t.Parallel()
	c := connect(t, servertest.Start(t, 1))
	const file = servertest.Dir + "/data/outages"
	dead := [][]byte{keys.System("receipts", []byte("r")), keys.System("receipts_swept", nil), keys.System("outages", []byte("o"))}
	for _, key := range dead {
		_, err := c.KV(0).Update(c.ctx, func(tx *kv.Tx) error { return tx.Put(key, nil) })
		require.NoError(t, err)
	}
	c.Stop(0)
	require.NoError(t, statefile.Write(c.Disk(0), file, 1, nil))
	c.Restart(0)
	eventually(t, func(t *assert.CollectT) {
		for _, key := range dead {
			_, err := c.KV(0).Get(c.ctx, key, 0)
			require.ErrorIs(t, err, waybill.ErrNotFound)
		}
		_, err := c.Disk(0).Stat(file)
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}
