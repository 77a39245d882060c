package mvcc

import (
	"slices"
	"sync"
)

const prefetchedKeys = 2 * fetchedAtOnce

// storedKeys is memory for the keys that a Prefetch takes to the tree.
var storedKeys = sync.Pool{New: func() any { return new([prefetchedKeys][]byte) }}

// Prefetch makes Gets or Peeks of several keys wait for memory together: for the cache of newest versions, and then for the
// filters and indexes of the keys that it lacks.
func (e *Engine) Prefetch(keys [][]byte) {
	if !e.newest.ready.Load() {
		return
	}
	missing := storedKeys.Get().(*[prefetchedKeys][]byte)
	defer storedKeys.Put(missing)
	var hashes [prefetchedKeys]uint64
	for group := range slices.Chunk(keys, prefetchedKeys) {
		for i, key := range group {
			hashes[i] = e.newest.hash(key)
		}
		e.newest.fetch(hashes[:len(group)]...)
		n := 0
		for i, key := range group {
			if !e.newest.fetchEntry(hashes[i]) {
				missing[n] = appendVersionKey(missing[n][:0], key)
				n++
			}
		}
		if n > 0 {
			e.db.Prefetch(missing[:n])
		}
	}
}
