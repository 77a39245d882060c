// Package table writes and reads a tree's sorted files. docs/storage-format.md has their layout.
//
// A table has two streams of entries. One has the newest entry of each key, and the other has the rest, so that a
// read of the present does not pay for history. Blocks of entries are not cached: each is one read of the file.
// Indexes and filters are cached in small pages, which are reached by plain pointers.
package table

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"
)

// ErrDamaged is wrapped by the error of a read that finds a file missing or changed.
var ErrDamaged = errors.New("a table is damaged")

// magic ends every table.
const magic = "waybill table 1\n"

// Info is a table's footer.
type Info struct {
	// Current and History locate the streams' top indexes. History is zero if that stream is empty.
	Current, History Location
	// DataBytes is where the streams end and the filter's pages start.
	DataBytes, FilterPages int64
	// Oldest and Newest bound the timestamps.
	Oldest, Newest    uint64
	Entries, Erasures int64
	FileBytes         int64
}

const (
	infoBytes   = 9 * 8
	footerBytes = infoBytes + trailerBytes + len(magic)
)

// Recognize reports whether a file ends as this package's tables do.
func Recognize(file []byte) bool {
	return len(file) >= footerBytes && string(file[len(file)-len(magic):]) == magic
}

// InfoOf reads the footer of a whole file.
func InfoOf(file []byte) (info Info, err error) {
	if !Recognize(file) {
		return info, ErrDamaged
	}
	at := len(file) - footerBytes
	footer, ok := unseal(file[at:len(file)-len(magic)], int64(at), new([]byte))
	if _, err := binary.Decode(footer, binary.LittleEndian, &info); !ok || err != nil {
		return info, ErrDamaged
	}
	return info, nil
}

// Location is a block's offset in its file, and its length with its trailer.
type Location uint64

const lengthBits = 27

func locate(offset int64, length int) Location {
	return Location(offset)<<lengthBits | Location(length)
}
func (l Location) offset() int64 { return int64(l >> lengthBits) }
func (l Location) length() int   { return int(l & (1<<lengthBits - 1)) }
func (l Location) end() int64    { return l.offset() + int64(l.length()) }

// A block ends with one of these and a checksum.
const (
	plain byte = iota
	compressed

	trailerBytes = 5
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum starts from a block's offset, so that a block in the wrong place fails too.
func checksum(data []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, data)
}

// seal appends a block as it is stored at offset.
func seal(dst, block []byte, offset int64, compress bool) []byte {
	start := len(dst)
	if compress {
		dst = slices.Grow(dst, s2.MaxEncodedLen(len(block)))
		if n := len(s2.Encode(dst[start:cap(dst)], block)); n < len(block)-len(block)/8 {
			dst = append(dst[:start+n], compressed)
		}
	}
	if len(dst) == start {
		dst = append(append(dst, block...), plain)
	}
	return binary.LittleEndian.AppendUint32(dst, checksum(dst[start:], offset))
}

// unseal checks a stored block and returns its content, which is in stored or in the scratch space.
func unseal(stored []byte, offset int64, scratch *[]byte) (block []byte, ok bool) {
	n := len(stored) - trailerBytes
	if n < 0 || checksum(stored[:n+1], offset) != binary.LittleEndian.Uint32(stored[n+1:]) {
		return nil, false
	}
	if stored[n] == plain {
		return stored[:n], true
	}
	size, err := s2.DecodedLen(stored[:n])
	if err != nil {
		return nil, false
	}
	*scratch = slices.Grow((*scratch)[:0], size)
	block, err = s2.Decode((*scratch)[:size], stored[:n])
	return block, err == nil
}
