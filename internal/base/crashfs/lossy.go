package crashfs

import (
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Lossy is a disk on which one sync fails as it does on Linux: the cache keeps a file's new bytes and counts them as
// clean, so they can be read, but no later sync stores them unless they are written again.
type Lossy struct {
	*FS
	mu sync.Mutex
	// untilFailure counts down the syncs.
	untilFailure int
	files        map[string]*cached
}

// cached has the offsets of a file's bytes that are not on the disk: true for those that the next sync will store.
type cached struct {
	dirty map[int64]bool
	end   int64 // of what Write has appended
}

// NewLossy returns an empty disk whose nth sync, of a file or a directory, fails.
func NewLossy(n int) *Lossy { return &Lossy{FS: New(), untilFailure: n, files: map[string]*cached{}} }

// Heal makes all later syncs succeed, and reports whether one has failed.
func (fs *Lossy) Heal() (failed bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	failed, fs.untilFailure = fs.untilFailure <= 0, 0
	return failed
}

// LosePower returns what is truly on the disk.
func (fs *Lossy) LosePower() *FS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	left := fs.CrashClone(vfs.CrashCloneCfg{})
	for path, c := range fs.files {
		if _, err := left.Stat(path); err != nil {
			continue
		}
		f, _ := left.OpenReadWrite(path, vfs.WriteCategoryUnspecified) // memory does not fail
		for offset, dirty := range c.dirty {
			if !dirty {
				_, _ = f.WriteAt([]byte{0}, offset)
			}
		}
		_ = f.Close()
	}
	return left
}

// Create makes a file anew.
func (fs *Lossy) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = fs.Remove(path)
	return fs.OpenReadWrite(path, category)
}

// OpenReadWrite opens or creates a file.
func (fs *Lossy) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(path, category, opts...)
	if err != nil {
		return nil, err
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.files[path] == nil {
		fs.files[path] = &cached{dirty: map[int64]bool{}}
	}
	return lossyFile{f, fs, fs.files[path]}, nil
}

// OpenDir opens a directory. The names that a failed sync missed go with the next.
func (fs *Lossy) OpenDir(path string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return lossyFile{f, fs, &cached{}}, nil
}

// Remove deletes a file.
func (fs *Lossy) Remove(path string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.files, path)
	return fs.FS.Remove(path)
}

// Rename gives a file another name.
func (fs *Lossy) Rename(from, to string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if c := fs.files[from]; c != nil {
		fs.files[to] = c
		delete(fs.files, from)
	}
	return fs.FS.Rename(from, to)
}

type lossyFile struct {
	vfs.File
	fs *Lossy
	*cached
}

func (f lossyFile) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.end)
	f.end += int64(n)
	return n, err
}

func (f lossyFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	for i := range int64(len(data)) {
		f.dirty[offset+i] = true
	}
	return f.File.WriteAt(data, offset)
}

func (f lossyFile) SyncData() error { return f.Sync() }

func (f lossyFile) Sync() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.fs.untilFailure--
	fails := f.fs.untilFailure == 0
	for offset, dirty := range f.dirty {
		f.dirty[offset] = false
		if dirty && !fails {
			delete(f.dirty, offset)
		}
	}
	if fails {
		return syscall.EIO
	}
	return f.File.Sync()
}
