//go:build !linux

package socket

import (
	"errors"
	"net"
	"syscall"
)

// Other systems' connections are treated like tunnels, so read and write are never called.
func rawOf(net.Conn) syscall.RawConn { return nil }

func read(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func write(uintptr, []byte) int { return 0 }
