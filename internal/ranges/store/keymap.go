package store

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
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
		at := 0
		for level := range flat.levels {
			at = flat.descend(level, at, key, reverse)
		}
		return flat.owners[at]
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
	var at [prefetchKeys]int
	for level := range flat.levels {
		for i, key := range keys {
			at[i] = flat.descend(level, at[i], key, false)
		}
	}
	for i := range keys {
		found[i] = flat.owners[at[i]]
	}
}

// flatMap cuts the key space at the bounds of the store's ranges.
type flatMap struct {
	bounds [][]byte
	// owners has the replica, or nil, below each bound and above the last.
	owners []*replica.Replica
	// levels is a search tree, from its root down. The last has all bounds, and each other the last bound of every full fork below.
	levels [][]fork
}

const (
	forkBits   = 4
	forkBounds = 1 << forkBits
)

// fork tells neighbouring bounds of a level apart by the word that follows what they all have in common.
type fork struct {
	prefix []byte
	bounds int
	// words is filled up with the highest number.
	words [forkBounds]uint64
	// shortPrefix holds the prefix if it fits.
	shortPrefix [32]byte
}

func flatten(tree *slots) *flatMap {
	f := &flatMap{owners: []*replica.Replica{nil}}
	tree.Scan(func(start string, s *slot) bool {
		if n := len(f.bounds); n == 0 || text(f.bounds[n-1]) != start {
			f.bounds, f.owners = append(f.bounds, []byte(start)), append(f.owners, nil)
		}
		f.owners[len(f.bounds)] = s.replica
		f.bounds, f.owners = append(f.bounds, s.desc.End), append(f.owners, nil)
		return true
	})
	for bounds := f.bounds; len(bounds) > 0; {
		level := make([]fork, len(bounds)/forkBounds+1)
		var above [][]byte
		for i := range level {
			own := bounds[i*forkBounds : min((i+1)*forkBounds, len(bounds))]
			level[i].fill(own)
			if len(own) == forkBounds {
				above = append(above, own[forkBounds-1])
			}
		}
		f.levels, bounds = slices.Insert(f.levels, 0, level), above
	}
	return f
}

func (k *fork) fill(bounds [][]byte) {
	if k.bounds = len(bounds); k.bounds > 0 {
		k.prefix = append(k.shortPrefix[:0], bounds[0][:entry.Shared(bounds[0], bounds[k.bounds-1])]...)
	}
	for i := range k.words {
		if k.words[i] = math.MaxUint64; i < k.bounds {
			k.words[i] = entry.Abbreviate(bounds[i][len(k.prefix):])
		}
	}
}

// place returns how many of the fork's bounds are below a key, at least and at most.
func (k *fork) place(key []byte) (least, most int) {
	rest, ok := bytes.CutPrefix(key, k.prefix)
	if !ok {
		if bytes.Compare(key, k.prefix) < 0 {
			return 0, 0
		}
		return k.bounds, k.bounds
	}
	word := entry.Abbreviate(rest)
	least = entry.Rank(k.words[:], word)
	for most = least; most < k.bounds && k.words[most] == word; {
		most++
	}
	return least, most
}

// descend takes a search through the fork of a level that it is at. It returns how many of that level's bounds the key has
// passed, which is the number of its fork in the next level or, after the last, of its owner.
func (f *flatMap) descend(level, at int, key []byte, reverse bool) int {
	least, most := f.levels[level][at].place(key)
	passed, levelsBelow := at*forkBounds+least, len(f.levels)-1-level
	if most > least {
		passed += sort.Search(most-least, func(i int) bool {
			order := bytes.Compare(key, f.bounds[(passed+i+1)<<(forkBits*levelsBelow)-1])
			return order < 0 || reverse && order == 0
		})
	}
	if levelsBelow > 0 {
		prefetch.Shared(&f.levels[level+1][passed])
	} else {
		prefetch.Shared(&f.owners[passed])
	}
	return passed
}
