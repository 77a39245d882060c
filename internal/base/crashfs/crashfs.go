// Package crashfs is an in-memory disk whose power a test can cut while it is in use.
package crashfs

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is Pebble's crashable file system, with links kept apart from crashes: its Link takes a read lock
// twice, and deadlocks if a crash starts in between.
type FS struct {
	*vfs.MemFS
	mu sync.Mutex
}

// New returns an empty disk.
func New() *FS { return &FS{MemFS: vfs.NewCrashableMem()} }

// Link makes a hard link.
func (fs *FS) Link(oldname, newname string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.MemFS.Link(oldname, newname)
}

// CrashClone returns the disk as a loss of power would leave it now.
func (fs *FS) CrashClone(cfg vfs.CrashCloneCfg) *FS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return &FS{MemFS: fs.MemFS.CrashClone(cfg)}
}
