package statefile

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func TestWriteSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	_, err := Read(disk, "/f", 1)
	require.ErrorIs(t, err, fs.ErrNotExist)
	for _, content := range []string{"first", ""} {
		require.NoError(t, Write(disk, "/f", 1, []byte(content)))
		got, err := Read(disk.CrashClone(vfs.CrashCloneCfg{}), "/f", 1)
		require.NoError(t, err)
		require.Equal(t, content, string(got))
	}
}

func TestDamageIsToldFromAnotherVersion(t *testing.T) {
	data := encode(2, []byte("content"))
	_, _, err := decode("f", 1, 1, data)
	require.True(t, api.HasCode(err, api.Code_REFUSED))
	for i := range data {
		_, _, err = decode("f", 2, 2, data[:i])
		require.True(t, api.HasCode(err, api.Code_DAMAGED))
		data[i] ^= 1
		_, _, err = decode("f", 2, 2, data)
		require.True(t, api.HasCode(err, api.Code_DAMAGED))
		data[i] ^= 1
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(1, []byte("content")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if content, _, err := decode("f", 1, 1, data); err == nil {
			require.Equal(t, data, encode(1, content))
		}
	})
}
