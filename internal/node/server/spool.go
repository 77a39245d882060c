package server

import (
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// spoolDisk is a directory for the files of a [spool.Spool] alone.
type spoolDisk struct {
	*diskspace.Disk
	fs  vfs.FS
	dir string
}

func (inc *incarnation) newSpool() *spool.Spool {
	const heapShare = 8
	s := spool.New(spoolDisk{inc.disk, inc.cfg.FS, inc.cfg.FS.PathJoin(inc.cfg.Dir, "spool")})
	s.AddMemory(inc.cfg.Limits.HeapBytes / heapShare)
	return s
}

func (d spoolDisk) Create(number int) (spool.File, error) {
	if err := d.fs.MkdirAll(d.dir, 0o700); err != nil {
		return nil, err
	}
	return d.fs.OpenReadWrite(d.fs.PathJoin(d.dir, strconv.Itoa(number)), vfs.WriteCategoryUnspecified)
}

func (d spoolDisk) RemoveAll() { _ = d.fs.RemoveAll(d.dir) } // What stays is overwritten.
