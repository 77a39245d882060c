package diskspace

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/bubble"
)

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{UsedBytes: 900 << 30, AvailBytes: 100 << 30}, nil
}

func TestReservationsCountAsWritten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, began := New(nearlyFull{}, "", 7), time.Now()
		_, err := d.Reserve(t.Context(), 60<<30, NewData)
		require.True(t, api.HasCode(err, api.Code_DISK_FULL))
		require.ErrorContains(t, err, "node 7")

		first, err := d.Reserve(t.Context(), 40<<30, NewData)
		require.NoError(t, err)
		replicated, err := d.Reserve(t.Context(), 40<<30, Replicated)
		require.NoError(t, err)
		require.False(t, d.Full())

		time.AfterFunc(time.Second, first)
		time.AfterFunc(time.Minute, replicated)
		_, err = d.Reserve(t.Context(), 40<<30, NewData)
		require.NoError(t, err)
		require.Equal(t, time.Minute, time.Since(began))
	})
}

type small struct{ vfs.FS }

func (small) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{UsedBytes: 850 << 20, AvailBytes: 150 << 20}, nil
}

func TestSmallDiskKeepsRoomForItsLogAndEngine(t *testing.T) {
	d := New(small{}, "", 7)
	require.True(t, d.Full())
	_, err := d.Reserve(t.Context(), 100<<20, Replicated)
	require.NoError(t, err)
}
