package table

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// groupItems is how many items an index's summary has one abbreviation for.
const groupItems = 8

// An item's value is a Location and, unless they are zero, the high bits of its offset.
const nearItemBytes, farItemBytes = 8, 12

// index lists blocks, or the pages of a lower index, by their last keys. It is stored as a block of entries whose
// values are locations, and held in a form that a search waits for only twice: for this, and for one group of items.
type index struct {
	// prefix is shared by all the keys. The abbreviations and suffixes are of what follows it.
	prefix []byte
	// summary has the last abbreviation of each whole group.
	summary []uint64
	items   []item
	// pages is, in a top index, what each item locates.
	pages []slot[index]
	// These hold the prefix and the summary if they fit.
	shortPrefix  [40]byte
	shortSummary [16]uint64

	// high has the high bits of each item's offset, or is nil if all are zero.
	high []uint32

	// A search seldom needs these. A timestamp is the highest in a block of the current stream, and the last in one of history.
	timestamps []uint64
	// starts has one more than there are items, which says where the last suffix ends.
	starts   []uint32
	suffixes []byte
}

type item struct {
	abbreviation uint64
	location     Location
}

// parse fills an empty index, and reports whether the block is well formed.
func (x *index) parse(b *block) bool {
	n := b.len()
	shared := entry.Shared(b.key(0), b.key(n-1))
	x.prefix, x.summary = append(x.shortPrefix[:0], b.key(0)[:shared]...), x.shortSummary[:0]
	x.items, x.timestamps, x.starts = make([]item, n), make([]uint64, n), make([]uint32, n+1)
	x.suffixes = make([]byte, 0, max(len(b.keys)-n*shared, 0))
	for i := range n {
		location, _ := b.value(i)
		if len(b.key(i)) < shared || len(location) != nearItemBytes && len(location) != farItemBytes {
			return false
		}
		if len(location) == farItemBytes {
			if x.high == nil {
				x.high = make([]uint32, n)
			}
			x.high[i] = binary.LittleEndian.Uint32(location[nearItemBytes:])
		}
		suffix := b.key(i)[shared:]
		x.items[i] = item{entry.Abbreviate(suffix), Location(binary.LittleEndian.Uint64(location))}
		x.suffixes = append(x.suffixes, suffix...)
		x.timestamps[i], x.starts[i+1] = b.heads[i].timestamp, uint32(len(x.suffixes))
		if (i+1)%groupItems == 0 {
			x.summary = append(x.summary, x.items[i].abbreviation)
		}
	}
	return true
}

func (x *index) bytes() int64 {
	const fixed, perItem = 344, 16 + 8 + 4
	return int64(fixed + perItem*len(x.items) + len(x.suffixes) + 4*len(x.high))
}

func (x *index) extent(i int) extent {
	if x.high == nil {
		return x.items[i].location.with(0)
	}
	return x.items[i].location.with(x.high[i])
}

func (x *index) suffix(i int) []byte { return x.suffixes[x.starts[i]:x.starts[i+1]] }

// compare orders item i's key against key.
func (x *index) compare(i int, key []byte) int {
	rest, ok := bytes.CutPrefix(key, x.prefix)
	if !ok {
		return bytes.Compare(x.prefix, key)
	}
	if own, other := x.items[i].abbreviation, entry.Abbreviate(rest); own < other {
		return -1
	} else if own > other {
		return 1
	}
	return bytes.Compare(x.suffix(i), rest)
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
	low := entry.Rank(x.summary, abbreviation) * groupItems
	for _, item := range x.items[low:min(low+groupItems, len(x.items))] {
		if item.abbreviation < abbreviation {
			low++
		}
	}
	if low == len(x.items) || x.items[low].abbreviation != abbreviation {
		return low
	}
	return low + sort.Search(len(x.items)-low, func(i int) bool {
		if i += low; x.items[i].abbreviation != abbreviation {
			return true
		}
		order := bytes.Compare(x.suffix(i), rest)
		return order > 0 || order == 0 && x.timestamps[i] <= ts
	})
}
