package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

var probeTornTail = probe.New("log_dropped_torn_tail")

// recover rebuilds the log's contents from its files. It writes no frame, so Position is afterwards
// where the last run left it.
func (l *Log) recover() error {
	m, err := l.disk.load()
	if err == nil {
		err = l.replay(m)
	}
	if err == nil {
		err = l.checkSideFiles()
	}
	if api.HasCode(err, api.Code_DAMAGED) {
		return fmt.Errorf("the log in %s is damaged: %w; set this node's data aside so that it rejoins empty", l.opts.Dir, err)
	}
	if err != nil {
		return fmt.Errorf("opening the log in %s: %w", l.opts.Dir, err)
	}
	l.tail.forced = l.tail.last.position
	l.synced.Store(l.tail.last.position)
	l.disk.running = true
	return nil
}

// load returns the manifest, once the directory holds exactly the segments that it lists.
func (d *disk) load() (manifest, error) {
	if err := d.FS.MkdirAll(d.Dir, 0o750); err != nil {
		return manifest{}, err
	}
	names, err := d.FS.List(d.Dir)
	if err != nil {
		return manifest{}, err
	}
	exists := slices.Contains(names, manifestName)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	if !exists {
		if len(names) > 0 {
			return manifest{}, api.Errorf(api.Code_DAMAGED, "%s is missing", manifestName)
		}
		return manifest{}, d.create()
	}
	m, err := d.readManifest()
	if err != nil {
		return manifest{}, err
	}
	d.salt = m.salt
	for _, position := range m.positions {
		i := slices.Index(names, segmentName(position))
		if i < 0 {
			return manifest{}, api.Errorf(api.Code_DAMAGED, "%s is missing", segmentName(position))
		}
		names = slices.Delete(names, i, i+1)
	}
	// The last run may have ended between renaming the manifest and syncing it.
	if err := d.syncDir(d.Dir); err != nil {
		return manifest{}, err
	}
	return m, d.removeUnlisted(names, m)
}

func (d *disk) create() error {
	d.salt = rand.Uint32()
	// MkdirAll may have made the parent too.
	parent := d.FS.PathDir(d.Dir)
	if err := d.syncDir(parent); err != nil {
		return err
	}
	_ = d.syncDir(d.FS.PathDir(parent)) // if it cannot be opened, it is not ours
	return d.writeManifest(nil)
}

// removeUnlisted removes what a crash left behind: segments that were cut, or one just begun.
func (d *disk) removeUnlisted(names []string, m manifest) error {
	for _, name := range names {
		info, err := d.FS.Stat(d.path(name))
		if err != nil {
			return err
		}
		wasCut := len(m.positions) > 0 && name < segmentName(m.positions[0])
		if !wasCut && info.Size() > 0 {
			return api.Errorf(api.Code_DAMAGED, "%s is older than %s", manifestName, name)
		}
		if err := d.FS.Remove(d.path(name)); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) replay(m manifest) error {
	end := &frame{}
	l.tail.last = end
	if len(m.positions) == 0 {
		return l.roll(1, 0)
	}
	end.position = m.positions[0] - 1
	var data, last, rest []byte
	for _, position := range m.positions {
		if position <= end.position {
			return l.errBrokenFrame()
		} else if position > end.position+1 {
			l.skipTo(position, len(rest))
		}
		s, err := l.disk.openSegment(position, end.address)
		if err != nil {
			return err
		}
		l.segments = append(l.segments, s)
		if data, err = s.readAll(data); err != nil {
			return err
		}
		for rest = data; ; {
			if last, rest, err = l.replayFrames(rest); err != nil {
				return err
			}
			later := laterFrame(rest, end.position+1, m.salt)
			if later < 0 {
				break
			}
			rest = rest[later:]
			l.skipTo(binary.LittleEndian.Uint64(rest), later)
		}
	}
	if s := l.contents.salvage; s != nil {
		if err := s.finish(l); err != nil {
			return err
		}
	}
	if len(bytes.TrimRight(rest, "\x00")) > 0 {
		probeTornTail.Hit()
	}
	if err := l.contents.check(); err != nil {
		return err
	}
	return l.disk.storeAgain(l.active(), last, int64(len(data)-len(rest)-len(last)))
}

// storeAgain makes the last frame durable, which may be only in the page cache. A sync alone would not do: after one
// has failed, Linux keeps the new bytes in the cache and counts them as written.
func (d *disk) storeAgain(s *segment, frame []byte, offset int64) error {
	err := d.withSpace(func() error {
		_, err := s.file.WriteAt(frame, offset)
		return err
	})
	if err != nil {
		return err
	}
	return s.file.SyncData()
}

// replayFrames applies the frames that continue the log, and returns the last of them and the bytes after it.
func (l *Log) replayFrames(data []byte) (last, rest []byte, err error) {
	for end := l.tail.last; ; end.position++ {
		body, ok := frameBody(data, end.position+1, l.disk.salt)
		if !ok {
			return last, data, nil
		}
		if err := l.contents.apply(end.address+headerBytes, body); err != nil {
			return nil, nil, err
		}
		last, data = data[:headerBytes+len(body)], data[headerBytes+len(body):]
		end.address += uint64(headerBytes + len(body))
	}
}

// skipTo has recovery pass over so many bad bytes, to the frame with a position.
func (l *Log) skipTo(position uint64, bytes int) {
	l.contents.salvage = &salvage{damage: l.errBrokenFrame()}
	l.tail.last.position, l.tail.last.address = position-1, l.tail.last.address+uint64(bytes)
}

func (l *Log) errBrokenFrame() error {
	s := l.active()
	return api.Errorf(api.Code_DAMAGED, "synced data at byte %d of %s fails its checksum",
		l.tail.last.address-s.address, segmentName(s.position))
}

// readAll reads the whole segment, into buf if it fits.
func (s *segment) readAll(buf []byte) ([]byte, error) {
	info, err := s.file.Stat()
	if err != nil {
		return nil, err
	}
	s.size = info.Size()
	buf = slices.Grow(buf[:0], int(s.size))[:s.size]
	if n, err := s.file.ReadAt(buf, 0); n < len(buf) {
		return nil, statefile.ReadError(s.path, err)
	}
	return buf, nil
}
