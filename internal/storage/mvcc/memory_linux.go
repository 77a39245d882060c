package mvcc

import "golang.org/x/sys/unix"

// preferHugePages saves a walk of the page tables on most random accesses, where the system allows it.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
