package table

import (
	"errors"
	"math/bits"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCached is a read that the kernel refuses rather than wait for the disk. So the thread need not offer its
// processor to another, which costs more than the read.
func readCached(fd uintptr, into []byte, offset int64) bool {
	vector := unix.Iovec{Base: unsafe.SliceData(into)}
	vector.SetLen(len(into))
	high := uintptr(uint64(offset) >> (bits.UintSize - 1) >> 1)
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), high, unix.RWF_NOWAIT)
	return errno == 0 && int(n) == len(into)
}

// isCached starts no transfer. It reports false before Linux 6.5, which cannot tell.
func isCached(fd uintptr, offset, length int64) bool {
	var found unix.Cachestat_t
	page := int64(unix.Getpagesize())
	err := unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &found, 0)
	return err == nil && int64(found.Cache) > (offset+length-1)/page-offset/page
}

func startRead(fd uintptr, offset, length int64) bool {
	return unix.Fadvise(int(fd), offset, length, unix.FADV_WILLNEED) == nil
}

func uncache(fd uintptr, offset, length int64) {
	_ = unix.Fadvise(int(fd), offset, length, unix.FADV_DONTNEED)
}

// holdThread waits as a read does. Go's own sleep would also be up to a millisecond late.
func holdThread(d time.Duration) {
	left := unix.NsecToTimespec(int64(d))
	for errors.Is(unix.Nanosleep(&left, &left), unix.EINTR) {
		continue
	}
}
