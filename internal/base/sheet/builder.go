package sheet

import (
	"encoding/binary"

	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// Builder gathers the versions of one sheet after another. The zero Builder is ready for use.
type Builder struct {
	// Sum may take each version for which Add returns true. The sheet has a fingerprint if it has taken them all.
	Sum fingerprint.Sum

	heads, live, other, spare []byte
	// authors stays on, once a version has had one.
	authors   bool
	lastKey   []byte
	timestamp hlc.Timestamp
	imported  uint64
	liveRows  uint64
	size      int
}

// Size returns about how many bytes the versions would take in a block of package rows.
func (b *Builder) Size() int { return b.size }

// Takes reports whether e may be the sheet's next version. An empty sheet takes any.
func (b *Builder) Takes(e *rows.Entry) bool { return b.authors || len(e.Author) == 0 || b.size == 0 }

// Add copies a version that has a key and no attributes, and follows the others. It reports whether that is live.
func (b *Builder) Add(e *rows.Entry) (live bool) {
	const usualHead, importHead = 13, 8
	shared, size := keys.Shared(b.lastKey, e.Key), len(e.Value)
	live = !e.Deleted && shared < len(e.Key)
	values := &b.other
	if live {
		values, b.liveRows = &b.live, b.liveRows+1
	}
	if b.authors = b.authors || len(e.Author) > 0; b.authors {
		*values, size = append(append(*values, byte(len(e.Author))), e.Author...), size+1+len(e.Author)
	}
	*values = append(*values, e.Value...)
	flagged := uint64(size) << flagBits
	if e.Deleted {
		flagged |= deletedFlag
	}
	if e.Import != b.imported {
		flagged |= importFlag
	}
	heads := binary.AppendUvarint(binary.AppendUvarint(b.heads, uint64(shared)), uint64(len(e.Key)-shared))
	heads = binary.AppendVarint(binary.AppendUvarint(heads, flagged), int64(e.Timestamp-b.timestamp))
	if e.Import != b.imported {
		heads = binary.AppendUvarint(heads, e.Import)
	}
	heads = append(heads, e.Key[shared:]...)
	b.heads, b.lastKey = heads, append(b.lastKey[:0], e.Key...)
	b.timestamp, b.imported, b.size = e.Timestamp, e.Import, b.size+usualHead+len(e.Key)+size
	if e.Import != 0 {
		b.size += importHead
	}
	return live
}

// AppendTo adds the sheet, which must have a version, to a block. Its heads and its values each get a codec.
func (b *Builder) AppendTo(block []byte, heads, values Codec) []byte {
	var flags byte
	if b.authors {
		flags |= authorsFlag
	}
	if b.liveRows > 0 && b.Sum.Rows == b.liveRows {
		block = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(block, flags|sumFlag), b.Sum.High), b.Sum.Low)
	} else {
		block = append(block, flags)
	}
	block, b.spare = appendPart(block, b.heads, heads, b.spare)
	block, b.spare = appendPart(block, b.live, values, b.spare)
	block, b.spare = appendPart(block, b.other, values, b.spare)
	return block
}

// Reset starts the next sheet.
func (b *Builder) Reset() {
	*b = Builder{heads: b.heads[:0], live: b.live[:0], other: b.other[:0], spare: b.spare, authors: b.authors, lastKey: b.lastKey[:0]}
}

// Size returns what a store says suits it or, if there is none to ask, what suits a small one.
func Size(store func() int) int {
	if store == nil {
		return 4 << 10
	}
	return store()
}
