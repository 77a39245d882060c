package table

import (
	"encoding/binary"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// A block whose values all start alike may hold that start once: as taggedMark, a varint of its length and its bytes, before all else.
// No other block begins with that byte, since each has a head.
const taggedMark = 0

// cutTag returns what all of a block's values start with, and the rest of the block.
func cutTag(content []byte) (tag, rest []byte) {
	if len(content) == 0 || content[0] != taggedMark {
		return nil, content
	}
	size, at := uvarint(content, 1)
	if at > len(content) || size > uint64(len(content)-at) {
		return nil, nil
	}
	return content[at:][:size], content[at+int(size):]
}

// AddPackedKey adds an entry to a block whose values come from elsewhere, all together. Its key must be above all before it,
// and no block of [Writer.Add] may be open.
func (w *Writer) AddPackedKey(key []byte, ts uint64, valueBytes int) {
	b := &w.current[0]
	shared := entry.Shared(b.lastKey, key)
	w.addKey(key, shared)
	b.addHead(key, shared, ts, valueBytes, 0)
	w.count(ts)
}

// EndPacked ends that block. Each entry's value is the tag and then its share of values, which may be compressed with S2 or Snappy.
func (w *Writer) EndPacked(tag, values []byte, compressed bool) {
	b, offset := &w.current[0], w.Size()
	first := uint64(len(b.heads)) << 1
	if compressed {
		first |= 1
	}
	w.unwritten = append(binary.AppendUvarint(append(w.unwritten, taggedMark), uint64(len(tag))), tag...)
	w.unwritten = append(append(binary.AppendUvarint(w.unwritten, first), b.heads...), values...)
	w.list(&w.current, 1, b.lastKey, b.newest, w.addChecksum(offset))
	b.reset()
	w.closedBlock(&w.current)
}
