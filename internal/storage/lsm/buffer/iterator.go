package buffer

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// stepsBeforeSeek is how many entries are worth stepping over before a seek is cheaper.
const stepsBeforeSeek = 8

// Iterator walks a buffer's keys. Each move returns the key that it reached, or nil at the end.
type Iterator struct {
	b      *Buffer
	bounds span.Span
	// Only entries at positions in [from, to) count.
	from, to Position

	path []step
	// leaf is a copy of a leaf's n entries, and i the place in it, which may be just outside.
	leaf [fanout]Position
	n, i int
	// leaves counts those that were entered since the last seek.
	leaves int

	key   []byte
	after []byte
}

// Reset makes the iterator walk the keys within bounds of the entries below end. Unless above is zero, it may leave
// out entries with timestamps up to that.
func (it *Iterator) Reset(b *Buffer, end Position, bounds span.Span, above uint64) {
	it.b, it.bounds, it.from, it.to = b, bounds, 0, end
	if above != 0 {
		it.from = b.firstAbove(above)
	}
}

// Release lets go of the buffer.
func (it *Iterator) Release() {
	clear(it.path[:cap(it.path)])
	it.b, it.key, it.bounds = nil, nil, span.Span{}
}

// Err returns nil, since memory does not fail.
func (*Iterator) Err() error { return nil }

// Find moves to key, whatever the bounds, and reports whether it is there. Only Version may follow.
func (it *Iterator) Find(key []byte) bool {
	it.bounds, it.key = span.Span{}, key
	it.seek(key, entry.Latest)
	return it.onKey()
}

// SeekGE moves to the first key at or after key, which must not be below the bounds.
func (it *Iterator) SeekGE(key []byte) []byte {
	it.seek(key, entry.Latest)
	return it.arriveForward()
}

// Next moves to the following key.
func (it *Iterator) Next() []byte {
	for steps := 0; it.onKey(); steps++ {
		if steps == stepsBeforeSeek {
			it.after = append(append(it.after[:0], it.key...), 0)
			return it.SeekGE(it.after)
		}
		it.forward()
	}
	return it.arriveForward()
}

// SeekLT moves to the last key before key, which must not be above the bounds.
func (it *Iterator) SeekLT(key []byte) []byte {
	it.place(key, entry.Latest)
	return it.arriveBackward()
}

// Prev moves to the preceding key.
func (it *Iterator) Prev() []byte {
	it.rewind()
	return it.arriveBackward()
}

// Version returns the key's newest entry at or below ts, or nil. At one key, ts must not rise.
func (it *Iterator) Version(ts uint64) entry.Entry {
	for steps := 0; it.onKey(); steps++ {
		if e := it.entry(); e.Timestamp() <= ts {
			return e
		}
		if steps == stepsBeforeSeek {
			it.seek(it.key, ts)
		} else {
			it.forward()
		}
	}
	return nil
}

func (it *Iterator) entry() entry.Entry { return it.b.entry(it.leaf[it.i]) }
func (it *Iterator) onKey() bool        { return it.i < it.n && bytes.Equal(it.entry().Key(), it.key) }
func (it *Iterator) counts() bool       { return it.from <= it.leaf[it.i] && it.leaf[it.i] < it.to }

func (it *Iterator) arriveForward() []byte {
	if it.i == it.n {
		return nil
	}
	if it.key = it.entry().Key(); bytes.Compare(it.key, it.bounds.End) >= 0 {
		return nil
	}
	return it.key
}

func (it *Iterator) arriveBackward() []byte {
	if !it.backward() {
		return nil
	}
	if it.key = it.entry().Key(); bytes.Compare(it.key, it.bounds.Start) < 0 {
		return nil
	}
	it.rewind()
	return it.key
}

// rewind moves back to the key's newest entry.
func (it *Iterator) rewind() {
	for range stepsBeforeSeek {
		if !it.backward() || !it.onKey() {
			it.forward()
			return
		}
	}
	it.seek(it.key, entry.Latest)
}

// place moves to where an entry would be inserted.
func (it *Iterator) place(key []byte, ts uint64) {
	var leaf *node
	leaf, it.path = it.b.descend(it.path[:0], key, ts)
	it.leaves = 0
	leaf.mu.Lock()
	it.leaf, it.n, it.i = leaf.entries, int(leaf.n), it.b.rank(leaf, key, ts)
	leaf.mu.Unlock()
}

func (it *Iterator) seek(key []byte, ts uint64) {
	it.place(key, ts)
	it.i--
	it.forward()
}

// forward moves to the next entry that counts, or past the end of a leaf if there is none.
func (it *Iterator) forward() {
	for it.i++; it.i < it.n || it.nextLeaf(); it.i++ {
		if it.counts() {
			return
		}
	}
}

func (it *Iterator) backward() bool {
	for it.i--; it.i >= 0 || it.previousLeaf(); it.i-- {
		if it.counts() {
			return true
		}
	}
	return false
}

func (it *Iterator) nextLeaf() bool {
	for depth := len(it.path) - 1; depth >= 0; depth-- {
		s := &it.path[depth]
		if s.child == int(s.node.n) {
			continue
		}
		if it.bounds.End != nil && bytes.Compare(it.b.entry(s.node.entries[s.child]).Key(), it.bounds.End) >= 0 {
			return false
		}
		s.child++
		it.enter(depth, false)
		if it.i, it.leaves = 0, it.leaves+1; it.leaves > 1 && it.from == 0 {
			if last := it.path[len(it.path)-1]; last.child < int(last.node.n) {
				prefetch.Shared(last.node.children[last.child+1].Load())
			}
			it.fetchLeaf()
		}
		return true
	}
	return false
}

// fetchLeaf asks for a leaf's entries together. A long walk would wait for each in turn.
func (it *Iterator) fetchLeaf() {
	for _, at := range it.leaf[:it.n] {
		it.b.prefetchKey(at)
	}
	for _, at := range it.leaf[:it.n] {
		e := it.b.entry(at)
		prefetch.Slice(e[:e.Len()])
	}
}

func (it *Iterator) previousLeaf() bool {
	for depth := len(it.path) - 1; depth >= 0; depth-- {
		if s := &it.path[depth]; s.child > 0 {
			s.child--
			it.enter(depth, true)
			it.i = it.n - 1
			return true
		}
	}
	return false
}

// enter copies the first or last leaf under the path's step at depth.
func (it *Iterator) enter(depth int, last bool) {
	n := it.path[depth].node.children[it.path[depth].child].Load()
	for it.path = it.path[:depth+1]; n.inner != nil; {
		s := step{node: n}
		if last {
			s.child = int(n.n)
		}
		it.path, n = append(it.path, s), n.children[s.child].Load()
	}
	n.mu.Lock()
	it.leaf, it.n = n.entries, int(n.n)
	n.mu.Unlock()
}
