package reactor

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// ErrEmpty is the error of a Read that may not wait. It is temporary, so TLS keeps its state over it.
var ErrEmpty error = syscall.EAGAIN

// turnBytes is how much a connection's task reads before the others get their turn.
const turnBytes = 64 << 10

// An event says what a socket has become.
type event struct {
	fd                        int32
	readable, writable, ended bool
}

// Conn is a connection that a reactor can adopt. It goes below TLS.
//
// Only the system's own TCP can be adopted. Any other connection, such as a simulated one, has the same methods, but
// its reads always wait, and it takes nothing that is offered to it until it is drained.
type Conn struct {
	net.Conn

	// life is held for reading while fd is used, so that its number cannot pass to another file meanwhile.
	life    sync.RWMutex
	reactor *Reactor // nil unless it is adopted
	fd      int
	closed  bool

	readable, writable chan struct{}
	// ended says that the other end has closed, which no later event will repeat.
	ended atomic.Bool
	// full says that a write waits for room.
	full atomic.Bool
	// reader is the task that Lend has running, under the reactor's lock.
	reader *Task
	// While lent is set, reads do not wait, and take no more once they have had allowance.
	lent      bool
	allowance int
	// exhausted says that a read has taken all that the socket had.
	exhausted bool

	writing  sync.Mutex
	unsent   []byte
	offering atomic.Bool
}

// NewConn wraps a connection, and changes nothing about it yet.
func NewConn(conn net.Conn) *Conn { return &Conn{Conn: conn} }

// SyscallConn implements [syscall.Conn], until the connection is adopted.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.SyscallConn()
	}
	return nil, syscall.ENOTSOCK
}

// Adopt takes the connection from Go's poller, if it can. Nobody may be reading or writing it, and it has no deadlines from then on.
func (r *Reactor) Adopt(c *Conn) {
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok {
		return
	}
	c.life.Lock()
	defer c.life.Unlock()
	if err := r.register(c, tcp); err == nil {
		_ = tcp.Close() // The socket lives on under its other descriptor.
	}
}

func (r *Reactor) register(c *Conn, tcp *net.TCPConn) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.poller == nil {
		if r.poller, err = newPoller(); err != nil {
			return err
		}
	}
	c.fd, err = r.poller.take(tcp)
	if err == nil {
		c.reactor, c.readable, c.writable = r, make(chan struct{}, 1), make(chan struct{}, 1)
		r.sockets[int32(c.fd)] = c
	}
	r.call(r.now(), 1) // A runner polls, or else closes the poller.
	return err
}

// notify runs under the reactor's lock.
func (c *Conn) notify(e event, now time.Duration) {
	if e.ended {
		c.ended.Store(true)
	}
	if e.readable && c.reader != nil {
		c.reader.wake(now)
	} else if e.readable {
		pace.Signal(c.readable)
	}
	if e.writable && c.full.Load() {
		pace.Signal(c.writable)
	}
}

// Close ends the connection, and any read or write that waits.
func (c *Conn) Close() error {
	c.life.Lock()
	r, again := c.reactor, c.closed
	c.closed = true
	if r == nil || again {
		defer c.life.Unlock()
		return c.Conn.Close()
	}
	c.life.Unlock()
	r.mu.Lock()
	delete(r.sockets, int32(c.fd))
	r.poller.drop(c.fd)
	c.notify(event{readable: true, writable: true}, r.now())
	r.call(r.now(), 1)
	r.mu.Unlock()
	return syscall.Close(c.fd)
}

// Lend has the reactor call take whenever bytes may have come, and returns once that reports false. take must read
// until it meets ErrEmpty, or report false. Nobody else may read meanwhile.
func (c *Conn) Lend(class Class, take func() bool) {
	r := c.reactor
	if r == nil {
		take()
		return
	}
	back, over := make(chan struct{}), false
	var task *Task
	task = r.NewTask(class, func() {
		if over {
			return
		}
		c.lent, c.allowance, c.exhausted = true, turnBytes, false
		over = !take()
		c.lent = false
		if over {
			c.setReader(nil)
			close(back)
		} else if c.allowance <= 0 {
			task.Wake()
		}
	})
	c.setReader(task)
	task.Wake()
	<-back
}

func (c *Conn) setReader(t *Task) {
	c.reactor.mu.Lock()
	defer c.reactor.mu.Unlock()
	c.reader = t
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.reactor == nil {
		return c.Conn.Read(p)
	}
	for len(p) > 0 {
		if c.lent && (c.exhausted || c.allowance <= 0) {
			return 0, ErrEmpty
		}
		switch n, errno := c.transfer(receive, p); {
		case errno == syscall.EAGAIN && c.lent:
			return 0, ErrEmpty
		case errno == syscall.EAGAIN:
			<-c.readable
		case errno != 0:
			return 0, failure(errno)
		case n == 0:
			return 0, io.EOF
		default:
			c.allowance, c.exhausted = c.allowance-n, n < len(p) && !c.ended.Load()
			return n, nil
		}
	}
	return 0, nil
}

func (c *Conn) transfer(call func(int, []byte) (int, syscall.Errno), p []byte) (int, syscall.Errno) {
	c.life.RLock()
	defer c.life.RUnlock()
	for !c.closed {
		if n, errno := call(c.fd, p); errno != syscall.EINTR {
			return n, errno
		}
	}
	return 0, syscall.EBADF
}

func failure(errno syscall.Errno) error {
	if errno == syscall.EBADF {
		return net.ErrClosed
	}
	return errno
}

// Offer calls write, whose writes to the connection do not wait. It reports whether the system has taken them whole.
// If not, Drain or the next ordinary Write sends the rest. No other write may be under way.
func (c *Conn) Offer(write func()) (whole bool) {
	c.offering.Store(true)
	write()
	c.offering.Store(false)
	c.writing.Lock()
	defer c.writing.Unlock()
	return len(c.unsent) == 0
}

// Drain waits until the system has taken all that was offered.
func (c *Conn) Drain() error {
	_, err := c.Write(nil)
	return err
}

func (c *Conn) Write(p []byte) (n int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.offering.Load() {
		if len(c.unsent) == 0 && c.reactor != nil {
			n, err = c.write(p, false)
		}
		if err != nil {
			return n, err
		}
		c.unsent = append(c.unsent, p[n:]...)
		return len(p), nil
	}
	if _, err := c.write(c.unsent, true); err != nil {
		return 0, err
	}
	c.unsent = nil
	return c.write(p, true)
}

func (c *Conn) write(p []byte, waits bool) (written int, err error) {
	if c.reactor == nil && len(p) > 0 {
		return c.Conn.Write(p)
	}
	for written < len(p) {
		switch n, errno := c.transfer(send, p[written:]); {
		case errno == 0:
			written += n
		case errno != syscall.EAGAIN:
			return written, failure(errno)
		case !waits:
			return written, nil
		default:
			wasFull := c.full.Swap(true)
			if wasFull { // Otherwise room may have come unannounced.
				<-c.writable
				c.full.Store(false)
			}
		}
	}
	return written, nil
}
