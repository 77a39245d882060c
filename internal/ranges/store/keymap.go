package store

import (
	"sort"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// keyMap is an unchanging copy of the index by key.
//
// Every request starts with a search here, which in the tree misses the processor's cache at each step. So a
// keyMap that has served as many searches as it has ranges lays them out in one block of memory.
type keyMap struct {
	tree     *slots
	searches atomic.Int64
	flat     atomic.Pointer[[]mapEntry]
}

type mapEntry struct {
	start, end string
	replica    *replica.Replica
}

func text(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// find returns the replica that holds key or, if reverse, the keys just below it.
func (a *keyMap) find(key []byte, reverse bool) *replica.Replica {
	k := text(key)
	if t := a.lastBegun(k, reverse); k < t.end || reverse && k == t.end {
		return t.replica
	}
	return nil
}

// lastBegun returns the last range that starts before key or, unless reverse, at it.
func (a *keyMap) lastBegun(key string, reverse bool) (found mapEntry) {
	begun := func(start string) bool { return start <= key && (!reverse || start != key) }
	if flat := a.flat.Load(); flat != nil {
		if n := sort.Search(len(*flat), func(i int) bool { return !begun((*flat)[i].start) }); n > 0 {
			return (*flat)[n-1]
		}
		return mapEntry{}
	}
	if a.searches.Add(1) == int64(a.tree.Len()) {
		a.flatten()
	}
	a.tree.Descend(key, func(start string, s *slot) bool {
		if begun(start) {
			found = mapEntry{start, text(s.desc.End), s.replica}
		}
		return found.replica == nil
	})
	return found
}

func (a *keyMap) flatten() {
	var keys strings.Builder
	flat := make([]mapEntry, 0, a.tree.Len())
	a.tree.Scan(func(start string, s *slot) bool {
		keys.WriteString(start)
		keys.Write(s.desc.End)
		flat = append(flat, mapEntry{start, text(s.desc.End), s.replica})
		return true
	})
	rest := keys.String()
	for i := range flat {
		t := &flat[i]
		t.start, rest = rest[:len(t.start)], rest[len(t.start):]
		t.end, rest = rest[:len(t.end)], rest[len(t.end):]
	}
	a.flat.Store(&flat)
}
