package extsort

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/api"
)

// A record, in a buffer or a run, is the key's size, the value's size and the order, and then the
// key and the value.
const recordHead = 4 + 4 + 8

func appendRecord(to []byte, row *Row) []byte {
	to = binary.LittleEndian.AppendUint32(to, uint32(len(row.Key)))
	to = binary.LittleEndian.AppendUint32(to, uint32(len(row.Value)))
	to = binary.LittleEndian.AppendUint64(to, row.Order)
	return append(append(to, row.Key...), row.Value...)
}

// recordSize returns the size of the record that has this head.
func recordSize(head []byte) int {
	return recordHead + int(binary.LittleEndian.Uint32(head)) + int(binary.LittleEndian.Uint32(head[4:]))
}

func rowOf(record []byte) Row {
	keyEnd := recordHead + int(binary.LittleEndian.Uint32(record))
	return Row{record[recordHead:keyEnd], record[keyEnd:recordSize(record)], binary.LittleEndian.Uint64(record[8:])}
}

// buffer holds records in the order they came, and slots that are sorted in their place.
type buffer struct {
	data  []byte
	slots []slot
	// limit is the size at which it counts as full.
	limit int
	// prefix is what all keys start with.
	prefix []byte
	// outdated is how many of the first slots were made when it was longer.
	outdated int
}

type slot struct {
	// short is the first eight bytes of the key after those that all keys share. Most comparisons
	// need nothing else, and so do not miss the cache.
	short  uint64
	offset int
}

const slotBytes = 16

// reserve makes room for n more bytes. A buffer grows in three steps, so that a small sort stays small and a
// large one copies little.
func (b *buffer) reserve(n int) {
	const smallShare, middleShare = 32, 5
	if size := len(b.data) + n; size > cap(b.data) {
		switch {
		case size <= b.limit/smallShare:
			size = b.limit / smallShare
		case size <= b.limit/middleShare:
			size = b.limit / middleShare
		default:
			size = max(size, b.limit+b.limit/smallShare)
		}
		b.data = append(make([]byte, 0, size), b.data...)
	}
}

var errMalformedFrame = api.Errorf(api.Code_DAMAGED, "a frame of sorted rows is malformed")

func (b *buffer) addFrame(packed []byte, wanted func(order uint64) bool) error {
	size, err := s2.DecodedLen(packed)
	if err != nil {
		return errMalformedFrame
	}
	b.reserve(size)
	offset := len(b.data)
	b.data = b.data[:offset+size]
	if _, err := s2.Decode(b.data[offset:], packed); err != nil {
		return errMalformedFrame
	}
	for rest := b.data[offset:]; len(rest) > 0; rest = rest[recordSize(rest):] {
		if len(rest) < recordHead || len(rest) < recordSize(rest) {
			return errMalformedFrame
		}
		if row := rowOf(rest); wanted(row.Order) {
			b.addSlot(row.Key, len(b.data)-len(rest))
		}
	}
	return nil
}

func (b *buffer) add(row Row) {
	b.reserve(recordHead + len(row.Key) + len(row.Value))
	b.addSlot(row.Key, len(b.data))
	b.data = appendRecord(b.data, &row)
}

// addSlot abbreviates a key while it is in the processor's cache.
func (b *buffer) addSlot(key []byte, offset int) {
	if len(b.slots) == 0 {
		b.prefix, b.outdated = append(b.prefix[:0], key...), 0
	}
	for !bytes.HasPrefix(key, b.prefix) {
		b.prefix, b.outdated = b.prefix[:len(b.prefix)-1], len(b.slots)
	}
	b.slots = append(b.slots, slot{abbreviate(key, len(b.prefix)), offset})
}

func (b *buffer) size() int      { return len(b.data) + slotBytes*len(b.slots) }
func (b *buffer) reset()         { b.data, b.slots = b.data[:0], b.slots[:0] }
func (b *buffer) row(s slot) Row { return rowOf(b.data[s.offset:]) }

func (b *buffer) cursor() cursor { return &bufferCursor{buffer: b, rest: b.slots} }

type bufferCursor struct {
	buffer *buffer
	rest   []slot
	row    Row
	// touched keeps the compiler from dropping the reads of touchAhead.
	touched byte
}

// Records are read in an order that no cache foresees. Touching several at once lets their misses overlap.
const (
	touchedRecords = 16
	touchedBytes   = 192
	cacheLine      = 64
)

func (c *bufferCursor) touchAhead() {
	data := c.buffer.data
	for _, s := range c.rest[:min(touchedRecords, len(c.rest))] {
		for i := s.offset; i < min(s.offset+touchedBytes, len(data)); i += cacheLine {
			c.touched += data[i]
		}
	}
}

func (c *bufferCursor) next() (*Row, error) {
	if len(c.rest) == 0 {
		return nil, nil
	}
	if len(c.rest)%touchedRecords == 0 {
		c.touchAhead()
	}
	c.row, c.rest = c.buffer.row(c.rest[0]), c.rest[1:]
	return &c.row, nil
}
