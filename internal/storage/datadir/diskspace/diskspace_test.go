package diskspace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{UsedBytes: 900, AvailBytes: 100}, nil
}

func TestReservationsCountAsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := New(nearlyFull{}, "", 7), time.Now()
		_, err := d.Reserve(t.Context(), 60, NewData)
		require.True(t, api.HasCode(err, api.Code_DISK_FULL))
		require.ErrorContains(t, err, "node 7")

		first, err := d.Reserve(t.Context(), 40, NewData)
		require.NoError(t, err)
		replicated, err := d.Reserve(t.Context(), 40, Replicated)
		require.NoError(t, err)
		require.False(t, d.Full())

		time.AfterFunc(time.Second, first)
		time.AfterFunc(time.Minute, replicated)
		_, err = d.Reserve(t.Context(), 40, NewData)
		require.NoError(t, err)
		require.Equal(t, time.Minute, time.Since(began))
	})
}
