package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"
	"unsafe"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

const (
	sideFileSuffix = ".annex"
	// hasSideFile is set in the type byte of an entry that has a side file.
	hasSideFile = 0x80
	// A smaller side file is cheap to read back.
	lingeringBytes = 1 << 20
)

var probeSideFileRead = probe.New("log_annex_read_from_disk")

// A side file is the end of one entry's data, in a file of its own that others can link to. It is durable before
// the frame that names it is written, and goes with that frame's segment.
type sideFile struct {
	kind      byte
	name      string
	size, sum uint32
	// head is the data before it.
	head []byte

	// data is all of the entry's, while its frame is in memory.
	data []byte
	// lingering finds a large one's data afterwards, until that is collected. Followers often fetch it just then.
	lingering weak.Pointer[byte]
	// written gives the outcome of writing the file. It is nil once the frame is synced.
	written chan error
}

// inMemory returns all of the entry's data, or nil if that must be read from the file.
func (a *sideFile) inMemory() []byte {
	if first := a.lingering.Value(); a.data == nil && first != nil {
		return unsafe.Slice(first, len(a.head)+int(a.size))
	}
	return a.data
}

// stub returns the entry as a frame holds it.
func (a *sideFile) stub(e Entry) Entry {
	data := appendNumbers(appendBytes(nil, []byte(a.name)), uint64(a.size), uint64(a.sum))
	return Entry{Index: e.Index, Term: e.Term, Type: e.Type | hasSideFile, Data: append(data, a.head...)}
}

func decodeSideFile(payload []byte) (*sideFile, error) {
	in := reader{rest: payload[1:]}
	a := &sideFile{kind: payload[0] &^ hasSideFile, name: string(in.bytes()), size: uint32(in.number(math.MaxUint32)), sum: uint32(in.number(math.MaxUint32))}
	if in.bad {
		return nil, api.Errorf(api.Code_DAMAGED, "the name of a side file is malformed")
	}
	a.head = slices.Clone(in.rest)
	return a, nil
}

// detach starts to write the side files of entries that are about to join f, and returns what f is to hold.
func (l *Log) detach(f *frame, entries []Entry) []Entry {
	if l.opts.SideFileBytes == nil {
		return entries
	}
	for i, e := range entries {
		size := l.opts.SideFileBytes(e.Data)
		if size == 0 {
			continue
		}
		head, content := e.Data[:len(e.Data)-size], e.Data[len(e.Data)-size:]
		a := &sideFile{
			kind: byte(e.Type), name: fmt.Sprintf("%016x-%x%s", f.position, len(f.sideFiles), sideFileSuffix),
			size: uint32(size), sum: sideFileChecksum(content), head: slices.Clone(head), data: e.Data, written: make(chan error, 1),
		}
		if size >= lingeringBytes {
			a.lingering = weak.Make(&e.Data[0])
		}
		written := a.written
		l.sideWriters.Go(func() { written <- l.disk.writeSideFile(a.name, content) })
		f.sideFiles, l.contents.fresh[a.name] = append(f.sideFiles, a), a
		l.lastSideFile = time.Now()
		entries = slices.Clone(entries)
		entries[i] = a.stub(e)
	}
	return entries
}

// sideFileChecksum is checksum for megabytes that are not in the cache. Fetching them ahead makes it several times as fast.
func sideFileChecksum(content []byte) (sum uint32) {
	for piece := range prefetch.Pieces(content) {
		sum = crc32.Update(sum, castagnoli, piece)
	}
	return sum
}

// noteSideFiles indexes those of a record's entries, which lie in b from the given address on.
func (c *contents) noteSideFiles(r *record, address uint64, b []byte) error {
	for _, ref := range r.refs {
		payload := b[ref.address-address:][:ref.size]
		if payload[0]&hasSideFile == 0 {
			continue
		}
		a, err := decodeSideFile(payload)
		if err != nil {
			return err
		}
		if fresh := c.fresh[a.name]; fresh != nil {
			a = fresh
			delete(c.fresh, a.name)
		}
		c.sideFiles[ref.address] = a
	}
	return nil
}

