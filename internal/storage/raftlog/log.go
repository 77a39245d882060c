// Package raftlog keeps the Raft logs of all a node's ranges in one append-only log, so that one
// fsync serves every range that wrote since the last.
//
// Writes are visible as soon as Append returns and durable when its callback runs. After a crash
// the log holds a prefix of the writes, each whole or absent, which includes all whose callback ran
// (save those that only raised a commit index). Open refuses a log that has lost anything still needed.
// Besides entries, the log keeps small named notes for others that need a cheap durable write.
//
// All methods are safe for concurrent use. internal/storage/raftlog/FORMAT.md describes the files.
package raftlog

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/storage/raftlog/shelf"
)

// Options configures a log. Only FS and Dir are required.
type Options struct {
	FS  vfs.FS
	Dir string
	// SegmentBytes is the size at which a new file is begun. The default is 32 MiB.
	SegmentBytes int64
	// KeepBytes is how much recent log Cut leaves for followers that lag. The default is 512 MiB.
	KeepBytes int64
	// ShelfBytes bounds the older entries that are kept for absent followers. The default is a 16th of the disk.
	ShelfBytes int64
	// CacheBytes bounds the recent entries kept in memory. The default is 64 MiB.
	CacheBytes int64
	// SideFileBytes, if set, says how much of the end of an entry's data is to be kept in a file of its own.
	SideFileBytes func(data []byte) int
	// Applied, if set, tells Open how far a group's entries are durably applied. It can do without those, if they are damaged.
	Applied func(GroupID) uint64
	// CopyTime, if set, lets the log open with a bad side file that is still to apply. It is how long that group's replica then has
	// to get past the entry, by a copy of its range, before this counts as Damage.
	CopyTime time.Duration
	Logger   *slog.Logger
	// Fatal is called once if the disk fails for any reason but being full. Nothing becomes durable
	// afterwards, so the node must stop. The default panics.
	Fatal func(error)
}

func (o Options) withDefaults() Options {
	o.SegmentBytes = cmp.Or(o.SegmentBytes, 32<<20)
	o.KeepBytes = cmp.Or(o.KeepBytes, 512<<20)
	o.CacheBytes = cmp.Or(o.CacheBytes, 64<<20)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.Fatal == nil {
		o.Fatal = func(err error) { panic(err) }
	}
	return o
}

// GroupID names one replica of a range.
type GroupID struct {
	Range  uint64
	Serial uint32
}

// HardState is what Raft must remember besides entries.
type HardState struct{ Term, Vote, Commit uint64 }

// Position names an entry in a group's log.
type Position struct{ Index, Term uint64 }

// Write is one atomic change to a group. Its parts take effect in the order listed.
type Write struct {
	Group *Group
	// Reset forgets all entries. The group's log then starts after this position.
	Reset *Position
	State *HardState
	// Entries replace any from the same index on. They must leave no gap.
	Entries []Entry
	// Drop forgets the group.
	Drop bool
	// Sync forces a sync even if only the commit index is new.
	Sync bool
}

// Log is a node's shared log.
type Log struct {
	opts   Options
	disk   *disk
	shelf  *shelf.Shelf
	synced atomic.Uint64
	// lastSync is how long the frame at that position took to become durable.
	lastSync atomic.Int64
	read     atomic.Uint64
	// shelfGaveWay lasts until no entry that the log has dropped is wanted.
	shelfGaveWay atomic.Bool
	damage       atomic.Pointer[Damage]
	sole         atomic.Bool

	wake        chan struct{}
	cutting     chan struct{} // held by the one Cut that may run
	closing     chan struct{}
	stopped     chan struct{}  // closed when the writer has ended
	sideWriters sync.WaitGroup // write the side files
	err         error          // why it ended; set before stopped is closed

	mu       sync.Mutex // taken before any Group.mu
	contents contents
	tail     tail
	segments []*segment // oldest first; changed only by the writer
	waiters  []waiter
	closed   bool
	// keepBytes is KeepBytes, and mostBytes how far the log may grow for wants. Both are less while the disk is short of space.
	keepBytes, mostBytes uint64
	wants                []Want
	// mayEndSegment is whether the disk is short of space, yet has enough to begin a segment early.
	mayEndSegment bool
	lastSideFile  time.Time // when the newest was begun
	settled       time.Time // what that was when SideFilesSettled last said so
	// copyAwaited is since when cuts have failed for a bad side file that is still to apply, or zero. Only a cut uses it.
	copyAwaited time.Time
	// spoiled has what is wrong with frames and side files, by an address that a cut must pass.
	spoiled map[uint64]error
	// nextCheckpoint is the address from which one is due.
	nextCheckpoint uint64
}

// A waiter is a callback due once the log is synced up to a position.
type waiter struct {
	position uint64
	done     func()
	// step, if set, is the log's own work, run in place of done. Its failure stops the log.
	step func() error
}

