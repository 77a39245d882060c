package table

import (
	"bytes"
	"encoding/binary"
	"sort"
	"unsafe"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// groupItems is how many items an index's summary has one abbreviation for.
const groupItems = 4

// A stored item's value is a Location and, unless they are zero, the high bits of its offset.
const nearItemBytes, farItemBytes = 8, 12

// usualSuffix is the room on the stack in which a suffix is spelled out.
const usualSuffix = 64

// index lists blocks, or the pages of a lower index, by their last keys. It is stored as a block of entries whose
// values are locations, and held in a form of which a search reads only the summary and one group of items.
type index struct {
	// prefix is shared by all the keys. The abbreviations and suffixes are of what follows it.
	prefix []byte
	// summary has the last abbreviation of each whole group.
	summary []uint64
	// packed has count items, each as what it differs by from the one before in its group. That halves their memory, which
	// decides how small a large store's blocks can be. starts says where each group is.
	packed []byte
	starts []uint32
	count  int
	// origin is what each group's first item differs from.
	origin struct{ timestamp, end uint64 }
	// pages is, in a top index, what each item locates.
	pages []slot[index]
	// These hold the prefix and the summary if they fit.
	shortPrefix  [32]byte
	shortSummary [32]uint64
}

// item is one that has been read from packed. There it is a block's head with the length in place of the value's, then
// the gap since the extent before, and then the end of the suffix.
type item struct {
	// Its suffix is so much of the one before, and then own.
	shared int
	own    []byte
	// timestamp is the highest in a block of the current stream, and the last in one of history.
	timestamp, end uint64
	length         int
	// next is where the item after it is.
	next int
}

// parse fills an empty index, and reports whether the block is well formed.
func (x *index) parse(b *block) bool {
	shared := entry.Shared(b.key(0), b.key(b.len()-1))
	x.prefix, x.summary, x.count = append(x.shortPrefix[:0], b.key(0)[:shared]...), x.shortSummary[:0], b.len()
	x.starts = make([]uint32, 0, (x.count+groupItems-1)/groupItems)
	if x.count/groupItems > len(x.shortSummary) {
		x.summary = make([]uint64, 0, x.count/groupItems)
	}
	packed := make([]byte, 0, len(b.content)+len(b.content)/2)
	var before item
	var previous []byte
	for i := range b.len() {
		at, ok := extentIn(b, i)
		if !ok || len(b.key(i)) < shared {
			return false
		}
		suffix, ts := b.key(i)[shared:], b.heads[i].timestamp
		if i == 0 {
			x.origin.timestamp, x.origin.end = ts, uint64(at.offset)
		}
		if i%groupItems == 0 {
			x.starts = append(x.starts, uint32(len(packed)))
			before, previous = x.beforeGroup(i/groupItems), nil
		} else if (i+1)%groupItems == 0 {
			x.summary = append(x.summary, entry.Abbreviate(suffix))
		}
		n := entry.Shared(previous, suffix)
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(n)), uint64(len(suffix)-n))
		packed = binary.AppendVarint(binary.AppendUvarint(packed, uint64(at.length)), int64(ts-before.timestamp))
		packed = append(binary.AppendUvarint(packed, uint64(at.offset)-before.end), suffix[n:]...)
		before.timestamp, before.end, previous = ts, uint64(at.end()), suffix
	}
	x.packed = bytes.Clone(packed)
	return true
}

// extentIn returns what an entry of a stored index locates.
func extentIn(b *block, i int) (_ extent, wellFormed bool) {
	var high uint32
	value, _ := b.value(i)
	if len(value) == farItemBytes {
		high = binary.LittleEndian.Uint32(value[nearItemBytes:])
	} else if len(value) != nearItemBytes {
		return extent{}, false
	}
	return Location(binary.LittleEndian.Uint64(value)).with(high), true
}

func (x *index) bytes() int64 {
	size := int(unsafe.Sizeof(*x)) + cap(x.packed) + 4*cap(x.starts)
	if len(x.summary) > len(x.shortSummary) {
		size += 8 * cap(x.summary)
	}
	return int64(size)
}

func (x *index) beforeGroup(group int) item {
	return item{timestamp: x.origin.timestamp, end: x.origin.end, next: int(x.starts[group])}
}

// advance makes an item the next of its group.
func (x *index) advance(it *item) {
	shared, own, length, distance, at := readHead(x.packed, it.next)
	gap, at := uvarint(x.packed, at)
	it.shared, it.length, it.next = int(shared), int(length), at+int(own)
	it.own, it.timestamp, it.end = x.packed[at:it.next], it.timestamp+(distance>>1^-(distance&1)), it.end+gap+length
}

func (x *index) item(i int) item {
	it := x.beforeGroup(i / groupItems)
	for range i%groupItems + 1 {
		x.advance(&it)
	}
	return it
}

func (x *index) extent(i int) extent {
	it := x.item(i)
	return extent{int64(it.end) - int64(it.length), it.length}
}

// suffix spells out item i's, over what room holds.
func (x *index) suffix(room []byte, i int) []byte {
	it := x.beforeGroup(i / groupItems)
	for range i%groupItems + 1 {
		x.advance(&it)
		room = append(room[:it.shared], it.own...)
	}
	return room
}

// compare orders item i's key against key.
func (x *index) compare(i int, key []byte) int {
	rest, ok := bytes.CutPrefix(key, x.prefix)
	if !ok {
		return bytes.Compare(x.prefix, key)
	}
	return bytes.Compare(x.suffix(make([]byte, 0, usualSuffix), i), rest)
}

// search returns the first item whose last entry is not before the key and timestamp, or the number of items.
// In the current stream, ts must be entry.Latest.
func (x *index) search(key []byte, ts uint64) int {
	rest, ok := bytes.CutPrefix(key, x.prefix)
	if !ok {
		if bytes.Compare(key, x.prefix) < 0 {
			return 0
		}
		return x.count
	}
	abbreviation := entry.Abbreviate(rest)
	group := entry.Rank(x.summary, abbreviation)
	if tied := x.summary[group:]; len(tied) > 0 && tied[0] == abbreviation {
		first := group
		group += sort.Search(len(tied), func(i int) bool {
			return tied[i] != abbreviation || x.searchGroup(first+i, rest, ts) < (first+i+1)*groupItems
		})
	}
	return x.searchGroup(group, rest, ts)
}

// searchGroup is search among one group's items, for a suffix. Like pick, it spells out none.
func (x *index) searchGroup(group int, suffix []byte, ts uint64) int {
	i, end := group*groupItems, min((group+1)*groupItems, x.count)
	if i == end {
		return end
	}
	for it, matched := x.beforeGroup(group), 0; i < end; i++ {
		x.advance(&it)
		if it.shared > matched {
			continue
		}
		wanted := suffix[it.shared:]
		n := entry.Shared(it.own, wanted)
		if matched = it.shared + n; n < len(it.own) && (n == len(wanted) || it.own[n] > wanted[n]) || n == len(wanted) && it.timestamp <= ts {
			break
		}
	}
	return i
}
