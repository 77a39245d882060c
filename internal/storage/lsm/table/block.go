package table

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// A block starts with a varint: the length of its heads times two, plus one if its values are compressed. The heads and
// the values follow. A head is four varints and the end of a key: how much the key shares with the one before, how much
// follows, the value's length above two flags, and the timestamp's distance from the one before.
const (
	erasureFlag = 1
	// olderFlag says that the history stream has more entries of the key.
	olderFlag = 2
	flagBits  = 2
)

// blockWriter gathers a block's entries.
type blockWriter struct {
	heads, values []byte
	// lastKey outlasts the block.
	lastKey []byte
	// lastFlags is where in heads the last entry's flags are.
	lastFlags int
	// size is what the entries would take in a batch.
	size, entries int
	last, newest  uint64
}

// add takes an entry whose key shares so much with lastKey.
func (b *blockWriter) add(key []byte, shared int, ts uint64, value []byte, flags uint64) {
	b.addHead(key, shared, ts, len(value), flags)
	b.values = append(b.values, value...)
}

func (b *blockWriter) addHead(key []byte, shared int, ts uint64, valueBytes int, flags uint64) {
	if b.lastKey = append(b.lastKey[:shared], key[shared:]...); b.entries == 0 {
		shared = 0
	}
	b.heads = binary.AppendUvarint(binary.AppendUvarint(b.heads, uint64(shared)), uint64(len(key)-shared))
	b.lastFlags = len(b.heads)
	b.heads = binary.AppendVarint(binary.AppendUvarint(b.heads, uint64(valueBytes)<<flagBits|flags), int64(ts-b.last))
	b.heads = append(b.heads, key[shared:]...)
	b.size, b.entries, b.last, b.newest = b.size+entry.Size(len(key), valueBytes), b.entries+1, ts, max(b.newest, ts)
}

// finish appends the block's content, and starts the next.
func (b *blockWriter) finish(dst []byte) []byte {
	start := len(dst)
	dst = append(binary.AppendUvarint(dst, uint64(len(b.heads))<<1), b.heads...)
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(b.values)))
	if n := len(s2.Encode(dst[len(dst):cap(dst)], b.values)); n < len(b.values)-len(b.values)/8 {
		dst = dst[:len(dst)+n]
		dst[start] |= 1
	} else {
		dst = append(dst, b.values...)
	}
	b.reset()
	return dst
}

func (b *blockWriter) reset() {
	*b = blockWriter{heads: b.heads[:0], values: b.values[:0], lastKey: b.lastKey}
}

// block is a block whose keys have been spelled out. Its values stay compressed until one is wanted.
type block struct {
	// heads has one more than there are entries, which says where the last ends.
	heads []head
	keys  []byte
	// content is the block as it is stored, without its checksum.
	content, values []byte
	// tag comes before each of the values.
	tag          []byte
	compressed   bool
	erasures     bool
	decompressed []byte
	// valueBytes is how long the values are once they are decompressed.
	valueBytes int
}

type head struct {
	timestamp uint64
	// key and value say where those start. The value's offset lies above the flags.
	key, value uint32
}

// uvarint reads a number at an offset, and returns the offset after it, or one beyond the data.
func uvarint(data []byte, at int) (x uint64, next int) {
	for shift := uint(0); at < len(data); shift += 7 {
		b := data[at]
		if x, at = x|uint64(b&0x7f)<<(shift&63), at+1; b < 0x80 {
			return x, at
		}
	}
	return 0, len(data) + 1
}

// readHead is uvarint for a head's four numbers. It reads those of the usual sizes with no branch on their lengths,
// which the processor could not predict.
func readHead(data []byte, at int) (shared, rest, size, distance uint64, next int) {
	const usualBytes, more = 1 + 1 + 2 + 8, 0x8080808080808080
	if len(data)-at >= usualBytes {
		h := (*[usualBytes]byte)(data[at:])
		long := uint64(h[2] >> 7)
		high, x := uint64(h[3])&-long, binary.LittleEndian.Uint64(h[3+long:])
		if ends := ^x & more; ends != 0 && uint64(h[0]|h[1])|high < 0x80 {
			x &= (ends ^ (ends - 1)) &^ more
			x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
			x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
			x = x&0x000000000fffffff | x&0x0fffffff00000000>>4
			return uint64(h[0]), uint64(h[1]), uint64(h[2]&0x7f) | high<<7, x, at + 4 + int(long) + bits.TrailingZeros64(ends)/8
		}
	}
	shared, at = uvarint(data, at)
	rest, at = uvarint(data, at)
	size, at = uvarint(data, at)
	distance, at = uvarint(data, at)
	return shared, rest, size, distance, at
}

