package table

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/slab"
)

// keptBytes is the size up to which an iterator keeps memory for the next table. All share what is larger.
const keptBytes = 2 * mostAhead

var largeBuffers slab.Large[[]byte]

// roomFor returns b, emptied, or else other memory that has room for so many bytes.
func roomFor(b []byte, size int) []byte {
	if size > max(cap(b), keptBytes) {
		b = *largeBuffers.Get()
	}
	return slices.Grow(b[:0], size)
}

// release returns b, emptied, or nil if it is too large to keep.
func release(b []byte) []byte {
	if cap(b) <= keptBytes {
		return b[:0]
	}
	large := b // escapes, so it is made only here
	largeBuffers.Put(&large)
	return nil
}
