// Package fingerprint checksums a set of rows by their keys and values alone.
//
// The checksum is a sum of one hash for each row, so rows may be added in any order and partial sums
// may be merged. docs/reference/fingerprint.md defines the algorithm, which never changes.
package fingerprint

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// Sum is the fingerprint of the rows added so far. The zero Sum is that of no rows. Sums can be
// compared with ==, and stored field by field.
type Sum struct {
	Rows uint64
	// High and Low are the halves of the 128-bit checksum.
	High, Low uint64
}

// Add includes one row. The key is as users see it, without its tag.
func (s *Sum) Add(key, value []byte) {
	var scratch [sha256.Size]byte
	h := sha256.New()
	h.Write(binary.BigEndian.AppendUint32(scratch[:0], uint32(len(key))))
	h.Write(key)
	h.Write(value)
	digest := h.Sum(scratch[:0])
	s.Merge(Sum{Rows: 1, High: binary.BigEndian.Uint64(digest), Low: binary.BigEndian.Uint64(digest[8:])})
}

// Merge includes the rows of another sum.
func (s *Sum) Merge(other Sum) {
	var carry uint64
	s.Rows += other.Rows
	s.Low, carry = bits.Add64(s.Low, other.Low, 0)
	s.High += other.High + carry
}

// String returns the checksum as 32 hexadecimal digits.
func (s Sum) String() string { return fmt.Sprintf("%016x%016x", s.High, s.Low) }
