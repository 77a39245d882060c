package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

// withTwoAsides has the first two lives of node 1 set aside, and returns an identity for the third that calls the second spare.
func withTwoAsides(t *testing.T, disk vfs.FS) (*Dir, *wire.Identity) {
	d := open(t, disk)
	for life := range uint32(3) {
		require.NoError(t, replace(d, wire.NewStoreID(1, life)))
	}
	return d, &wire.Identity{Cluster: 1, Store: wire.NewStoreID(1, 2), SpareAside: 2}
}

func TestNothingButTheSpareStoreIsDeleted(t *testing.T) {
	for name, change := range map[string]func(*Dir, *wire.Identity){
		"none is spare":     func(_ *Dir, id *wire.Identity) { id.SpareAside = 0 },
		"another life's":    func(_ *Dir, id *wire.Identity) { id.SpareAside = 1 },
		"another cluster's": func(_ *Dir, id *wire.Identity) { id.Cluster++ },
		"nobody's":          func(d *Dir, _ *wire.Identity) { require.NoError(t, d.fs.Remove(d.aside(2).Identity)) },
		"after a recovery":  func(d *Dir, _ *wire.Identity) { require.NoError(t, statefile.Write(d.fs, d.Store().Loss, 1, nil)) },
	} {
		d, id := withTwoAsides(t, vfs.NewMem())
		change(d, id)
		require.NoError(t, d.DeleteSpare(id))
		require.Len(t, d.Asides(), 2, name)
	}
}

func TestPowerLossAtAnyStepOfDeleteSpare(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var crashes []*vfs.MemFS
	d, id := withTwoAsides(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})))
	crashes = nil
	require.NoError(t, d.DeleteSpare(id))
	for _, crashed := range crashes {
		d := open(t, crashed)
		require.NoError(t, d.DeleteSpare(id))
		names, err := crashed.List(root)
		require.NoError(t, err)
		require.Subset(t, []string{"LOCK", "aside-1", "data"}, names)
		requireLog(t, d, d.aside(1), wire.NewStoreID(1, 0))
	}
}
