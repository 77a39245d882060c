package table

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// index lists blocks, or the pages of a lower index, by their last keys. It is stored as a block of entries whose
// values are locations, and held in a form that is quicker to search.
type index struct {
	// prefix is shared by all the keys. The abbreviations and suffixes are of what follows it.
	prefix        []byte
	abbreviations []uint64
	// shortPrefix holds the prefix if it fits, which saves a search one wait for memory.
	shortPrefix [40]byte
	items       []item
	suffixes    []byte
	// pages is, in a top index, what each item locates.
	pages []slot[index]
}

type item struct {
	location Location
	// timestamp is the highest in a block of the current stream, and the last in one of history.
	timestamp  uint64
	start, end uint32
}

// parseIndex returns nil if the block is malformed.
func parseIndex(block []byte) *index {
	starts, ok := splitBlock(make([]uint32, 0, 128), block)
	if !ok {
		return nil
	}
	first := entry.Entry(block).Key()
	shared := entry.Shared(first, entry.Entry(block[starts[len(starts)-1]:]).Key())
	x := &index{abbreviations: make([]uint64, len(starts)), items: make([]item, len(starts))}
	keyBytes := 0
	for e := range entry.All(block) {
		if len(e.Key()) < shared || len(e.Value()) != 8 {
			return nil
		}
		keyBytes += len(e.Key()) - shared
	}
	keys := make([]byte, 0, keyBytes)
	for i, start := range starts {
		e := entry.Entry(block[start:])
		suffix := e.Key()[shared:]
		x.abbreviations[i] = entry.Abbreviate(suffix)
		x.items[i] = item{Location(binary.LittleEndian.Uint64(e.Value())), e.Timestamp(), uint32(len(keys)), uint32(len(keys) + len(suffix))}
		keys = append(keys, suffix...)
	}
	x.prefix, x.suffixes = append(x.shortPrefix[:0], first[:shared]...), keys
	return x
}

// splitBlock appends where each entry starts. It reports whether the block is whole entries, and at least one.
func splitBlock(starts []uint32, block []byte) (_ []uint32, ok bool) {
	for at := 0; at < len(block); at += entry.Entry(block[at:]).Len() {
		if !entry.Entry(block[at:]).Whole() {
			return starts, false
		}
		starts = append(starts, uint32(at))
	}
	return starts, len(block) > 0
}

func (x *index) bytes() int64 {
	const fixed, perItem = 192, 8 + 24
	return int64(fixed + perItem*len(x.items) + len(x.prefix) + len(x.suffixes) + slotBytes*len(x.pages))
}

func (x *index) suffix(i int) []byte { return x.suffixes[x.items[i].start:x.items[i].end] }

// compare orders item i's key against key.
func (x *index) compare(i int, key []byte) int {
	if rest, ok := bytes.CutPrefix(key, x.prefix); ok {
		return bytes.Compare(x.suffix(i), rest)
	}
	return bytes.Compare(x.prefix, key)
}

// search returns the first item whose last entry is not before the key and timestamp, or the number of items.
// In the current stream, ts must be entry.Latest.
func (x *index) search(key []byte, ts uint64) int {
	rest, ok := bytes.CutPrefix(key, x.prefix)
	if !ok {
		if bytes.Compare(key, x.prefix) < 0 {
			return 0
		}
		return len(x.items)
	}
	abbreviation := entry.Abbreviate(rest)
	low := entry.Rank(x.abbreviations, abbreviation)
	if low == len(x.items) || x.abbreviations[low] != abbreviation {
		return low
	}
	return low + sort.Search(len(x.items)-low, func(i int) bool {
		if i += low; x.abbreviations[i] != abbreviation {
			return true
		}
		order := bytes.Compare(x.suffix(i), rest)
		return order > 0 || order == 0 && x.items[i].timestamp <= ts
	})
}
