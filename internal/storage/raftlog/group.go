package raftlog

import (
	"fmt"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

var probeDiskRead = probe.New("log_entry_read_from_disk")

// Group is one replica's view of the log. It shows writes as soon as they are appended.
// Cut may raise its base at any time.
type Group struct {
	log *Log
	id  GroupID

	// Writers hold both Log.mu and mu, so readers need only one of them.
	mu sync.Mutex
	index
}

// State returns the last hard state written.
func (g *Group) State() HardState {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.state
}

// Base returns the position just before the first entry.
func (g *Group) Base() Position {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.base
}

// LastIndex returns the index of the last entry, or of the base if there are none.
func (g *Group) LastIndex() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.last()
}

// Term returns the term of an entry or of the base, without reading the disk.
// It fails with raft.ErrCompacted or raft.ErrUnavailable.
func (g *Group) Term(i uint64) (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case i < g.base.Index:
		return 0, raft.ErrCompacted
	case i > g.last():
		return 0, raft.ErrUnavailable
	}
	return g.position(i).Term, nil
}

func (x *index) position(i uint64) Position {
	if i == x.base.Index {
		return x.base
	}
	return Position{i, x.refs[i-x.first].term}
}

// admissible returns the entries of w that lie above the base. A gap is a bug in the caller, and
// must not reach the disk.
func (g *Group) admissible(w *Write) []Entry {
	base, last, entries := g.base.Index, g.last(), w.Entries
	if w.Reset != nil {
		base, last = w.Reset.Index, w.Reset.Index
	}
	for len(entries) > 0 && entries[0].Index <= base {
		entries = entries[1:]
	}
	for i, e := range entries {
		if e.Index > last+1 || (i > 0 && e.Index != last+1) {
			panic(fmt.Sprintf("range %d: entry %d appended after entry %d", g.id.Range, e.Index, last))
		}
		last = e.Index
	}
	return entries
}

// A fetch is an entry being read. It holds what the entry's pointer fields point to, so that a
// whole batch takes one allocation.
type fetch struct {
	entry    raftpb.Entry
	index    uint64
	kind     raftpb.EntryType
	ref      ref
	payload  []byte
	segment  *segment // held, if the payload is only on disk
	sideFile *sideFile
	file     vfs.File // the side file, if it is only on disk
}

// load completes the entry, and releases what the fetch holds.
func (f *fetch) load() (err error) {
	switch {
	case f.file != nil:
		f.entry.Data, err = f.sideFile.read(f.file)
	case f.segment != nil:
		f.payload, err = f.segment.read(f.ref)
		f.segment.release()
	}
	switch {
	case err != nil:
		return err
	case f.sideFile != nil:
		f.kind = raftpb.EntryType(f.sideFile.kind)
	default:
		if f.kind = raftpb.EntryType(f.payload[0]); len(f.payload) > 1 {
			f.entry.Data = f.payload[1:]
		}
	}
	f.entry.Index, f.entry.Term, f.entry.Type = &f.index, &f.ref.term, &f.kind
	return nil
}

// Entries returns the entries in [lo, hi), stopping before they exceed maxBytes but not before the
// first. Their data must not be modified. It fails with raft.ErrCompacted or raft.ErrUnavailable,
// or with code DAMAGED.
func (g *Group) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	return g.entries(lo, hi, maxBytes, true)
}

// Outline is Entries, except that it reads no side file. An entry that would need that is Unread.
func (g *Group) Outline(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	return g.entries(lo, hi, maxBytes, false)
}

// Size returns a little more than the size of an entry's data, without reading the disk. It is zero if there is no such entry.
func (g *Group) Size(index uint64) int {
	g.log.mu.Lock()
	defer g.log.mu.Unlock()
	if index <= g.base.Index || index > g.last() {
		return 0
	}
	return int(g.log.sizeOf(g.refs[index-g.first]))
}