// sideFileBytesFrom adds up the side files of the entries from an address on.
func (c *contents) sideFileBytesFrom(address uint64) (bytes uint64) {
	for at, a := range c.sideFiles {
		if at >= address {
			bytes += uint64(a.size)
		}
	}
	return bytes
}

func (d *disk) writeSideFile(name string, content []byte) error {
	var file vfs.File
	err := d.withSpace(func() (err error) {
		file, err = d.FS.OpenReadWrite(d.path(name), vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return err
	}
	err = d.withSpace(func() error {
		_, err := file.WriteAt(content, 0)
		return err
	})
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// awaitSideFiles returns the size of a frame's side files, once they are durable.
func (d *disk) awaitSideFiles(f *frame) (bytes uint64, err error) {
	if len(f.sideFiles) == 0 {
		return 0, nil
	}
	for _, a := range f.sideFiles {
		if err := <-a.written; err != nil {
			return 0, err
		}
		bytes += uint64(a.size)
	}
	return bytes, d.syncDir(d.Dir)
}

func (d *disk) openSideFile(a *sideFile) (vfs.File, error) {
	file, err := d.FS.Open(d.path(a.name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, api.Errorf(api.Code_DAMAGED, "%s is missing", a.name)
	}
	return file, err
}

// read returns all of the entry's data, and closes the file.
func (a *sideFile) read(file vfs.File) ([]byte, error) {
	defer file.Close()
	data := append(make([]byte, 0, len(a.head)+int(a.size)), a.head...)
	content := data[len(data):cap(data)]
	if n, err := file.ReadAt(content, 0); n < len(content) && !errors.Is(err, io.EOF) {
		return nil, statefile.ReadError(a.name, err)
	} else if n < len(content) || sideFileChecksum(content) != a.sum {
		return nil, api.Errorf(api.Code_DAMAGED, "%s has changed since it was written", a.name)
	}
	return data[:cap(data)], nil
}

// checkSideFiles reads every side file that the frames name, and removes the others, which a crash left behind.
func (l *Log) checkSideFiles() error {
	err := l.FindSpoiled()
	if err == nil && l.opts.CopyTime == 0 {
		err = l.CheckSpoiledAreApplied()
	}
	if err != nil {
		return err
	}
	named := map[string]bool{}
	for _, a := range l.contents.sideFiles {
		named[a.name] = true
	}
	names, err := l.disk.FS.List(l.disk.Dir)
	for _, name := range names {
		if strings.HasSuffix(name, sideFileSuffix) && !named[name] {
			err = errors.Join(err, l.disk.FS.Remove(l.disk.path(name)))
		}
	}
	return err
}

// removeSideFiles removes those of the entries below an address, whose segments are gone.
func (l *Log) removeSideFiles(below uint64) (err error) {
	var names []string
	l.mu.Lock()
	maps.DeleteFunc(l.spoiled, func(address uint64, _ error) bool { return address < below })
	maps.DeleteFunc(l.contents.sideFiles, func(address uint64, a *sideFile) bool {
		if address < below {
			names = append(names, a.name)
		}
		return address < below
	})
	l.mu.Unlock()
	for _, name := range names {
		err = errors.Join(err, l.disk.FS.Remove(l.disk.path(name)))
	}
	return err
}

// SideFile returns the path of an entry's side file, or "" unless it has one that is durable and not spoiled. The file never changes,
// but Cut may remove it at any time.
func (g *Group) SideFile(index uint64) string {
	l := g.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if index <= g.base.Index || index > g.last() {
		return ""
	}
	address := g.refs[index-g.first].address
	if a := l.contents.sideFiles[address]; a != nil && a.written == nil && l.spoiled[address] == nil {
		return l.disk.path(a.name)
	}
	return ""
}
