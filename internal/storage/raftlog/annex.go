package raftlog

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
)

const (
	annexSuffix = ".annex"
	// annexed is set in the type byte of an entry that has an annex.
	annexed = 0x80
)

var probeAnnexRead = probe.New("log_annex_read_from_disk")

// An annex is the end of one entry's data, in a file of its own that others can link to. It is durable before
// the frame that names it is written, and goes with that frame's segment.
type annex struct {
	kind      byte
	name      string
	size, sum uint32
	// head is the data before it.
	head []byte

	// data is all of the entry's, while its frame is in memory.
	data []byte
	// written gives the outcome of writing the file. It is nil once the frame is synced.
	written chan error
}

// stub returns the entry as a frame holds it.
func (a *annex) stub(e *raftpb.Entry) *raftpb.Entry {
	data := appendNumbers(appendBytes(nil, []byte(a.name)), uint64(a.size), uint64(a.sum))
	return &raftpb.Entry{Index: e.Index, Term: e.Term, Type: new(e.GetType() | annexed), Data: append(data, a.head...)}
}

func decodeAnnex(payload []byte) (*annex, error) {
	in := reader{rest: payload[1:]}
	a := &annex{kind: payload[0] &^ annexed, name: string(in.bytes()), size: uint32(in.number(math.MaxUint32)), sum: uint32(in.number(math.MaxUint32))}
	if in.bad {
		return nil, api.Errorf(api.Code_DAMAGED, "the name of an annex is malformed")
	}
	a.head = slices.Clone(in.rest)
	return a, nil
}

// detach starts to write the annexes of entries that are about to join f, and returns what f is to hold.
func (l *Log) detach(f *frame, entries []*raftpb.Entry) []*raftpb.Entry {
	if l.opts.AnnexBytes == nil {
		return entries
	}
	for i, e := range entries {
		size := l.opts.AnnexBytes(e.Data)
		if size == 0 {
			continue
		}
		head, content := e.Data[:len(e.Data)-size], e.Data[len(e.Data)-size:]
		a := &annex{
			kind: byte(e.GetType()), name: fmt.Sprintf("%016x-%x%s", f.position, len(f.annexes), annexSuffix),
			size: uint32(size), sum: checksum(content), head: slices.Clone(head), data: e.Data, written: make(chan error, 1),
		}
		written := a.written
		l.annexers.Go(func() { written <- l.disk.writeAnnex(a.name, content) })
		f.annexes, l.contents.fresh[a.name] = append(f.annexes, a), a
		entries = slices.Clone(entries)
		entries[i] = a.stub(e)
	}
	return entries
}

// noteAnnexes indexes those of a record's entries, which lie in b from the given address on.
func (c *contents) noteAnnexes(r *record, address uint64, b []byte) error {
	for _, ref := range r.refs {
		payload := b[ref.address-address:][:ref.size]
		if payload[0]&annexed == 0 {
			continue
		}
		a, err := decodeAnnex(payload)
		if err != nil {
			return err
		}
		if fresh := c.fresh[a.name]; fresh != nil {
			a = fresh
			delete(c.fresh, a.name)
		}
		c.annexes[ref.address] = a
	}
	return nil
}

// annexBytesFrom adds up the annexes of the entries from an address on.
func (c *contents) annexBytesFrom(address uint64) (bytes uint64) {
	for at, a := range c.annexes {
		if at >= address {
			bytes += uint64(a.size)
		}
	}
	return bytes
}

func (d *disk) writeAnnex(name string, content []byte) error {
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

// awaitAnnexes returns the size of a frame's annexes, once they are durable.
func (d *disk) awaitAnnexes(f *frame) (bytes uint64, err error) {
	if len(f.annexes) == 0 {
		return 0, nil
	}
	for _, a := range f.annexes {
		if err := <-a.written; err != nil {
			return 0, err
		}
		bytes += uint64(a.size)
	}
	return bytes, d.syncDir(d.Dir)
}

func (d *disk) openAnnex(a *annex) (vfs.File, error) {
	file, err := d.FS.Open(d.path(a.name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, api.Errorf(api.Code_DAMAGED, "%s is missing", a.name)
	}
	return file, err
}

// read returns all of the entry's data, and closes the file.
func (a *annex) read(file vfs.File) ([]byte, error) {
	defer file.Close()
	data := append(make([]byte, 0, len(a.head)+int(a.size)), a.head...)
	content := data[len(data):cap(data)]
	if n, err := file.ReadAt(content, 0); n < len(content) && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("reading %s: %w", a.name, err)
	} else if n < len(content) || checksum(content) != a.sum {
		return nil, api.Errorf(api.Code_DAMAGED, "%s has changed since it was written", a.name)
	}
	return data[:cap(data)], nil
}

// checkAnnexes reads every annex that the frames name, and removes the others, which a crash left behind.
func (l *Log) checkAnnexes() error {
	named := map[string]bool{}
	for _, a := range l.contents.annexes {
		file, err := l.disk.openAnnex(a)
		if err == nil {
			_, err = a.read(file)
		}
		if err != nil {
			return err
		}
		named[a.name] = true
	}
	names, err := l.disk.FS.List(l.disk.Dir)
	for _, name := range names {
		if strings.HasSuffix(name, annexSuffix) && !named[name] {
			err = errors.Join(err, l.disk.FS.Remove(l.disk.path(name)))
		}
	}
	return err
}

// removeAnnexes removes those of the entries below an address, whose segments are gone.
func (l *Log) removeAnnexes(below uint64) (err error) {
	var names []string
	l.mu.Lock()
	maps.DeleteFunc(l.contents.annexes, func(address uint64, a *annex) bool {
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

// Annex returns the path of an entry's annex, or "" unless it has one that is durable. The file never changes,
// but Cut may remove it at any time.
func (g *Group) Annex(index uint64) string {
	l := g.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if index <= g.base.Index || index > g.last() {
		return ""
	}
	if a := l.contents.annexes[g.refs[index-g.first].address]; a != nil && a.written == nil {
		return l.disk.path(a.name)
	}
	return ""
}
