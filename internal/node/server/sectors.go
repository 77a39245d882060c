package server

import (
	"io"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/statefile"
)

// placesKept bounds the memory of failed reads. A bad place that is left out is found again by the next read of it.
const placesKept = 64

// sectors is a disk that remembers where reads have failed, so that a bad sector can be told from an error that has passed.
type sectors struct {
	vfs.FS

	mu     sync.Mutex
	failed []place
}

type place struct {
	path         string
	offset, size int64
}

func (s *sectors) note(err error, at place) {
	if err == nil || !statefile.Unreadable(err) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.failed) < placesKept && !slices.Contains(s.failed, at) {
		s.failed = append(s.failed, at)
	}
}

// suspects returns the places that have failed, and have not been read since.
func (s *sectors) suspects() []place {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.failed)
}

// readable reads those places again, and reports whether none still fails. Their content is for its users to check.
func (s *sectors) readable() bool {
	for _, at := range s.suspects() {
		file, err := s.FS.Open(at.path)
		if err == nil {
			_, err = io.Copy(io.Discard, io.NewSectionReader(file, at.offset, at.size))
			_ = file.Close() // it was only read
		}
		if statefile.Unreadable(err) {
			return false
		}
		s.mu.Lock()
		s.failed = slices.DeleteFunc(s.failed, func(other place) bool { return other == at })
		s.mu.Unlock()
	}
	return true
}

func (s *sectors) watch(path string, file vfs.File, err error) (vfs.File, error) {
	s.note(err, place{path: path})
	if err != nil {
		return nil, err
	}
	return watchedFile{file, s, path}, nil
}

func (s *sectors) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path, opts...)
	return s.watch(path, file, err)
}

func (s *sectors) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, category, opts...)
	return s.watch(path, file, err)
}

type watchedFile struct {
	vfs.File
	sectors *sectors
	path    string
}

func (f watchedFile) Read(into []byte) (int, error) {
	n, err := f.File.Read(into)
	f.sectors.note(err, place{f.path, 0, math.MaxInt64})
	return n, err
}

func (f watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	f.sectors.note(err, place{f.path, offset, int64(len(into))})
	return n, err
}
