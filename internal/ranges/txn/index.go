package txn

import (
	"hash/maphash"
	"slices"
)

// roomyIndex is the size beyond which an index gives its memory back once it is empty.
const roomyIndex = 64

var keySeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// index finds items by a hash, in the order of their adding. Its users check what it finds, since two
// things may share a hash.
type index[T comparable] struct {
	items map[uint64][]T
	// size is the map's length, which would take another cache miss to learn.
	size  int
	roomy bool
}

func (x *index[T]) find(hash uint64) []T { return x.items[hash] }

// findKey is find for a key's hash.
func (x *index[T]) findKey(key []byte) []T {
	if x.size == 0 {
		return nil
	}
	return x.items[hashOf(key)]
}

func (x *index[T]) add(hash uint64, item T) {
	if x.items == nil {
		x.items = map[uint64][]T{}
	}
	x.items[hash] = append(x.items[hash], item)
	x.size = len(x.items)
	x.roomy = x.roomy || x.size > roomyIndex
}

func (x *index[T]) remove(hash uint64, item T) {
	switch items := x.items[hash]; {
	case len(items) > 1:
		x.items[hash] = without(items, item)
	case len(items) == 1 && items[0] == item:
		delete(x.items, hash)
		if x.size--; x.roomy && x.size == 0 {
			*x = index[T]{}
		}
	}
}

// without removes an item, at no cost if it is the first.
func without[T comparable](items []T, item T) []T {
	switch i := slices.Index(items, item); i {
	case -1:
		return items
	case 0:
		clear(items[:1])
		return items[1:]
	default:
		return slices.Delete(items, i, i+1)
	}
}
