// Package table writes and reads a tree's sorted files. internal/storage/lsm/FORMAT.md has their layout.
//
// A table has two streams of entries. One has the newest entry of each key, and the other has the rest, so that a
// read of the present does not pay for history. Blocks of entries are not cached: each is one read of the file.
// A block's keys lie apart from its values, so a seek decompresses nothing.
// Indexes and filters are cached in small pages, which are reached by plain pointers.
package table

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
)

// ErrDamaged is wrapped by the error of a read that finds a file missing or changed.
var ErrDamaged = errors.New("a table is damaged")

// ErrTooLarge is the error of a writer whose table would have a block that cannot be read.
var ErrTooLarge = errors.New("a table would be too large for its format")

// magic ends every table.
const magic = "waybill table 1\n"

// Info is a table's footer.
type Info struct {
	// Current and History locate the streams' top indexes, which lie just before DataBytes. History is zero if that stream is empty.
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
	footerBytes = infoBytes + checksumBytes + len(magic)
)

// Append adds the fields in order, as binary.Decode reads them in little-endian order.
func (i *Info) Append(dst []byte) []byte {
	for _, field := range [...]uint64{
		uint64(i.Current), uint64(i.History), uint64(i.DataBytes), uint64(i.FilterPages), i.Oldest, i.Newest,
		uint64(i.Entries), uint64(i.Erasures), uint64(i.FileBytes),
	} {
		dst = binary.LittleEndian.AppendUint64(dst, field)
	}
	return dst
}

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
	footer, ok := checkBlock(file[at:len(file)-len(magic)], int64(at))
	if _, err := binary.Decode(footer, binary.LittleEndian, &info); !ok || err != nil {
		return info, ErrDamaged
	}
	return info, nil
}

// Location is the low bits of a block's offset in its file, and its length with its checksum.
type Location uint64

const (
	lengthBits    = 27
	lowOffsetBits = 64 - lengthBits
)

// extent is where a block is. A table is never cut within a key, so it may reach beyond what a Location can say.
type extent struct {
	offset int64
	length int
}

func (e extent) end() int64 { return e.offset + int64(e.length) }

func (e extent) split() (low Location, high uint32) {
	return Location(e.offset)<<lengthBits | Location(e.length), uint32(e.offset >> lowOffsetBits)
}

// with returns the extent whose offset has those high bits.
func (l Location) with(high uint32) extent {
	return extent{int64(high)<<lowOffsetBits | int64(l>>lengthBits), int(l & (1<<lengthBits - 1))}
}

// before returns the last extent that starts at or before an offset.
func (l Location) before(offset int64) extent {
	return l.with(uint32((offset - int64(l>>lengthBits)) >> lowOffsetBits))
}

const checksumBytes = 4

// checksum includes a block's offset, so that a block in the wrong place fails too. Unlike a CRC, it needs no
// tables, which a lone read would have to fetch from memory.
func checksum(content []byte, offset int64) uint32 {
	return uint32(xxhash.Sum64(content)) + uint32(offset)
}

// checkBlock checks a stored block and returns its content.
func checkBlock(stored []byte, offset int64) (content []byte, ok bool) {
	n := len(stored) - checksumBytes
	if n < 0 || checksum(stored[:n], offset) != binary.LittleEndian.Uint32(stored[n:]) {
		return nil, false
	}
	return stored[:n], true
}
