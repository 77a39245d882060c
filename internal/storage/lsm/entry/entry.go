// Package entry defines the unit that a tree stores. It has one form in batches, buffers and snapshots, so
// moving it from one to the next is a copy.
//
// Entries sort by key, and then from the highest timestamp to the lowest.
package entry

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/waybill/internal/base/keys"
)

// Entry is the key's length in 2 bytes, the value's length and a flag in 4, the key, the timestamp in 8, and the
// value. The slice may go on beyond it.
type Entry []byte

const (
	// Latest is at or above every timestamp.
	Latest = math.MaxUint64
	// MaxKey is the greatest length of a key.
	MaxKey = math.MaxUint16
	// MaxBytes is the greatest length of an entry, for a table to be able to locate its block.
	MaxBytes = 1<<27 - 1<<18

	headerBytes = 6
	fixedBytes  = headerBytes + 8

	erasureFlag = 1
	flagBits    = 1
)

// Append adds an entry whose value is the given parts, joined.
func Append(dst, key []byte, ts uint64, value ...[]byte) []byte {
	size := 0
	for _, part := range value {
		size += len(part)
	}
	dst = appendHead(dst, key, ts, uint32(size)<<flagBits)
	for _, part := range value {
		dst = append(dst, part...)
	}
	return dst
}

// AppendErasure adds an entry that cancels any earlier one with its key and timestamp.
func AppendErasure(dst, key []byte, ts uint64) []byte { return appendHead(dst, key, ts, erasureFlag) }

func appendHead(dst, key []byte, ts uint64, sizeAndFlags uint32) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(key)))
	dst = binary.LittleEndian.AppendUint32(dst, sizeAndFlags)
	return binary.BigEndian.AppendUint64(append(dst, key...), ts)
}

func (e Entry) keyLen() int   { return int(binary.LittleEndian.Uint16(e)) }
func (e Entry) valueLen() int { return int(binary.LittleEndian.Uint32(e[2:]) >> flagBits) }

// Size returns how many bytes an entry with a key and a value of those lengths takes.
func Size(keyLen, valueLen int) int { return fixedBytes + keyLen + valueLen }

// Len returns how many bytes the entry takes.
func (e Entry) Len() int { return fixedBytes + e.keyLen() + e.valueLen() }

// Whole reports whether the slice holds all of an entry.
func (e Entry) Whole() bool { return len(e) >= fixedBytes && e.Len() <= len(e) }

// Key returns the key, which points into the entry.
func (e Entry) Key() []byte {
	end := headerBytes + e.keyLen()
	return e[headerBytes:end:end]
}

// Timestamp returns the timestamp.
func (e Entry) Timestamp() uint64 { return binary.BigEndian.Uint64(e[headerBytes+e.keyLen():]) }

// Value returns the value, which points into the entry.
func (e Entry) Value() []byte {
	end := e.Len()
	return e[fixedBytes+e.keyLen() : end : end]
}

// Erasure reports whether AppendErasure made the entry.
func (e Entry) Erasure() bool { return e[2]&erasureFlag != 0 }

// Before reports whether the entry sorts before one with that key and timestamp.
func (e Entry) Before(key []byte, ts uint64) bool {
	order := bytes.Compare(e.Key(), key)
	return order < 0 || order == 0 && e.Timestamp() > ts
}

// All yields the entries that were appended to data, each cut to its length.
func All(data []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for len(data) > 0 {
			n := Entry(data).Len()
			if !yield(data[:n]) {
				return
			}
			data = data[n:]
		}
	}
}

// Abbreviate returns a key's first 8 bytes as a number. Of two keys, the lower never has the higher number.
func Abbreviate(key []byte) (abbreviation uint64) {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	for i, b := range key {
		abbreviation |= uint64(b) << (56 - 8*i)
	}
	return abbreviation
}

// Rank counts the sorted abbreviations that are below x. Unlike a binary search, it asks for all the cache lines
// that it may need at once, and so waits for memory only once.
func Rank(sorted []uint64, x uint64) int {
	const perLine = 8
	var lines uint64
	for i := perLine - 1; i < len(sorted); i += perLine {
		_, below := bits.Sub64(sorted[i], x, 0)
		lines += below
	}
	rank := lines * perLine
	for _, abbreviation := range sorted[rank:min(int(rank)+perLine, len(sorted))] {
		_, below := bits.Sub64(abbreviation, x, 0)
		rank += below
	}
	return int(rank)
}

// Hash returns what filters know a key by.
func Hash(key []byte) uint64 { return xxhash.Sum64(key) }

// Shared returns the length of the longest prefix of both keys.
func Shared(a, b []byte) int { return keys.Shared(a, b) }
