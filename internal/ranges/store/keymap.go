package store

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// keyMap is an unchanging copy of the index by key.
//
// Every request starts with a search here, which in the tree misses the processor's cache at each step. So a
// keyMap that has served as many searches as it has ranges makes a flatMap of them.
type keyMap struct {
	tree     *slots
	searches atomic.Int64
	flat     atomic.Pointer[flatMap]
}

func text(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// find returns the replica that holds key or, if reverse, the keys just below it.
func (a *keyMap) find(key []byte, reverse bool) (found *replica.Replica) {
	k := text(key)
	if flat := a.flat.Load(); flat != nil {
		s := flat.begin()
		for s.low < s.high {
			flat.narrow(&s, k, reverse)
		}
		return flat.owners[s.low]
	}
	if a.searches.Add(1) == int64(a.tree.Len()) {
		a.flat.Store(flatten(a.tree))
	}
	a.tree.Descend(k, func(start string, s *slot) bool {
		if reverse && start == k {
			return true
		}
		if end := text(s.desc.End); k < end || reverse && k == end {
			found = s.replica
		}
		return false
	})
	return found
}

// findAll is find for several keys.
func (a *keyMap) findAll(keys [][]byte, found *[prefetchKeys]*replica.Replica) {
	flat := a.flat.Load()
	if flat == nil {
		for i, key := range keys {
			found[i] = a.find(key, false)
		}
		return
	}
	var searches [prefetchKeys]search
	for i := range keys {
		searches[i] = flat.begin()
	}
	for left := len(flat.bounds); left > 0; left /= 2 {
		for i, key := range keys {
			if searches[i].low < searches[i].high {
				flat.narrow(&searches[i], text(key), false)
			}
		}
	}
	for i := range keys {
		found[i] = flat.owners[searches[i].low]
	}
}

// flatMap cuts the key space at the bounds of the store's ranges. Its binary search compares one word at each step.
type flatMap struct {
	bounds []string
	// owners has the replica, or nil, below each bound and above the last.
	owners []*replica.Replica
	// steps is the search's tree, in which 2i and 2i+1 follow i.
	steps []searchStep
}

// searchStep has the word of its bound that follows the bytes which all keys that get so far have in common.
type searchStep struct {
	word   uint64
	offset int
}

// search says that from low to high bounds lie below a key.
type search struct{ low, high, step int }

func flatten(tree *slots) *flatMap {
	f := &flatMap{owners: []*replica.Replica{nil}}
	tree.Scan(func(start string, s *slot) bool {
		if n := len(f.bounds); n == 0 || f.bounds[n-1] != start {
			f.bounds, f.owners = append(f.bounds, start), append(f.owners, nil)
		}
		f.owners[len(f.bounds)] = s.replica
		f.bounds, f.owners = append(f.bounds, text(s.desc.End)), append(f.owners, nil)
		return true
	})
	f.steps = make([]searchStep, 1<<bits.Len(uint(len(f.bounds))))
	f.plan(f.begin())
	return f
}

func (f *flatMap) plan(s search) {
	if s.low == s.high {
		return
	}
	middle, shared := (s.low+s.high)/2, 0
	if s.low > 0 && s.high < len(f.bounds) {
		for a, b := f.bounds[s.low-1], f.bounds[s.high]; shared < min(len(a), len(b)) && a[shared] == b[shared]; {
			shared++
		}
	}
	f.steps[s.step] = searchStep{wordAt(f.bounds[middle], shared), shared}
	f.plan(search{s.low, middle, 2 * s.step})
	f.plan(search{middle + 1, s.high, 2*s.step + 1})
}

func (f *flatMap) begin() search { return search{0, len(f.bounds), 1} }

// narrow takes one step of a search that has not ended.
func (f *flatMap) narrow(s *search, key string, reverse bool) {
	// The four steps that may come after the next share a cache line.
	if ahead := 4 * s.step; ahead < len(f.steps) {
		prefetch.Shared(&f.steps[ahead])
	} else {
		prefetch.Shared(&f.owners[s.low])
	}
	middle, step := (s.low+s.high)/2, f.steps[s.step]
	word := wordAt(key, step.offset)
	// Arithmetic, since a branch would be mispredicted every other time.
	_, above := bits.Sub64(step.word, word, 0)
	if word == step.word && (key > f.bounds[middle] || !reverse && key == f.bounds[middle]) {
		above = 1
	}
	s.low += (middle + 1 - s.low) * int(above)
	s.high = middle + (s.high-middle)*int(above)
	s.step = 2*s.step + int(above)
}

// wordAt returns eight bytes of a key, with zeros past its end.
func wordAt(key string, offset int) uint64 {
	if offset+8 <= len(key) {
		return binary.BigEndian.Uint64([]byte(key[offset : offset+8]))
	}
	if len(key) >= 8 {
		return binary.BigEndian.Uint64([]byte(key[len(key)-8:])) << (8 * (offset + 8 - len(key)))
	}
	var word uint64
	for i := offset; i < len(key); i++ {
		word |= uint64(key[i]) << (56 - 8*(i-offset))
	}
	return word
}
