package fingerprint

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// lanes is how many rows are hashed at once.
	lanes = 16
	// mostBlocks bounds the rows that wait for others, so that a Hasher holds at most 136 KiB.
	mostBlocks = 16
	// A row's message starts with its key's length. SHA-256 ends a message with a mark, zeros and its length.
	keyLengthBytes, markBytes, lengthBytes = 4, 1, 8
)

// Hasher comes to the same sum as [Sum.Add], in less than half the time if the processor has AVX-512. Since the rows' order
// does not matter, it keeps each until it has sixteen that take the same number of SHA-256's blocks. The zero Hasher is ready for use.
type Hasher struct {
	sum Sum
	// waiting has the padded messages of one block, end to end, then those of two, and so on.
	waiting [mostBlocks][]byte
}

// Add includes one row, and keeps nothing of its arguments. The key is as users see it, without its tag.
func (h *Hasher) Add(key, value []byte) {
	size := keyLengthBytes + len(key) + len(value)
	blocks := (size + markBytes + lengthBytes + sha256.BlockSize - 1) / sha256.BlockSize
	if !hasLanes || blocks > mostBlocks {
		h.sum.Add(key, value)
		return
	}
	group, padded := &h.waiting[blocks-1], blocks*sha256.BlockSize
	if *group == nil {
		*group = make([]byte, 0, lanes*padded)
	}
	*group = (*group)[:len(*group)+padded]
	message := (*group)[len(*group)-padded:]
	binary.BigEndian.PutUint32(message, uint32(len(key)))
	copy(message[keyLengthBytes:], key)
	copy(message[keyLengthBytes+len(key):], value)
	clear(message[size:])
	message[size] = 0x80
	binary.BigEndian.PutUint64(message[padded-lengthBytes:], uint64(8*size))
	if len(*group) == cap(*group) {
		h.flush(blocks)
	}
}

// flush includes the waiting rows that take so many blocks.
func (h *Hasher) flush(blocks int) {
	group := h.waiting[blocks-1]
	if len(group) == 0 {
		return
	}
	var words [8][lanes]uint32
	hashLanes(&words, group[:lanes*blocks*sha256.BlockSize])
	for i := range len(group) / (blocks * sha256.BlockSize) {
		h.sum.Merge(Sum{Rows: 1, High: uint64(words[0][i])<<32 | uint64(words[1][i]), Low: uint64(words[2][i])<<32 | uint64(words[3][i])})
	}
	h.waiting[blocks-1] = group[:0]
}

// Sum returns the fingerprint of the rows added so far.
func (h *Hasher) Sum() Sum {
	for i := range h.waiting {
		h.flush(i + 1)
	}
	return h.sum
}