// Open recovers the log in opts.Dir, or creates one. It fails with code DAMAGED if anything known to
// have been synced is missing or altered, unless the engine and a later checkpoint make up for it.
func Open(opts Options) (*Log, error) {
	l := &Log{
		opts:    opts.withDefaults(),
		wake:    make(chan struct{}, 1),
		cutting: make(chan struct{}, 1),
		closing: make(chan struct{}),
		stopped: make(chan struct{}),
		spoiled: map[uint64]error{},
	}
	l.keepBytes, l.mostBytes = uint64(l.opts.KeepBytes), mostGrowth*uint64(l.opts.KeepBytes)
	l.disk = &disk{Options: l.opts, closing: l.closing}
	l.contents = contents{log: l, groups: map[GroupID]*Group{}, notes: map[string][]byte{}, sideFiles: map[uint64]*sideFile{}, fresh: map[string]*sideFile{}}
	if err := l.recover(); err != nil {
		l.releaseSegments(len(l.segments))
		return nil, err
	}
	l.shelf = shelf.Open(l.opts.FS, l.opts.Dir)
	go l.run()
	return l, nil
}

// Close syncs what was appended, runs its callbacks and closes the files. Later writes are ignored.
func (l *Log) Close() error {
	l.mu.Lock()
	first := !l.closed
	l.closed = true
	l.mu.Unlock()
	if first {
		close(l.closing)
	}
	<-l.stopped
	if first {
		l.releaseSegments(len(l.segments))
	}
	l.sideWriters.Wait()
	return l.err
}

// Group returns a group's log, which is empty if nothing was written to it.
func (l *Log) Group(id GroupID) *Group {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.contents.group(id)
}

// Groups lists, in order, the groups that were written to and not dropped.
func (l *Log) Groups() []GroupID {
	l.mu.Lock()
	ids := slices.Collect(maps.Keys(l.contents.groups))
	ids = slices.DeleteFunc(ids, func(id GroupID) bool { return !l.contents.groups[id].stored })
	l.mu.Unlock()
	slices.SortFunc(ids, func(a, b GroupID) int {
		return cmp.Or(cmp.Compare(a.Range, b.Range), cmp.Compare(a.Serial, b.Serial))
	})
	return ids
}

// Append adds writes to the log. It never waits for the disk, and copies all but the data of entries that get
// a side file.
//
// If done is not nil, it runs on the log's goroutine, in order, once these and all earlier writes are
// synced. Writes that only change Commit force no sync, and done does not wait for them.
func (l *Log) Append(writes []Write, done func()) {
	l.Add(writes)
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.await(done)
	}
}

// Add is Append without starting a sync, so that several calls can share that of a later Append.
func (l *Log) Add(writes []Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := 0; i < len(writes) && !l.closed; i++ {
		l.write(&writes[i])
	}
}

func (l *Log) write(w *Write) {
	g := w.Group
	if !g.stored {
		g = l.contents.group(g.id) // the handle may have outlived a drop
	}
	prefetch.Room(g.refs, 1)
	l.contents.written = g
	defer func() { l.contents.written = nil }()
	r := record{group: g.id}
	if w.Drop {
		r.flags = flagDrop
		l.add(&r, nil, true)
		return
	}
	if w.Reset != nil {
		r.flags |= flagReset
		r.base = *w.Reset
	}
	force := w.Sync || w.Reset != nil
	if w.State != nil {
		r.flags |= flagState
		r.state = *w.State
		force = force || r.state.Term != g.state.Term || r.state.Vote != g.state.Vote
	}
	entries := g.admissible(w)
	if r.flags != 0 || len(entries) > 0 {
		l.add(&r, entries, force || len(entries) > 0)
	}
}

// add puts a record in the open frame and applies it, by the same path as recovery will.
func (l *Log) add(r *record, entries []Entry, force bool) {
	f := l.tail.open(l.opts.SegmentBytes)
	start := len(f.data)
	f.data = appendRecord(f.data, r, l.detach(f, entries))
	f.hasEntries = f.hasEntries || len(entries) > 0
	if err := l.contents.apply(f.address+uint64(start), f.data[start:]); err != nil {
		panic(err)
	}
	// The next record is likely to be as long.
	prefetch.Room(f.data, len(f.data)-start)
	if force {
		l.tail.forced = f.position
	}
}

// await arranges for the forced frames to be synced, and for done to run after that.
func (l *Log) await(done func()) {
	l.tail.asked = l.tail.forced
	if done != nil {
		l.waiters = append(l.waiters, waiter{position: l.tail.forced, done: done})
	} else if l.tail.forced <= l.synced.Load() {
		return
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Position counts the syncs in the log's whole history. It never falls, not even across a crash, so
// a disk that shows less than it once reported has lost data.
func (l *Log) Position() uint64 { return l.synced.Load() }

// LastSync returns how long the latest sync took.
func (l *Log) LastSync() time.Duration { return time.Duration(l.lastSync.Load()) }

// SetNote stores a small value under a name. It forces a sync; done is as for Append.
func (l *Log) SetNote(name string, value []byte, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	l.add(&record{flags: flagNote, name: []byte(name), value: value}, nil, true)
	l.await(done)
}

// Note returns a copy of the last value set under a name, or nil.
func (l *Log) Note(name string) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.contents.notes[name])
}
