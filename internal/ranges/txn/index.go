package txn

import (
	"hash/maphash"
	"slices"
)

// fewItems is how many items an index holds in place. Most ranges have no more than that under way, and
// are seldom in the processor's cache, where a map would take three misses more.
const fewItems = 8

var keySeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// index finds items by a hash, in the order of their adding. Its users check what it finds, since two
// things may share a hash. What it has found is good until it is next changed.
type index[T comparable] struct {
	size int
	// many has all items, from when there are too many until there are none.
	many map[uint64][]T
	// Otherwise they are here, and those of one hash are next to each other.
	hashes [fewItems]uint64
	items  [fewItems]T
}

// run returns where the items of a hash lie among the few, or would go.
func (x *index[T]) run(hash uint64) (from, to int) {
	for from < x.size && x.hashes[from] != hash {
		from++
	}
	for to = from; to < x.size && x.hashes[to] == hash; {
		to++
	}
	return from, to
}

func (x *index[T]) find(hash uint64) []T {
	if x.many != nil {
		return x.many[hash]
	}
	from, to := x.run(hash)
	return x.items[from:to]
}

// findKey is find for a key's hash.
func (x *index[T]) findKey(key []byte) []T {
	if x.size == 0 {
		return nil
	}
	return x.find(hashOf(key))
}

// all returns a list of the items, which the index's changes do not affect.
func (x *index[T]) all() []T {
	if x.many == nil {
		return slices.Clone(x.items[:x.size])
	}
	all := make([]T, 0, x.size)
	for _, items := range x.many {
		all = append(all, items...)
	}
	return all
}

func (x *index[T]) add(hash uint64, item T) {
	if x.many == nil && x.size == fewItems {
		many := make(map[uint64][]T, 2*fewItems)
		for i, hash := range x.hashes {
			many[hash] = append(many[hash], x.items[i])
		}
		*x = index[T]{size: fewItems, many: many}
	}
	if x.many != nil {
		x.many[hash] = append(x.many[hash], item)
	} else {
		_, at := x.run(hash)
		copy(x.hashes[at+1:], x.hashes[at:x.size])
		copy(x.items[at+1:], x.items[at:x.size])
		x.hashes[at], x.items[at] = hash, item
	}
	x.size++
}

func (x *index[T]) remove(hash uint64, item T) {
	items := x.find(hash)
	i := slices.Index(items, item)
	switch {
	case i < 0:
		return
	case x.many == nil:
		from, _ := x.run(hash)
		_ = slices.Delete(x.hashes[:x.size], from+i, from+i+1)
		_ = slices.Delete(x.items[:x.size], from+i, from+i+1)
	case x.size == 1:
		x.many = nil
	case len(items) == 1:
		delete(x.many, hash)
	default:
		x.many[hash] = without(items, item)
	}
	x.size--
}

// drop removes an item under all its hashes, and reports whether it could without being told them.
func (x *index[T]) drop(item T) bool {
	if x.many != nil {
		return false
	}
	kept := 0
	for i, other := range x.items[:x.size] {
		if other != item {
			x.hashes[kept], x.items[kept] = x.hashes[i], other
			kept++
		}
	}
	clear(x.items[kept:x.size])
	x.size = kept
	return true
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
