package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// latest is at or above every version.
const latest hlc.Timestamp = math.MaxUint64

// Reads is an engine's lookups. Brief ones fail with ErrWouldWait rather than wait for the disk, or do much work.
type Reads struct {
	e     *Engine
	brief bool
}

// Reads returns lookups that are brief or not. The engine's own methods of the same names are not.
func (e *Engine) Reads(brief bool) Reads { return Reads{e, brief} }

// briefValueBytes is the largest value that a brief read copies from the tree.
const briefValueBytes = 16 << 10

// Get returns the version of key that a read at `at` sees, even a deletion. If there is none, the
// entry is a deletion at timestamp zero. The entry's Key is key itself.
func (r Reads) Get(key []byte, at hlc.Timestamp, outcomes Outcomes) (rows.Entry, error) {
	return r.e.get(key, nil, at, outcomes, r.brief)
}

// Get is Reads.Get.
func (e *Engine) Get(key []byte, at hlc.Timestamp, outcomes Outcomes) (rows.Entry, error) {
	return e.get(key, nil, at, outcomes, false)
}

// Peek is a brief Get that succeeds only for a live row. The value is appended to buffer.
func (e *Engine) Peek(key, buffer []byte, at hlc.Timestamp, outcomes Outcomes) (v rows.Entry, ok bool) {
	v, err := e.get(key, buffer, at, outcomes, true)
	return v, err == nil && !v.Deleted
}

// Prefetch makes Peeks of several keys wait for memory together.
func (e *Engine) Prefetch(keys [][]byte) {
	if len(keys) < 2 || !e.newest.ready.Load() {
		return
	}
	var hashes [fetchedAtOnce]uint64
	for group := range slices.Chunk(keys, len(hashes)) {
		for i, key := range group {
			hashes[i] = e.newest.hash(key)
		}
		e.newest.fetch(hashes[:len(group)]...)
		e.newest.fetchEntries(hashes[:len(group)])
	}
}

func (e *Engine) get(key, buffer []byte, at hlc.Timestamp, outcomes Outcomes, brief bool) (rows.Entry, error) {
	e.releaseCommitted(outcomes)
	v, ticket, cached := e.newest.get(key, buffer)
	if cached {
		if v.Timestamp = outcomes.visible(&v, at); v.Timestamp != 0 {
			return v, nil
		}
	}
	v = rows.Entry{Key: key, Deleted: true}
	c := keyCursor(e.viewFor(outcomes, brief), key, latest)
	if c.valid {
		if !cached && outcomes.visible(&c.Entry, latest) != 0 {
			e.newest.fill(c.Entry, ticket)
		}
		if v.Timestamp = c.visibleHere(at, outcomes); v.Timestamp != 0 && brief && len(c.Value) > briefValueBytes {
			c.fail(ErrWouldWait)
		} else if v.Timestamp != 0 {
			buffer = append(buffer, c.Value...)
			v.Value, v.Import, v.Deleted = buffer, c.Import, c.Deleted
		}
	}
	if err := c.close(); err != nil {
		return rows.Entry{}, err
	}
	e.treeGets.Add(1)
	return v, nil
}

// cloneValue copies a row's value, giving nil for an empty one as a decoded message would.
func cloneValue(value []byte) []byte { return append([]byte(nil), value...) }

// Changed is Reads.Changed.
func (e *Engine) Changed(s span.Span, from, to hlc.Timestamp, outcomes Outcomes) (bool, error) {
	return e.Reads(false).Changed(s, from, to, outcomes)
}

// Changed reports whether a read of s at `to` sees any version, even a deletion, above `from`.
func (r Reads) Changed(s span.Span, from, to hlc.Timestamp, outcomes Outcomes) (bool, error) {
	if from >= to {
		return false, nil
	}
	if s.IsKey() {
		v, err := r.Get(s.Start, to, outcomes)
		return v.Timestamp > from, err
	}
	// No time filter helps here: a row ingested before `from` may have been committed after it.
	c := cursorIn(r.e.viewFor(outcomes, r.brief), s, 0)
	w := keyWalk{e: r.e, c: c, span: s, sight: sight{from, outcomes}, maxMoves: math.MaxInt32}
	for found := w.first(); found; found = w.next() {
		if c.visibleHere(to, outcomes) > from {
			return true, c.close()
		} else if r.brief && c.moves >= briefScanned {
			c.fail(ErrWouldWait)
			break
		}
	}
	return false, c.close()
}

// History returns a page of the versions of key that were committed at or before `at`, newest
// first. If resumeBelow is not zero, pass it as below to get the next page. A page ends once it has
// reached maxBytes, where zero means the default.
//
// The history ends with the version that a read at oldest sees, since a collection may have taken any of those before.
func (e *Engine) History(key []byte, oldest, at, below hlc.Timestamp, maxBytes int, outcomes Outcomes) (versions []*wire.Row, resumeBelow hlc.Timestamp, err error) {
	room := cmp.Or(maxBytes, defaultPageBytes)
	c := e.spanCursor(span.Key(key))
	var last hlc.Timestamp
	if c.seek(key, oldest) && c.visibleHere(oldest, outcomes) != 0 {
		last = c.Timestamp
	}
	// A below of zero wraps round to no limit.
	for c.seek(key, min(at, below-1)); c.valid && c.Timestamp >= last; c.next() {
		ts := outcomes.visible(&c.Entry, at)
		if ts == 0 {
			continue
		}
		if room <= 0 && len(versions) > 0 {
			resumeBelow = c.Timestamp + 1
			break
		}
		versions = append(versions, &wire.Row{Key: key, Value: cloneValue(c.Value), Timestamp: ts, Deleted: c.Deleted, Import: c.Import, Author: bytes.Clone(c.Author)})
		room -= rowBytes(key, c.Value) + len(c.Author)
	}
	if err := c.close(); err != nil {
		return nil, 0, err
	}
	return versions, resumeBelow, nil
}

// Existing returns the keys of a block, which is in key order, that have a live row now. They point
// into the block.
func (e *Engine) Existing(block []byte, outcomes Outcomes) ([][]byte, error) {
	return e.keysWhere(block, outcomes, func(_ hlc.Timestamp, deleted bool) bool { return !deleted })
}

// WrittenAfter is Existing for the keys that were written or deleted after a time.
func (e *Engine) WrittenAfter(block []byte, ts hlc.Timestamp, outcomes Outcomes) ([][]byte, error) {
	return e.keysWhere(block, outcomes, func(written hlc.Timestamp, _ bool) bool { return written > ts })
}

// keysWhere returns the keys of a block whose newest visible versions match. It seeks only where stored keys lie among the block's,
// and the filters admit the key.
func (e *Engine) keysWhere(block []byte, outcomes Outcomes, match func(written hlc.Timestamp, deleted bool) bool) (keys [][]byte, err error) {
	covered, err := blockSpan(block)
	if err != nil {
		return nil, err
	}
	c := cursorIn(e.viewFor(outcomes, false), covered, 0)
	c.first()
	for row := range checkedRows(block) {
		if c.valid && bytes.Compare(c.Key, row.Key) < 0 {
			c.target = appendVersionKey(c.target[:0], row.Key)
			if !c.view.MayHold(c.target) {
				continue
			}
			c.seek(row.Key, latest)
		}
		if !c.valid {
			break
		}
		if bytes.Equal(c.Key, row.Key) {
			c.hold()
			if written := c.findVisible(latest, outcomes); written != 0 && match(written, c.Deleted) {
				keys = append(keys, row.Key)
			}
		}
	}
	if err := c.close(); err != nil {
		return nil, err
	}
	return keys, nil
}
