// Package raftlog keeps all ranges' Raft logs in a Pebble store of their own, with its write-ahead log on.
package raftlog

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Options configures a log.
type Options struct {
	FS                                  vfs.FS
	Dir                                 string
	SegmentBytes, KeepBytes, CacheBytes int64
	Logger                              *slog.Logger
	Fatal                               func(error)
}

// GroupID names a replica.
type GroupID struct {
	Range  uint64
	Serial uint32
}

// HardState is a replica's term, vote and commit index.
type HardState struct{ Term, Vote, Commit uint64 }

// Position names an entry.
type Position struct{ Index, Term uint64 }

// Write is one group's change.
type Write struct {
	Group   *Group
	Reset   *Position
	State   *HardState
	Entries []*raftpb.Entry
	Drop    bool
}

// Log is all groups' entries.
type Log struct {
	db       *pebble.DB
	keep     int64
	written  atomic.Int64
	position atomic.Uint64
	wake     chan struct{}
	ended    chan struct{}

	mu     sync.Mutex
	groups map[GroupID]*Group
	batch  *pebble.Batch
	dones  []func()
	notes  map[string][]byte
}

// Group is one replica's entries. It keeps their terms, and the last few whole, in memory.
type Group struct {
	log    *Log
	prefix []byte
	mu     sync.Mutex
	meta   struct {
		HardState
		Base Position
	}
	terms  []uint64
	recent []*raftpb.Entry
}

const (
	entryTag, metaTag, noteTag = 'e', 'm', 'n'
	keptRecent                 = 64
)

var positionKey = []byte{'p'}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Open opens or creates a log.
func Open(o Options) (*Log, error) {
	db, err := pebble.Open(o.Dir, &pebble.Options{FS: o.FS, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 200})
	if err != nil {
		return nil, err
	}
	l := &Log{
		db: db, keep: cmp.Or(o.KeepBytes, 512<<20), wake: make(chan struct{}, 1), ended: make(chan struct{}),
		groups: map[GroupID]*Group{}, batch: db.NewBatch(), notes: map[string][]byte{},
	}
	it, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid(); it.Next() {
		switch key, value := it.Key(), it.Value(); key[0] {
		case noteTag:
			l.notes[string(key[1:])] = slices.Clone(value)
		case positionKey[0]:
			l.position.Store(binary.BigEndian.Uint64(value))
		default:
			g := l.Group(GroupID{binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint32(key[9:])})
			if key[0] == entryTag {
				g.terms = append(g.terms, binary.BigEndian.Uint64(value))
			} else {
				_, err = binary.Decode(value, binary.BigEndian, &g.meta)
				must(err)
			}
		}
	}
	go l.run()
	return l, it.Close()
}

func (l *Log) run() {
	defer close(l.ended)
	for range l.wake {
		l.mu.Lock()
		batch, dones := l.batch, l.dones
		l.batch, l.dones = l.db.NewBatch(), nil
		l.mu.Unlock()
		if !batch.Empty() {
			must(batch.Set(positionKey, binary.BigEndian.AppendUint64(nil, l.position.Load()+1), nil))
			l.written.Add(int64(batch.Len()))
			must(batch.Commit(pebble.Sync))
			l.position.Add(1)
		}
		must(batch.Close())
		for _, done := range dones {
			done()
		}
	}
}

func (l *Log) change(edit func(*pebble.Batch), done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit(l.batch)
	if done != nil {
		l.dones = append(l.dones, done)
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Close ends the log.
func (l *Log) Close() error {
	close(l.wake)
	<-l.ended
	return l.db.Close()
}

// Group returns a group, new or known.
func (l *Log) Group(id GroupID) *Group {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.groups[id] == nil {
		l.groups[id] = &Group{log: l, prefix: binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, id.Range), id.Serial)}
	}
	return l.groups[id]
}

// Groups lists the groups.
func (l *Log) Groups() []GroupID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.groups))
}

func (g *Group) key(tag byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(make([]byte, 0, 21), tag), g.prefix...), index)
}

func (g *Group) saveMeta(b *pebble.Batch) {
	value := make([]byte, 0, 40)
	for _, field := range []uint64{g.meta.Term, g.meta.Vote, g.meta.Commit, g.meta.Base.Index, g.meta.Base.Term} {
		value = binary.BigEndian.AppendUint64(value, field)
	}
	must(b.Set(g.key(metaTag, 0), value, nil))
}

