package kv

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/api/wire"
)

// fewKeys bounds the reads and locks that are searched for each write.
const fewKeys = 16

var hotSeed = maphash.MakeSeed()

// hotKeys remembers some of the keys that holders have lately called contended. It may forget any.
type hotKeys [256]atomic.Uint64

func (h *hotKeys) add(key []byte) {
	hash := maphash.Bytes(hotSeed, key)
	h[hash%uint64(len(h))].Store(hash)
}

func (h *hotKeys) has(key []byte) bool {
	hash := maphash.Bytes(hotSeed, key)
	return h[hash%uint64(len(h))].Load() == hash
}

// anchor returns the written key that others most likely want too. Nobody waits for a commit in its anchor's
// range, as they do for its other parts, and it is validated there first. So the choice goes by what is locked,
// then by counters whose sums are wanted, by what is known to be hot, by what was read, and only then by the order of the
// writes. A counter that is shared comes last, since it is a part anyway (X13).
func (db *DB) anchor(t *wire.Txn, locked [][]byte) []byte {
	const wasLocked, isSummed, isHot, wasRead = 8, 4, 2, 1
	best, highest := t.Writes[0].Key, -1
	for i := 0; i < len(t.Writes) && len(t.Writes) > 1; i++ {
		w, score := t.Writes[i], 0
		if w.MayShare() {
			continue
		}
		if slices.ContainsFunc(few(locked), func(key []byte) bool { return bytes.Equal(key, w.Key) }) {
			score += wasLocked
		}
		if w.Kind == wire.Write_ADD {
			score += isSummed
		} else if db.hot.has(w.Key) || db.crowded.has(w.Key) {
			score += isHot
		}
		if slices.ContainsFunc(few(t.Reads), func(read *wire.Span) bool { return bytes.Equal(read.Start, w.Key) }) ||
			slices.ContainsFunc(few(t.Conditions), func(c *wire.Condition) bool { return bytes.Equal(c.Key, w.Key) }) {
			score += wasRead
		}
		// All clients must pick the same of two counters.
		if score > highest || score == highest && w.Kind == wire.Write_ADD && bytes.Compare(w.Key, best) < 0 {
			best, highest = w.Key, score
		}
	}
	return best
}

func few[T any](list []T) []T { return list[:min(len(list), fewKeys)] }