// parse reports whether the content is well formed and has an entry. The block points into it.
func (b *block) parse(content []byte) bool {
	b.content = content
	b.tag, content = cutTag(content)
	first, at := uvarint(content, 0)
	if at > len(content) || first>>1 > uint64(len(content)-at) {
		return false
	}
	stored := content[:at+int(first>>1)]
	heads, keys := b.heads[:0], b.keys[:0]
	var ts, valueEnd, anyFlags uint64
	for previous := 0; at < len(stored); {
		var shared, rest, size, distance uint64
		shared, rest, size, distance, at = readHead(content, at)
		start := len(keys)
		if at > len(stored) || shared > uint64(start-previous) || rest > uint64(len(stored)-at) || valueEnd+size>>flagBits > entry.MaxBytes {
			return false
		}
		ts += distance>>1 ^ -(distance & 1)
		heads = append(heads, head{ts, uint32(start), uint32(valueEnd<<flagBits | size%(1<<flagBits))})
		keys = append(append(keys, keys[previous:previous+int(shared)]...), stored[at:at+int(rest)]...)
		previous, at, valueEnd, anyFlags = start, at+int(rest), valueEnd+size>>flagBits, anyFlags|size
	}
	heads = append(heads, head{0, uint32(len(keys)), uint32(valueEnd << flagBits)})
	b.heads, b.keys, b.valueBytes = heads, keys, int(valueEnd)
	b.values, b.compressed, b.erasures = content[len(stored):], first&1 != 0, anyFlags&erasureFlag != 0
	return b.len() > 0 && (b.compressed || uint64(len(b.values)) == valueEnd)
}

// forget lets go of the content, and of more memory than an ordinary block needs.
func (b *block) forget() {
	if b.content, b.tag, b.values, b.decompressed = nil, nil, nil, release(b.decompressed); cap(b.keys) > keptBytes {
		b.keys = nil
	}
}

func (b *block) len() int             { return len(b.heads) - 1 }
func (b *block) valueStart(i int) int { return int(b.heads[i].value >> flagBits) }
func (b *block) hasOlder(i int) bool  { return b.heads[i].value&olderFlag != 0 }

// size is what the entries would take in a batch.
func (b *block) size() int {
	return b.len()*entry.Size(0, len(b.tag)) + len(b.keys) + b.valueStart(b.len())
}

func (b *block) key(i int) []byte {
	end := b.heads[i+1].key
	return b.keys[b.heads[i].key:end:end]
}

// before reports whether entry i sorts before one with that key and timestamp.
func (b *block) before(i int, key []byte, ts uint64) bool {
	order := bytes.Compare(b.key(i), key)
	return order < 0 || order == 0 && b.heads[i].timestamp > ts
}

// search returns the first entry that is not before the key and timestamp, or the number of entries.
func (b *block) search(key []byte, ts uint64) int {
	low, high := 0, b.len()
	for low < high {
		if middle := (low + high) / 2; b.before(middle, key, ts) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// value returns entry i's value without the tag, unless the values are malformed.
func (b *block) value(i int) (_ []byte, ok bool) {
	if b.compressed {
		size := b.valueBytes
		if stated, err := s2.DecodedLen(b.values); err != nil || stated != size {
			return nil, false
		}
		b.decompressed = roomFor(b.decompressed, size)
		values, err := s2.Decode(b.decompressed[:size], b.values)
		if err != nil {
			return nil, false
		}
		b.values, b.compressed = values, false
	}
	return b.values[b.valueStart(i):b.valueStart(i+1)], true
}

// entry returns entry i, in the memory of dst if that has room, or nil if the values are malformed.
func (b *block) entry(dst []byte, i int) entry.Entry {
	if b.heads[i].value&erasureFlag != 0 {
		return entry.AppendErasure(dst, b.key(i), b.heads[i].timestamp)
	}
	if value, ok := b.value(i); ok {
		return entry.Append(roomFor(dst, entry.Size(len(b.key(i)), len(b.tag)+len(value))), b.key(i), b.heads[i].timestamp, b.tag, value)
	}
	return nil
}
