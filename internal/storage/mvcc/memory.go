package mvcc

import "golang.org/x/sys/unix"

// mapMemory returns zeroed memory that the garbage collector neither walks nor counts.
func mapMemory(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		preferHugePages(memory)
	}
	return memory, err
}

func unmapMemory(memory []byte) error { return unix.Munmap(memory) }

// giveUp lets the system take back the pages of memory, which stays mapped.
func giveUp(memory []byte) { _ = unix.Madvise(memory, unix.MADV_DONTNEED) }
