package lsm

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/storage/lsm/buffer"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

var probeStalled = probe.New("write_waited_for_a_flush")

const (
	// Writers wait while the frozen buffers are this many, or hold this many times BufferBytes.
	mostFrozen, mostFrozenFull = 8, 2
	// Writers are slowed once the backlog of young runs is above slowBacklog.
	slowBacklog = 12

	maxBatchBytes = buffer.MaxBytes - maxBufferBytes
	// keptBatchBytes is the size up to which a batch keeps its memory for the next.
	keptBatchBytes = 1 << 20
)

var errTooLarge = errors.New("a key, value or batch is too large to store")

// Batch is writes that take effect together, in order. It copies its arguments. The zero Batch is empty.
type Batch struct {
	entries []byte
	err     error
	erases  bool
	// owed is how long its writer has yet to be held back.
	owed time.Duration
}

// Set writes an entry, whose value is the given parts, joined.
func (b *Batch) Set(key []byte, ts uint64, value ...[]byte) {
	before := len(b.entries)
	b.entries = entry.Append(b.entries, key, ts, value...)
	b.check(key, before)
}

// Erase removes the entry with that key and timestamp, if there is one.
func (b *Batch) Erase(key []byte, ts uint64) {
	before := len(b.entries)
	b.entries, b.erases = entry.AppendErasure(b.entries, key, ts), true
	b.check(key, before)
}

func (b *Batch) check(key []byte, before int) {
	// A slice's bound may be a byte longer than a key.
	if len(key) >= entry.MaxKey || len(b.entries)-before > entry.MaxBytes || len(b.entries) > maxBatchBytes {
		b.entries, b.err = b.entries[:before], errTooLarge
	}
}

// Len returns the size of the writes.
func (b *Batch) Len() int { return len(b.entries) }

// Empty reports whether there is nothing to commit.
func (b *Batch) Empty() bool { return len(b.entries) == 0 && b.err == nil }

// All yields the writes.
func (b *Batch) All() iter.Seq[entry.Entry] { return entry.All(b.entries) }

// Reset empties the batch.
func (b *Batch) Reset() {
	if b.entries, b.err, b.erases = b.entries[:0], nil, false; cap(b.entries) > keptBatchBytes {
		b.entries = nil
	}
}

// Commit applies a batch atomically, and leaves it as it is. It waits for the disk only if flushes or compactions
// are behind.
func (db *DB) Commit(b *Batch) error {
	if b.err != nil || b.Empty() {
		return b.err
	}
	db.holdBack(&b.owed, len(b.entries), db.writersBacklog)
	db.mu.Lock()
	defer db.mu.Unlock()
	for s := db.state.Load(); s.active.Bytes() >= db.opts.BufferBytes; s = db.state.Load() {
		if db.hasRoom() {
			db.freeze(nil)
			db.wakeFlusher.send()
		} else if err := db.awaitRoom(); err != nil {
			return err
		}
	}
	active := db.state.Load().active
	wasSmall := active.Bytes() < db.idleBytes()
	active.Add(b.entries)
	if wasSmall && active.Bytes() >= db.idleBytes() {
		db.wakeFlusher.send()
	}
	db.noteErasures(b)
	return nil
}

// noteErasures follows the commit of a batch, so that the survey that it brings on sees it.
func (db *DB) noteErasures(b *Batch) {
	if b.erases {
		db.erasing.Add(1)
	}
}

// Note is Commit for a small and rare batch, whose writer must not wait even for a full disk.
func (db *DB) Note(b *Batch) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.state.Load().active.Add(b.entries)
}

// CommitApart is Commit for a large batch. It holds up no other writer while it is sorted, and brings on a flush.
func (db *DB) CommitApart(b *Batch) error {
	if b.err != nil || b.Empty() {
		return b.err
	}
	db.holdBack(&b.owed, len(b.entries), db.backlog)
	own := buffer.New(int64(b.Len()))
	own.Add(b.entries)
	db.mu.Lock()
	defer db.mu.Unlock()
	for !db.hasRoom() {
		if err := db.awaitRoom(); err != nil {
			return err
		}
	}
	db.freeze(own)
	db.noteErasures(b)
	db.wakeFlusher.send()
	return nil
}

// hasRoom reports whether another buffer may be frozen.
func (db *DB) hasRoom() bool {
	s := db.state.Load()
	return len(s.frozen) < mostFrozen && s.frozenBytes() < mostFrozenFull*db.opts.BufferBytes
}

// awaitRoom waits until there may be room. It needs db.mu.
func (db *DB) awaitRoom() error {
	if failure := db.trouble.failure.Load(); failure != nil && db.trouble.gaveUp() {
		return *failure
	}
	probeStalled.Hit()
	db.trouble.waiting.Add(1)
	db.roomy.Wait()
	db.trouble.waiting.Add(-1)
	return nil
}

// freeze starts a new active buffer, and freezes the old one and then newer, unless that is nil. It needs db.mu.
func (db *DB) freeze(newer *buffer.Buffer) {
	s := db.state.Load()
	frozen := slices.DeleteFunc([]*buffer.Buffer{newer, s.active}, func(b *buffer.Buffer) bool { return b == nil || b.Bytes() == 0 })
	if len(frozen) > 0 {
		db.publish(&state{active: buffer.New(db.opts.BufferBytes), frozen: append(frozen, s.frozen...), tree: s.tree})
	}
}

// holdBack slows a writer by more the further compaction is behind: to 1 GB/s at first, and 10 MB/s ten runs later.
// It never stops one, since a writer that waits holds up every range that it serves. Compaction cannot catch up
// with a damaged table in its way, so nobody waits for it then.
func (db *DB) holdBack(owed *time.Duration, size int, backlog func(*tree) int64) {
	const longest = time.Second
	excess := backlog(db.state.Load().tree) - slowBacklog
	if excess <= 0 || db.Damage() != nil {
		return
	}
	if *owed += time.Duration(int64(size) * excess * excess); *owed >= time.Millisecond {
		time.Sleep(min(*owed, longest))
		*owed = 0
	}
}
