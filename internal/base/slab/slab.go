// Package slab cuts small byte slices from shared blocks, so that few of its callers allocate. [Large] keeps large buffers.
//
// During a garbage collection, a goroutine that allocates anything must first do a fixed share of the marking.
// With a goroutine for each of thousands of calls, those shares take every core until the collection ends,
// and no call gets through. The price is that a slice that is kept holds its whole block.
package slab

import "sync"

const (
	blockBytes = 4 << 10
	// Larger slices get memory of their own.
	largest = blockBytes / 4
)

var blocks = sync.Pool{New: func() any { return new([]byte) }}

// Make returns an empty slice with room for exactly n bytes. Nothing else ever uses that room.
func Make(n int) []byte {
	if n > largest {
		return make([]byte, 0, n)
	}
	rest := blocks.Get().(*[]byte)
	if len(*rest) < n {
		*rest = make([]byte, blockBytes)
	}
	cut := (*rest)[:0:n]
	*rest = (*rest)[n:]
	blocks.Put(rest)
	return cut
}

// Clone returns a copy of b, or nil if that is empty.
func Clone(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return append(Make(len(b)), b...)
}
