//go:build !linux

package reactor

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// Elsewhere there is no poller, and each connection stays with its goroutines.
type (
	poller struct{}
	events struct{}
)

func newPoller() (*poller, error)                               { return nil, errors.ErrUnsupported }
func (*poller) close()                                          {}
func (*poller) take(*net.TCPConn) (int, error)                  { return 0, errors.ErrUnsupported }
func (*poller) drop(int)                                        {}
func (*poller) ring()                                           {}
func (*poller) wait(*runner, time.Duration, bool, Rest) []event { return nil }
func receive(int, []byte) (int, syscall.Errno)                  { return 0, syscall.ENOSYS }
func send(int, []byte) (int, syscall.Errno)                     { return 0, syscall.ENOSYS }
