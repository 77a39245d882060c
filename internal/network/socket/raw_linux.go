package socket

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// rawOf takes no type that wraps a TCP connection, since it would go round whatever that does.
func rawOf(conn net.Conn) syscall.RawConn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

func read(fd uintptr, p []byte) (int, error) {
	n, errno := transfer(syscall.SYS_READ, fd, p)
	switch {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// write returns how much the system took. Whoever writes the rest meets any failure again.
func write(fd uintptr, p []byte) int {
	if n, errno := transfer(syscall.SYS_WRITE, fd, p); errno == 0 {
		return n
	}
	return 0
}

// transfer does not tell Go's scheduler, since the socket never blocks. The scheduler might give the caller's
// processor away meanwhile, and put the caller at the back of the run queue with the connection's lock.
func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		if errno != syscall.EINTR {
			return int(n), errno
		}
	}
}
