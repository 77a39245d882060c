package storev2

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A crash may keep any of a directory's unsynced names. A marker without its manifest stops the store
// from opening.
func TestManifestIsDurableBeforeItsMarkerExists(t *testing.T) {
	disk, markers := vfs.NewCrashableMem(), 0
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, number, found := strings.Cut(op.Path, ".MANIFEST-"); found && op.Kind == errorfs.OpCreate {
			markers++
			_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("engine/MANIFEST-" + number)
			assert.NoError(t, err)
		}
		return nil
	}))
	for range 2 {
		require.NoError(t, create(t, watched).Close())
	}
	require.GreaterOrEqual(t, markers, 2)
}
