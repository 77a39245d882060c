package datadir

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

const root = "/var/node"

func open(t *testing.T, disk vfs.FS) *Dir {
	d, err := Open(disk, root)
	require.NoError(t, err)
	return d
}

// replace makes a store whose log is its ID.
func replace(d *Dir, store wire.StoreID) error {
	_, err := d.Replace(&wire.Identity{Cluster: 1, Store: store}, func(p Paths) error {
		return statefile.Write(d.fs, p.Log, 1, []byte{byte(store)})
	})
	return err
}

func requireLog(t *testing.T, d *Dir, p Paths, store wire.StoreID) {
	t.Helper()
	log, err := statefile.Read(d.fs, p.Log, 1)
	require.NoError(t, err)
	require.Equal(t, []byte{byte(store)}, log)
}

func TestSecondOpenIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	d := open(t, disk)
	_, err := Open(disk, root)
	require.ErrorContains(t, err, "another node may be running")
	require.NoError(t, d.Close())
	open(t, disk)
}

// R4: setting data aside never loses it, and never pairs it with the new identity.
func TestPowerLossAtAnyStepOfReplace(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var crashes []*vfs.MemFS
	d := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})))
	require.NoError(t, replace(d, 1))
	crashes = nil
	require.NoError(t, replace(d, 2))

	seen := map[wire.StoreID]bool{}
	for _, crashed := range append(crashes, disk.CrashClone(vfs.CrashCloneCfg{})) {
		d := open(t, crashed)
		id, err := d.Identity()
		require.NoError(t, err)
		seen[id.GetStore()] = true
		requireLog(t, d, d.Store(), id.GetStore())
		require.NoError(t, replace(d, 3))
		requireLog(t, d, d.paths("aside-1"), 1)
	}
	require.Equal(t, map[wire.StoreID]bool{1: true, 2: true}, seen)
}

func TestIdentity(t *testing.T) {
	disk := vfs.NewMem()
	d := open(t, disk)
	id, err := d.Identity()
	require.NoError(t, err)
	require.Nil(t, id)

	require.NoError(t, replace(d, 4))
	require.NoError(t, d.Retire(&wire.Identity{Cluster: 1, Store: 4}))
	id, err = d.Identity()
	require.NoError(t, err)
	require.True(t, id.Retired)

	require.NoError(t, statefile.Write(disk, d.Store().Identity, Format+1, nil))
	_, err = d.Identity()
	require.True(t, api.HasCode(err, api.Code_REFUSED))

	require.NoError(t, disk.Remove(d.Store().Identity))
	_, err = d.Identity()
	require.True(t, api.HasCode(err, api.Code_DAMAGED))
}

// U3
func TestMigrationShutsOlderReleasesOutAndResumes(t *testing.T) {
	disk := vfs.NewMem()
	d := open(t, disk)
	require.NoError(t, replace(d, 4))
	old, err := (&wire.Identity{Cluster: 1, Store: 4}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, statefile.Write(disk, d.Store().Identity, firstFormat, old))

	var steps []uint32
	interrupted := errors.New("interrupted")
	for _, outcome := range []error{interrupted, nil, nil} {
		id, err := d.Identity()
		require.NoError(t, err)
		require.EqualValues(t, 4, id.Store)
		require.Equal(t, outcome, d.Migrate(id, func(format uint32) error {
			_, err := statefile.Read(disk, d.Store().Identity, firstFormat)
			require.True(t, api.HasCode(err, api.Code_REFUSED))
			if steps = append(steps, format); format < Format {
				return nil
			}
			return outcome
		}))
	}
	require.Equal(t, []uint32{Format, Format}, steps[Format-firstFormat-1:], "only the interrupted step runs twice")
}