func (g *Group) entries(lo, hi, maxBytes uint64, sideFiles bool) ([]*raftpb.Entry, error) {
	fetches, err := g.locate(lo, hi, maxBytes, sideFiles)
	failed := lo + uint64(len(fetches))
	entries := make([]*raftpb.Entry, len(fetches))
	for i := range fetches {
		f := &fetches[i]
		f.index, entries[i] = lo+uint64(i), &f.entry
		if failure := f.load(); failure != nil && err == nil {
			err, failed = failure, f.index
		}
		if f.segment != nil || f.file != nil {
			g.log.read.Add(uint64(len(f.entry.Data)))
		}
	}
	if api.HasCode(err, api.Code_DAMAGED) || statefile.Unreadable(err) {
		err = &Damage{api.Errorf(api.Code_DAMAGED, "the log is damaged: %v", err), statefile.Unreadable(err), failed, g.hasSideFile(failed)}
		g.spoil(failed, err)
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// BytesRead counts the data of the entries that have been read from the disk since Open.
func (l *Log) BytesRead() uint64 { return l.read.Load() }

// Damage is the error of a read that found entries missing, changed or unreadable. Its code is DAMAGED.
type Damage struct {
	error
	// unread says that the disk failed the read, so the bytes may be sound.
	unread     bool
	index      uint64
	inSideFile bool
}

// Missing is the error of one who needs entries that the log has dropped.
func Missing(format string, args ...any) *Damage {
	return &Damage{error: api.Errorf(api.Code_DAMAGED, format, args...)}
}

func (d *Damage) Unwrap() error { return d.error }

// ForgetFailedReads ends the damage, if that was only reads which the disk failed.
func (l *Log) ForgetFailedReads() {
	if d := l.damage.Load(); d != nil && d.unread {
		l.damage.CompareAndSwap(d, nil)
	}
}

// Damage returns what has kept the last cut from carrying an entry that is still to apply, or nil. Other damage is only Spoiled.
func (l *Log) Damage() error {
	if damage := l.damage.Load(); damage != nil {
		return damage
	}
	return nil
}

func (g *Group) locate(lo, hi, maxBytes uint64, sideFiles bool) ([]fetch, error) {
	l := g.log
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case lo <= g.base.Index:
		return nil, raft.ErrCompacted
	case hi > g.last()+1:
		return nil, raft.ErrUnavailable
	case lo >= hi:
		return nil, nil
	case len(l.segments) == 0:
		return nil, errStopped()
	}
	refs := l.limit(g.refs[lo-g.first:hi-g.first], maxBytes)
	fetches := make([]fetch, len(refs))
	for i, r := range refs {
		f := &fetches[i]
		if f.ref, f.sideFile = r, l.contents.sideFiles[r.address]; f.sideFile != nil {
			if f.entry.Data = f.sideFile.inMemory(); f.entry.Data == nil && !sideFiles {
				f.entry.Data = unread
			} else if f.entry.Data == nil {
				probeSideFileRead.Hit()
				var err error
				if f.file, err = l.disk.openSideFile(f.sideFile); err != nil {
					return fetches[:i], err
				}
			}
		} else if f.payload = l.tail.payload(r); f.payload == nil {
			probeDiskRead.Hit()
			f.segment = l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].address > r.address })-1]
			f.segment.users.Add(1)
		}
	}
	return fetches, nil
}

// entryOverhead is at least what Raft's encoding adds to a payload.
const entryOverhead = 28

func (l *Log) limit(refs []ref, maxBytes uint64) []ref {
	var size uint64
	for i, r := range refs {
		if size += l.sizeOf(r); size > maxBytes && i > 0 {
			return refs[:i]
		}
	}
	return refs
}

func (l *Log) sizeOf(r ref) uint64 {
	size := uint64(r.size) + entryOverhead
	if a := l.contents.sideFiles[r.address]; a != nil {
		size += uint64(a.size)
	}
	return size
}

func errStopped() error { return api.Errorf(api.Code_UNAVAILABLE, "the log has stopped") }
