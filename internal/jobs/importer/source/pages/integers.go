package pages

import (
	"encoding/binary"
	"errors"
)

var errShort = errors.New("a page ends before its values do")

// cursor is a place in a page, which is read up to end. It holds none of the page, so that can be dropped and read again.
// After a read past the end it is failed, and gives zeros.
type cursor struct {
	at, end int
	failed  bool
}

func (c *cursor) take(page []byte, n int) []byte {
	if n < 0 || n > c.end-c.at {
		c.failed = true
		return nil
	}
	c.at += n
	return page[c.at-n : c.at]
}

// fixed reads a number of up to four bytes.
func (c *cursor) fixed(page []byte, size int) int {
	var word [4]byte
	copy(word[:], c.take(page, size))
	return int(binary.LittleEndian.Uint32(word[:]))
}

func (c *cursor) uvarint(page []byte) uint64 {
	n, size := binary.Uvarint(page[c.at:c.end])
	if size <= 0 {
		c.failed = true
		return 0
	}
	c.at += size
	return n
}

func (c *cursor) varint(page []byte) int64 {
	n := c.uvarint(page)
	return int64(n>>1) ^ -int64(n&1)
}

// split takes the next n bytes, and returns a cursor for them.
func (c *cursor) split(page []byte, n int) cursor {
	start := c.at
	c.take(page, n)
	return cursor{at: start, end: c.at, failed: c.failed}
}

// skipPacked passes over packed bits. Some writers leave the padding off a page's last ones.
func (c *cursor) skipPacked(bytes int) { c.at = min(c.at+bytes, c.end) }

// bits reads up to 64, from the given one of the page on, lowest first.
func (c *cursor) bits(page []byte, first, width int) uint64 {
	if first+width > 8*c.end {
		c.failed = true
		return 0
	}
	from := page[first/8:]
	if len(from) < 9 {
		var padded [9]byte
		copy(padded[:], from)
		from = padded[:]
	}
	shift := uint(first % 8)
	return (binary.LittleEndian.Uint64(from)>>shift | uint64(from[8])<<(64-shift)) & (1<<uint(width) - 1)
}

// maxRun is more values than a page can have. It keeps a damaged count from overflowing.
const maxRun = 1 << 32

// runs reads the encoding RLE, in which levels, booleans and the places in a dictionary come.
type runs struct {
	cursor
	// width is at most 32.
	width int
	// So many values are left of the present run. They are packed from a bit on, or all equal value.
	left, bit, value int
	packed           bool
	// highFirst is for the old encoding BIT_PACKED, which is one run.
	highFirst bool
}

func (r *runs) next(page []byte) int {
	for r.left == 0 {
		head := r.uvarint(page)
		if r.failed {
			return 0
		}
		r.left, r.packed = int(min(head>>1, maxRun)), head&1 == 1
		if r.packed {
			r.bit = 8 * r.at
			r.skipPacked(r.left * r.width)
			r.left *= 8
		} else {
			r.value = r.fixed(page, (r.width+7)/8)
		}
	}
	r.left--
	if !r.packed {
		return r.value
	}
	first := r.bit
	r.bit += r.width
	if !r.highFirst {
		return int(r.bits(page, first, r.width))
	}
	value := 0
	for bit := first; bit < r.bit; bit++ {
		value = value<<1 | int(r.bits(page, bit^7, 1))
	}
	return value
}

// deltas reads the encoding DELTA_BINARY_PACKED. It always adds in 64 bits: DuckDB gives the differences of 32-bit numbers 33 bits,
// and other writers let them wrap. Either way, the low 32 bits of each sum are the number.
type deltas struct {
	cursor
	// A block has so many parts, each of so many differences.
	parts, perPart int
	// left counts the numbers that are not yet given. The first of all is in the header.
	left  int
	began bool
	last  int64
	// The present block has the least difference, and widths has those of its parts that are still to come.
	least  int64
	widths cursor
	// So many differences are left of the present part, from a bit on.
	inPart, bit, width int
}

func newDeltas(page []byte, c cursor) deltas {
	perBlock, parts, count := c.uvarint(page), c.uvarint(page), c.uvarint(page)
	first := c.varint(page)
	if parts == 0 || perBlock > maxRun || parts > perBlock || perBlock%(8*parts) != 0 || count > maxRun {
		c.failed = true
		return deltas{cursor: c}
	}
	return deltas{cursor: c, parts: int(parts), perPart: int(perBlock / parts), left: int(count), last: first}
}

func (d *deltas) next(page []byte) int64 {
	if d.left == 0 {
		d.failed = true
		return 0
	}
	d.left--
	if !d.began {
		d.began = true
		return d.last
	}
	if d.inPart == 0 {
		d.nextPart(page)
	}
	d.last += d.least + int64(d.bits(page, d.bit, d.width))
	d.inPart, d.bit = d.inPart-1, d.bit+d.width
	return d.last
}

func (d *deltas) nextPart(page []byte) {
	if d.widths.at == d.widths.end {
		d.least = d.varint(page)
		d.widths = d.split(page, d.parts)
	}
	d.width = d.widths.fixed(page, 1)
	if d.width > 64 {
		d.failed, d.width = true, 0
	}
	d.inPart, d.bit = d.perPart, 8*d.at
	d.skipPacked(d.perPart / 8 * d.width)
}

// rest returns a cursor for what follows the numbers, none of which has been read.
func (d deltas) rest(page []byte) cursor {
	for left := d.left - 1; left > 0 && !d.failed; left -= d.perPart {
		d.nextPart(page)
	}
	return d.cursor
}
