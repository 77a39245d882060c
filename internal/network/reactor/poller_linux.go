package reactor

import (
	"cmp"
	"errors"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an epoll instance. Go's own would wake a thread for each packet, even while a runner is about to look.
type poller struct {
	fd, waker int
	// gate is a second instance, which holds the first and which Go polls. It passes events on only while a runner is parked.
	gate *os.File
	// quiet says that the last sleep was too long for a nap. The next then goes through Go's scheduler, so that
	// an idle process comes to rest. Only the sleeper uses it.
	quiet bool
	// woke is when the last nap ended.
	woke time.Time
}

// events is a runner's memory for a poll.
type events struct {
	raw   [64]unix.EpollEvent
	ready [64]event
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	waker, wakerErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	gate, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err = errors.Join(err, wakerErr, gateErr, unix.SetNonblock(gate, true),
		unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, waker, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(waker)}),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{}))
	p := &poller{fd: fd, waker: waker, gate: os.NewFile(uintptr(gate), "epoll")}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() { _, _, _ = p.gate.Close(), unix.Close(p.waker), unix.Close(p.fd) }

// take returns a descriptor of the connection that only this poller knows.
func (p *poller) take(conn *net.TCPConn) (fd int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(closed, err); err != nil {
		return 0, err
	}
	wanted := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	if err = unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, wanted); err != nil {
		_ = unix.Close(fd)
	}
	return fd, err
}

// drop must come before the descriptor is closed, since a child process that is just starting may have a copy.
func (p *poller) drop(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

// ring ends a wait. The waker is never read, since each write is an event and its count has 64 bits.
func (p *poller) ring() {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.waker), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// wait returns what has happened. It may return early with nothing.
func (p *poller) wait(w *runner, patience time.Duration, mayNap bool, rest Rest) []event {
	into, n := &w.events, 0
	switch began := time.Now(); {
	case patience <= 0:
		n = look(p.fd, into)
	case p.quiet || !mayNap:
		n = look(p.fd, into)
		if n == 0 {
			n = p.park(w, patience)
		}
		p.quiet = time.Since(began) >= longestNap
	default:
		if w.parked {
			w.parked = false
			runtime.Gosched() // This thread was polling for Go. Another must take that over.
		}
		n = p.nap(into, began, min(patience, longestNap), rest)
		p.woke = time.Now()
		p.quiet = p.woke.Sub(began) >= longestNap
	}
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	for i, e := range into.raw[:n] {
		into.ready[i] = event{fd: e.Fd, readable: e.Events&(unix.EPOLLIN|ended) != 0, writable: e.Events&(unix.EPOLLOUT|ended) != 0, ended: e.Events&ended != 0}
	}
	return into.ready[:n]
}

// nap waits on the caller's own thread.
func (p *poller) nap(into *events, began time.Time, patience time.Duration, rest Rest) int {
	switch rest {
	case Asleep:
		return doze(p.fd, into, patience)
	case Polling:
		for time.Since(began) < min(pollTime, patience) {
			if n := look(p.fd, into); n > 0 {
				return n
			}
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // to any thread that wants this core
		}
	case InRounds:
		if left := min(roundTime-began.Sub(p.woke), patience); left > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(left))), nil) // A signal only shortens the round.
		}
	}
	return doze(p.fd, into, max(patience-time.Since(began), 0))
}

// park waits in Go's scheduler, and then looks. The gate must not stay open afterwards, or each packet would also wake a thread of Go's.
func (p *poller) park(w *runner, patience time.Duration) (n int) {
	// These fail only at the deadline, since the files are open.
	raw, _ := p.gate.SyscallConn()
	_ = p.gate.SetReadDeadline(time.Now().Add(min(patience, time.Hour)))
	pass := func(gate uintptr, events uint32) {
		_ = unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, p.fd, &unix.EpollEvent{Events: events})
	}
	open := false
	_ = raw.Read(func(gate uintptr) (over bool) {
		if open {
			return true
		}
		// Linux may still list the gate as ready from the last time, and then tells Go nothing of what came before it opened.
		pass(gate, unix.EPOLLIN)
		open, n = true, look(p.fd, &w.events)
		return n > 0
	})
	_ = raw.Control(func(gate uintptr) { pass(gate, 0) })
	if n == 0 {
		n, w.parked = look(p.fd, &w.events), true
	}
	return n
}

// doze sleeps until a socket is ready.
func doze(fd int, into *events, patience time.Duration) int {
	timeout := struct{ seconds, nanoseconds int64 }{0, int64(patience)}
	n, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(fd), uintptr(unsafe.Pointer(&into.raw)), uintptr(len(into.raw)), uintptr(unsafe.Pointer(&timeout)), 0, 0)
	switch errno {
	case 0:
		return int(n)
	case unix.EINTR:
		return 0
	}
	// Linux before 5.11 counts only milliseconds.
	found, _ := unix.EpollWait(fd, into.raw[:], int((patience+time.Millisecond-1)/time.Millisecond))
	return max(found, 0)
}

func look(fd int, into *events) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&into.raw)), uintptr(len(into.raw)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// receive and send do not tell Go's scheduler, since the sockets never block.
func receive(fd int, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), 0, 0, 0)
	return int(n), errno
}

func send(fd int, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	return int(n), errno
}
