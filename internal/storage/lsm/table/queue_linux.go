package table

import (
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ioQueue is a context of Linux's asynchronous I/O, with the memory that it reads into. Unlike io_uring, containers allow it by
// default, and a transfer's end interrupts no thread that it was started from.
type ioQueue struct {
	context uintptr
	memory  []byte

	requests [mostQueued]ioRequest
	list     [mostQueued]*ioRequest
	events   [mostQueued]ioEvent
}

// ioRequest is the kernel's struct iocb on a little-endian machine. Zero is the opcode of a read.
type ioRequest struct {
	number          uint64
	_, flags        uint32
	_               uint32
	fd              uint32
	address, length uint64
	offset          int64
	_               [2]uint64
}

// ioEvent is its struct io_event. result is the bytes read, or negative.
type ioEvent struct {
	number, _ uint64
	result, _ int64
}

// newIOQueue returns nil if the system refuses.
func newIOQueue(depth, bytes int) *ioQueue {
	q := new(ioQueue)
	var err error
	if q.memory, err = unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil
	}
	_ = unix.Madvise(q.memory, unix.MADV_HUGEPAGE) // only advice
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(depth), uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		_ = unix.Munmap(q.memory) // it was never used
		return nil
	}
	return q
}

// close waits for the transfers under way. q may be nil.
func (q *ioQueue) close() {
	if q == nil {
		return
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno == 0 {
		_ = unix.Munmap(q.memory) // at worst it stays
	}
}

// start numbers some transfers from first on, and returns how many the kernel took. One that would block fails instead.
func (q *ioQueue) start(blocks []*directBlock, first uint64) int {
	for i, b := range blocks {
		q.requests[i], q.list[i] = ioRequest{
			number: first + uint64(i), flags: unix.RWF_NOWAIT, fd: uint32(b.fd), offset: b.offset - int64(b.skip),
			address: uint64(uintptr(unsafe.Pointer(&b.memory[0]))), length: uint64(len(b.memory)),
		}, &q.requests[i]
	}
	n, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(blocks)), uintptr(unsafe.Pointer(&q.list)))
	if errno != 0 {
		return 0
	}
	return int(n)
}

// ended returns some of the transfers that have ended, which are valid until the next call. It waits up to patience for the first.
func (q *ioQueue) ended(patience time.Duration) []ioEvent {
	timeout := unix.NsecToTimespec(int64(patience))
	var n uintptr
	var errno unix.Errno
	if patience > 0 {
		n, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, 1, mostQueued, uintptr(unsafe.Pointer(&q.events)), uintptr(unsafe.Pointer(&timeout)), 0)
	} else {
		n, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, mostQueued, uintptr(unsafe.Pointer(&q.events)), uintptr(unsafe.Pointer(&timeout)), 0)
	}
	if errno != 0 {
		return nil
	}
	return q.events[:n]
}

// openDirect opens a file again for direct reads, and returns what their offsets must be multiples of, or zero if it takes none.
func openDirect(fd uintptr) (direct uintptr, align int) {
	var stat unix.Statx_t
	// Without cachestat, even cached blocks would go to the disk.
	if unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) != nil || stat.Dio_offset_align == 0 ||
		max(stat.Dio_offset_align, stat.Dio_mem_align) > pageBytes || unix.Cachestat(uint(fd), &unix.CachestatRange{Len: 1}, new(unix.Cachestat_t), 0) != nil {
		return 0, 0
	}
	opened, err := unix.Open("/proc/self/fd/"+strconv.Itoa(int(fd)), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, 0
	}
	return uintptr(opened), int(stat.Dio_offset_align)
}

func closeDirect(fd uintptr) { _ = unix.Close(int(fd)) } // it was only read
