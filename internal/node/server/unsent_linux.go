package server

import (
	"net"

	"golang.org/x/sys/unix"
)

// unsentBytes is what the kernel keeps for a caller who is not reading. By default it would keep megabytes for each.
const unsentBytes = 128 << 10

// limitUnsent bounds what a connection buffers beyond that which is in flight.
func limitUnsent(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		// If the kernel refuses, the connection only takes more memory.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}
