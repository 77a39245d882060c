package raftlog

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

const (
	segmentSuffix = ".seg"
	// The reserve is an empty file that holds a segment's worth of space for when the disk fills.
	reserveName = "RESERVE"
	// A sync that changes neither a file's size nor its extents needs no file system journal commit.
	// So a small frame that passes the end of the file is followed by zeros for later ones to overwrite.
	smallFrameBytes = 32 << 10
	maxPadBytes     = 256 << 10
	fullDiskPause   = 100 * time.Millisecond
)

var probeDiskFull = probe.New("log_met_full_disk")

// A segment is one file of frames.
type segment struct {
	path string
	// The position and address of its first frame.
	position, address uint64
	file              vfs.File
	size              int64  // of the file, padding included
	sideFileBytes     uint64 // of the frames written since Open
	users             atomic.Int32
}

func segmentName(position uint64) string { return fmt.Sprintf("%016x%s", position, segmentSuffix) }

// release closes the file once neither the log nor a reader uses it.
func (s *segment) release() {
	if s.users.Add(-1) == 0 {
		_ = s.file.Close() // all that matters in it is synced
	}
}

func (s *segment) read(r ref) ([]byte, error) {
	payload := make([]byte, r.size)
	offset := int64(r.address - s.address)
	if n, err := s.file.ReadAt(payload, offset); n < len(payload) {
		return nil, statefile.ReadError(s.path, err)
	}
	if checksum(payload) != r.sum {
		return nil, api.Errorf(api.Code_DAMAGED, "the entry at byte %d of %s has changed since it was written", offset, s.path)
	}
	return payload, nil
}

// disk is the log's directory. After Open, only the writer uses it, save for side files and removeSegments.
type disk struct {
	Options
	closing <-chan struct{}
	salt    uint32
	// running is false during Open, which reports a full disk instead of waiting.
	running bool
	zeros   []byte
}

func (d *disk) path(name string) string { return d.FS.PathJoin(d.Dir, name) }

func (d *disk) syncDir(dir string) error {
	f, err := d.FS.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// withSpace repeats an operation for as long as the disk is full, giving up the reserve first.
// It is not for syncing the log: after a failed sync, nobody knows what the disk holds.
func (d *disk) withSpace(op func() error) error {
	for attempt := 0; ; attempt++ {
		err := op()
		if !isFull(err) {
			return err
		}
		probeDiskFull.Hit()
		if attempt == 0 && d.FS.Remove(d.path(reserveName)) == nil {
			d.Logger.Warn("the disk is full; the log is using its reserve", "dir", d.Dir)
			continue
		}
		if !d.running {
			return api.Errorf(api.Code_DISK_FULL, "no space for the log in %s: free some and start again", d.Dir)
		}
		if attempt%100 == 1 {
			d.Logger.Error("the disk is full; writes wait until space is freed", "dir", d.Dir)
		}
		select {
		case <-time.After(fullDiskPause):
		case <-d.closing:
			return err
		}
	}
}

// fillReserve sets space aside if the disk has it. The log works without.
func (d *disk) fillReserve() {
	f, err := d.FS.OpenReadWrite(d.path(reserveName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	if errors.Join(f.Preallocate(0, d.SegmentBytes), f.Close()) != nil {
		_ = d.FS.Remove(d.path(reserveName))
	}
}

func (d *disk) openSegment(position, address uint64) (*segment, error) {
	s := &segment{path: d.path(segmentName(position)), position: position, address: address}
	s.users.Store(1)
	err := d.withSpace(func() (err error) {
		s.file, err = d.FS.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
		return err
	})
	return s, err
}

func (d *disk) createSegment(position, address uint64) (*segment, error) {
	s, err := d.openSegment(position, address)
	if err != nil {
		return nil, err
	}
	// Allocation only saves time and keeps others from taking the space, so it may fail.
	if err := s.file.Preallocate(0, d.SegmentBytes); err == nil {
		d.fillReserve()
	} else if isFull(err) && d.FS.Remove(d.path(reserveName)) == nil {
		_ = s.file.Preallocate(0, d.SegmentBytes)
	}
	if err := errors.Join(s.file.Sync(), d.syncDir(d.Dir)); err != nil {
		s.release()
		return nil, err
	}
	return s, nil
}

// append writes a frame to the active segment and syncs it.
func (d *disk) append(s *segment, f *frame) error {
	offset := int64(f.address - s.address)
	err := d.withSpace(func() error {
		_, err := s.file.WriteAt(f.data, offset)
		return err
	})
	if err != nil {
		return err
	}
	if end := offset + int64(len(f.data)); end > s.size {
		s.size = end
		if len(f.data) < smallFrameBytes {
			d.pad(s)
		}
	}
	return s.file.SyncData()
}

func (d *disk) pad(s *segment) {
	if d.zeros == nil {
		d.zeros = make([]byte, min(maxPadBytes, d.SegmentBytes/8))
	}
	n, _ := s.file.WriteAt(d.zeros, s.size) // padding only saves time
	s.size += int64(n)
}

func (d *disk) removeSegments(segments []*segment) error {
	var err error
	for _, s := range segments {
		err = errors.Join(err, d.FS.Remove(s.path))
	}
	return err
}
