// Package rows packs many versions into one byte slice, for imports and exports.
//
// A block is a sequence of entries. Each is four unsigned varints (the key's length; the value's
// length times two, plus one for a deletion; the timestamp; the import), then the key and the value.
// An entry that has attributes starts with the bytes 0x80 and 0, as no varint does, and a varint of those: flags in
// the low byte, and above that the length of the author's name, which follows at once.
package rows

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Entry is one version of a key.
type Entry struct {
	Key, Value []byte
	Timestamp  hlc.Timestamp
	// Import is the job that ingested the version, or zero for a transaction's write.
	Import  uint64
	Deleted bool
	// Committed is when that job committed, if the stored version says so itself. A block does not hold it.
	Committed hlc.Timestamp
	// Attributes are flags, within FlagBits. Zero takes no room.
	Attributes uint64
	// Author is the name in the certificate that wrote the version, if there was one.
	Author []byte
}

// Clone returns an entry that shares no memory with e.
func (e Entry) Clone() Entry {
	e.Key, e.Value, e.Author = bytes.Clone(e.Key), bytes.Clone(e.Value), bytes.Clone(e.Author)
	return e
}

// MaxAuthorBytes bounds an author's name.
const MaxAuthorBytes = 255

// FlagBits are the attributes that may change what a version means, so a reader must refuse one that it does not know.
const FlagBits = 0xff

const attributesMark = "\x80\x00"

// DeletesFlag tells an import's deletion from a dormant row, in the engine and in a block that is to be ingested.
// Exports hold no dormant rows, so they leave it out: in a feed or a backup, Deleted always means a deletion.
const DeletesFlag = 1

// Deletion returns the row with which an import deletes a key.
func Deletion(key []byte) Entry { return Entry{Key: key, Deleted: true, Attributes: DeletesFlag} }

// By returns e with an author.
func (e Entry) By(author []byte) Entry {
	e.Author = author
	return e
}

// Deletes reports whether e is such a row.
func (e Entry) Deletes() bool { return e.Attributes&DeletesFlag != 0 }

// Dormant reports whether a stored version is an import's row that does not show even if the import commits.
// Such a row keeps its value.
func (e Entry) Dormant() bool { return e.Import != 0 && e.Deleted && !e.Deletes() }

// WithDormant returns an import's row as dormant or not. A deletion that has been made dormant cannot be woken.
func (e Entry) WithDormant(dormant bool) Entry {
	if dormant {
		e.Attributes &^= DeletesFlag
	}
	e.Deleted = dormant || e.Deletes()
	return e
}

// Origin says where in its import's input a row came from, or is zero. Only a block that is to be ingested
// has origins. Its request names the import, so they travel in that field.
func (e Entry) Origin() uint64 { return e.Import }

// WithOrigin returns e as a block that is to be ingested holds it.
func (e Entry) WithOrigin(origin uint64) Entry {
	e.Import = origin
	return e
}

// Append adds e to a block.
func Append(block []byte, e Entry) []byte { return e.AppendTo(block) }

// AppendTo is [Append] with no copy of the entry.
func (e *Entry) AppendTo(block []byte) []byte {
	size := uint64(len(e.Value)) << 1
	if e.Deleted {
		size |= 1
	}
	if attributes := e.Attributes | uint64(len(e.Author))<<8; attributes != 0 {
		block = append(binary.AppendUvarint(append(block, attributesMark...), attributes), e.Author...)
	}
	block = binary.AppendUvarint(block, uint64(len(e.Key)))
	block = binary.AppendUvarint(block, size)
	block = appendLongUvarint(block, e.Timestamp)
	block = appendLongUvarint(block, e.Import)
	return append(append(block, e.Key...), e.Value...)
}

// appendLongUvarint is to binary.AppendUvarint as longUvarint is to binary.Uvarint.
func appendLongUvarint(b []byte, x uint64) []byte {
	if x>>56 == 0 || x>>63 != 0 {
		return binary.AppendUvarint(b, x)
	}
	low := x&0x0fffffff | x<<4&0x0fffffff00000000
	low = low&0x00003fff00003fff | low<<2&0x3fff00003fff0000
	low = low&0x007f007f007f007f | low<<1&0x7f007f007f007f00
	return append(binary.LittleEndian.AppendUint64(b, low|0x8080808080808080), byte(x>>56))
}

var errMalformed = api.Errorf(api.Code_DAMAGED, "a block of rows is malformed")

