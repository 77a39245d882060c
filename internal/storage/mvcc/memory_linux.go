package mvcc

import (
	"slices"

	"golang.org/x/sys/unix"
)

// preferHugePages saves a walk of the page tables on most random accesses, where the system allows it.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// populate has the system back memory with pages now, if it can. It goes a piece at a time, since the process can
// map no other memory meanwhile.
func populate(memory []byte) {
	for piece := range slices.Chunk(memory, 2<<20) {
		_ = unix.Madvise(piece, unix.MADV_POPULATE_WRITE)
	}
}
