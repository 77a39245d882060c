package reactor

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations of futex(2) within one process.
const futexWait, futexWake = 128, 129

// bell wakes one runner on its own thread. For a channel, Go would wake a thread to look for the goroutine, and that one another to look for more.
type bell struct{ rung atomic.Uint32 }

// ring ends the present nap, or else the next.
func (b *bell) ring() {
	b.rung.Store(1)
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.rung)), futexWake, 1)
}

// nap lasts for longestNap at most.
func (b *bell) nap() {
	timeout := unix.NsecToTimespec(int64(longestNap))
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.rung)), futexWait, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	b.rung.Store(0)
}
