package diskspace

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{UsedBytes: 900, AvailBytes: 100}, nil
}

func TestReservationsCountAsWritten(t *testing.T) {
	d := New(nearlyFull{}, "", 7)
	first, err := d.Reserve(40, NewData)
	require.NoError(t, err)
	require.False(t, d.Full())
	_, err = d.Reserve(40, NewData)
	require.True(t, api.HasCode(err, api.Code_DISK_FULL))
	require.ErrorContains(t, err, "node 7")

	_, err = d.Reserve(40, Replicated)
	require.NoError(t, err)
	require.True(t, d.Full())
	_, err = d.Reserve(40, Replicated)
	require.Error(t, err)

	first()
	require.False(t, d.Full())
}