// Cut returns a block's first entry, which points into the block, and the entries after it.
func Cut(block []byte) (first Entry, rest []byte, err error) {
	rest, err = first.Cut(block)
	return first, rest, err
}

// Cut is the function [Cut] into e, which spares a loop the copying of each entry. After an error e is as it was.
func (e *Entry) Cut(block []byte) (rest []byte, err error) {
	var attributes, keyEnd, size uint64
	var author []byte
	if len(block) > 1 && block[0] == attributesMark[0] && block[1] == attributesMark[1] {
		attributes, author, block = cutAttributes(block[len(attributesMark):])
		if block == nil {
			return nil, errMalformed
		}
	}
	if len(block) > 2 && block[0] < 0x80 && block[1]&block[2] < 0x80 {
		// Most rows have a key under 128 bytes and a value under 8 KiB. Which have one under 64 bytes cannot be predicted.
		long := block[1] >> 7
		keyEnd, size, block = uint64(block[0]), uint64(block[1]&0x7f)|uint64(block[2]*long)<<7, block[2+long:]
	} else {
		keyEnd, size, block = cutLengths(block)
		if block == nil {
			return nil, errMalformed
		}
	}
	timestamp, n := uint64(0), 1
	if len(block) == 0 || block[0] != 0 {
		timestamp, n = longUvarint(block)
		if n <= 0 {
			return nil, errMalformed
		}
	}
	block = block[n:]
	job, n := uint64(0), 1
	if len(block) == 0 || block[0] != 0 {
		job, n = longUvarint(block)
		if n <= 0 {
			return nil, errMalformed
		}
	}
	block = block[n:]
	if keyEnd > uint64(len(block)) || size>>1 > uint64(len(block))-keyEnd {
		return nil, errMalformed
	}
	end := keyEnd + size>>1
	e.Key, e.Value, e.Deleted = block[:keyEnd:keyEnd], block[keyEnd:end:end], size&1 != 0
	e.Timestamp, e.Import, e.Committed, e.Attributes, e.Author = timestamp, job, 0, attributes, author
	return block[end:], nil
}

// cutAttributes reads what follows their mark. The rest is nil if that is malformed.
func cutAttributes(block []byte) (flags uint64, author, rest []byte) {
	attributes, n := binary.Uvarint(block)
	if n <= 0 || attributes>>8 > min(MaxAuthorBytes, uint64(len(block)-n)) {
		return 0, nil, nil
	}
	end := n + int(attributes>>8)
	if end > n {
		author = block[n:end:end]
	}
	return attributes & FlagBits, author, block[end:]
}

// cutLengths reads those of an entry's key and value. The rest is nil if they are malformed.
func cutLengths(block []byte) (keyEnd, size uint64, rest []byte) {
	keyEnd, n := binary.Uvarint(block)
	if n <= 0 {
		return 0, 0, nil
	}
	size, m := binary.Uvarint(block[n:])
	if m <= 0 {
		return 0, 0, nil
	}
	return keyEnd, size, block[n+m:]
}

// longUvarint is binary.Uvarint, but quick for the nine bytes that timestamps and imports' IDs take.
func longUvarint(b []byte) (uint64, int) {
	const more = 0x8080808080808080
	if len(b) < 9 || b[8] >= 0x80 || binary.LittleEndian.Uint64(b)&more != more {
		return binary.Uvarint(b)
	}
	x := binary.LittleEndian.Uint64(b)
	x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
	x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
	return x&0x0fffffff | x&0x0fffffff00000000>>4 | uint64(b[8])<<56, 9
}

// Head returns a block's entries up to the one at which they reach size bytes, and the key of the next, if any.
func Head(block []byte, size int) (head, next []byte, err error) {
	for rest := block; len(rest) > 0; {
		e, after, err := Cut(rest)
		if taken := len(block) - len(rest); err != nil || taken >= size {
			return block[:taken], e.Key, err
		}
		rest = after
	}
	return block, nil, nil
}

// All yields a block's entries. It ends after yielding an error.
func All(block []byte) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for len(block) > 0 {
			var e Entry
			rest, err := e.Cut(block)
			if !yield(e, err) {
				return
			}
			block = rest
		}
	}
}

// OnlyDeletions reports whether a block is sound, and has no value.
func OnlyDeletions(block []byte) bool {
	for e, err := range All(block) {
		if err != nil || !e.Deletes() {
			return false
		}
	}
	return true
}