func (g *Group) write(b *pebble.Batch, w Write) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if w.Reset != nil || w.Drop {
		if len(g.terms) > 0 {
			must(b.DeleteRange(g.key(entryTag, 0), g.key(entryTag, 1<<63), nil))
		}
		g.meta.Base, g.terms, g.recent = *cmp.Or(w.Reset, &Position{}), nil, nil
	}
	if w.State != nil {
		g.meta.HardState = *w.State
	}
	if w.Drop {
		must(b.Delete(g.key(metaTag, 0), nil))
	} else if w.State != nil || w.Reset != nil {
		g.saveMeta(b)
	}
	for _, e := range w.Entries {
		if keep := e.GetIndex() - g.meta.Base.Index - 1; keep < uint64(len(g.terms)) {
			must(b.DeleteRange(g.key(entryTag, e.GetIndex()), g.key(entryTag, 1<<63), nil))
			g.terms, g.recent = g.terms[:keep], nil
		}
		op := b.SetDeferred(21, 9+len(e.Data))
		copy(op.Key, g.key(entryTag, e.GetIndex()))
		binary.BigEndian.PutUint64(op.Value, e.GetTerm())
		op.Value[8] = byte(e.GetType())
		copy(op.Value[9:], e.Data)
		must(op.Finish())
		g.terms, g.recent = append(g.terms, e.GetTerm()), append(g.recent[max(len(g.recent)-keptRecent, 0):], e)
	}
}

// Append stores writes, and calls done once they are synced.
func (l *Log) Append(writes []Write, done func()) {
	l.change(func(b *pebble.Batch) {
		for _, w := range writes {
			w.Group.write(b, w)
		}
	}, done)
}

// SetNote stores a value, and calls done once it is synced.
func (l *Log) SetNote(name string, value []byte, done func()) {
	l.change(func(b *pebble.Batch) {
		l.notes[name] = value
		must(b.Set(append([]byte{noteTag}, name...), value, nil))
	}, done)
}

// Note returns a stored value.
func (l *Log) Note(name string) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.notes[name]
}

// Position counts syncs.
func (l *Log) Position() uint64 { return l.position.Load() }

// NeedsCut reports whether much has been written since the last cut.
func (l *Log) NeedsCut() bool { return l.written.Load() > l.keep }

// Cut removes flushed entries, but for each group's last few.
func (l *Log) Cut(flushed map[GroupID]uint64) error {
	l.written.Store(0)
	l.change(func(b *pebble.Batch) {
		for id, index := range flushed {
			g := l.groups[id]
			g.mu.Lock()
			if index > g.meta.Base.Index+keptRecent {
				n := index - keptRecent - g.meta.Base.Index
				g.meta.Base, g.terms = Position{index - keptRecent, g.terms[n-1]}, g.terms[n:]
				must(b.DeleteRange(g.key(entryTag, 0), g.key(entryTag, g.meta.Base.Index+1), nil))
				g.saveMeta(b)
			}
			g.mu.Unlock()
		}
	}, nil)
	return nil
}

// State returns the group's hard state.
func (g *Group) State() HardState {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.meta.HardState
}

// Base returns the position after which the entries start.
func (g *Group) Base() Position {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.meta.Base
}

// LastIndex returns the last entry's index.
func (g *Group) LastIndex() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.meta.Base.Index + uint64(len(g.terms))
}

// Term returns an entry's term.
func (g *Group) Term(i uint64) (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch base := g.meta.Base; {
	case i < base.Index:
		return 0, raft.ErrCompacted
	case i == base.Index:
		return base.Term, nil
	case i > base.Index+uint64(len(g.terms)):
		return 0, raft.ErrUnavailable
	default:
		return g.terms[i-base.Index-1], nil
	}
}

// Entries returns at least one of the entries in [lo, hi).
func (g *Group) Entries(lo, hi, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if lo <= g.meta.Base.Index {
		return nil, raft.ErrCompacted
	}
	for size := uint64(0); lo < hi; lo++ {
		var e *raftpb.Entry
		if len(g.recent) > 0 && lo >= g.recent[0].GetIndex() {
			e = g.recent[lo-g.recent[0].GetIndex()]
		} else {
			value, closer, err := g.log.db.Get(g.key(entryTag, lo))
			if err != nil {
				return nil, err
			}
			e = &raftpb.Entry{Index: new(lo), Term: new(binary.BigEndian.Uint64(value)), Type: raftpb.EntryType(value[8]).Enum(), Data: slices.Clone(value[9:])}
			must(closer.Close())
		}
		if size += uint64(len(e.Data)); size > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}
