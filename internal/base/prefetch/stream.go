package prefetch

import (
	"iter"
	"unsafe"
)

// pieceBytes is as much as the processor fetches at once. With four times that, a checksum ran at less than half the speed.
const pieceBytes = 1 << 10

// Pieces yields all of some memory in order, and has each piece fetched during the work on the one before. It is for a
// checksum of memory that is not in the cache: that reads in strides, or too slowly, for the processor to fetch ahead by itself.
func Pieces(p []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := p; len(rest) > 0; {
			piece := rest[:min(len(rest), pieceBytes)]
			if rest = rest[len(piece):]; len(rest) > 0 {
				fetch(unsafe.Pointer(&rest[0]), uintptr(min(len(rest), pieceBytes)))
			}
			if !yield(piece) {
				return
			}
		}
	}
}
