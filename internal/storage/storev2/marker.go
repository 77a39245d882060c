package storev2

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// orderedMarkers syncs a directory before Pebble puts a marker in it. Pebble syncs a new manifest's
// name only together with the marker that points to it, so a crash could keep the marker alone.
type orderedMarkers struct{ vfs.FS }

func (fs orderedMarkers) Unwrap() vfs.FS { return fs.FS }

func (fs orderedMarkers) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(path), "marker.") {
		dir, err := fs.OpenDir(fs.PathDir(path))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(path, category)
}
