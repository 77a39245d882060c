package rpc

import (
	"io"
	"iter"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	pollPause = time.Millisecond
	// A stream is polled once hotReads have come within hotTime, until coldPolls in a row find nothing.
	hotReads, hotTime = 16, 64 * time.Millisecond
	coldPolls         = 16
	// A shard whose pass takes over stuckTime is replaced.
	stuckTime = 4 * time.Millisecond
	// A shard takes streams while it is less busy than roomyShare, and gives them up above fullShare.
	roomyShare, fullShare = 0.45, 0.65
)

// Poller runs the readers of busy streams in turn, on a few goroutines, instead of waking a thread for each packet.
type Poller struct {
	// Wanted reports whether busy streams should be polled now.
	Wanted func() bool

	mu     sync.Mutex
	shards []*shard
}

// socket is the connection below any TLS. While it is polled, a read that would wait yields instead.
type socket struct {
	net.Conn
	raw    syscall.RawConn
	reader *reader
}

type reader struct {
	poller *Poller
	socket *socket
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	// back gives the reader back to its own goroutine.
	back            chan struct{}
	polled, drained bool
	reads, empty    int
	since           time.Time
}

func newSocket(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &socket{Conn: conn, raw: raw}
		}
	}
	return conn
}

// Run calls read, which must be the only one to receive from the stream from now on.
func (p *Poller) Run(s *Stream, read func()) {
	if s.socket == nil {
		read()
		return
	}
	r := &reader{poller: p, socket: s.socket, back: make(chan struct{}, 1)}
	s.socket.reader = r
	s.socket.wakeFrom(1)
	r.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		r.yield = yield
		read()
	})
	for {
		if _, more := r.resume(); !more {
			return
		}
		r.polled, r.empty = true, 0
		s.socket.wakeFrom(32 << 10)
		p.add(r)
		<-r.back
		if r.polled, r.reads = false, 0; s.socket.reader == r {
			s.socket.wakeFrom(1)
		}
	}
}

func (s *socket) wakeFrom(bytes int) {
	_ = s.raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) })
}

func (s *socket) Read(p []byte) (n int, err error) {
	r := s.reader
	if r == nil {
		return s.Conn.Read(p)
	}
	if r.polled && r.drained || !r.polled && r.hot() {
		r.yield(struct{}{})
	}
	for ; r.polled; r.yield(struct{}{}) {
		if failure := s.raw.Read(func(fd uintptr) bool { n, err = syscall.Read(int(fd), p); return true }); failure != nil {
			return 0, failure
		}
		switch {
		case err == syscall.EAGAIN || err == syscall.EINTR: //nolint:errorlint // a raw errno
			r.empty++
		case err != nil:
			return 0, err
		case n == 0:
			return 0, io.EOF
		default:
			r.empty, r.drained = 0, n < len(p)
			return n, nil
		}
	}
	return s.Conn.Read(p)
}

func (r *reader) hot() bool {
	if r.reads++; r.reads < hotReads {
		return false
	}
	since := r.since
	r.reads, r.since = 0, time.Now()
	return r.since.Sub(since) < hotTime && r.poller.Wanted()
}

type shard struct {
	readers []*reader // under the poller's lock
	busy    float64
	running atomic.Pointer[reader]
}

func (p *Poller) add(r *reader) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.shards, func(s *shard) bool { return s.busy < roomyShare })
	if i < 0 {
		i, p.shards = len(p.shards), append(p.shards, &shard{})
		go p.run(p.shards[i])
	}
	p.shards[i].readers = append(p.shards[i].readers, r)
}

func (p *Poller) remove(s *shard, r *reader) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.readers = slices.DeleteFunc(s.readers, func(other *reader) bool { return other == r })
}

func (p *Poller) run(s *shard) {
	watchdog := time.AfterFunc(time.Hour, func() {
		if r := s.running.Swap(nil); r != nil {
			p.remove(s, r)
			p.run(s)
		}
	})
	defer watchdog.Stop()
	var readers []*reader
	for pass, share := 1, 0.0; ; pass++ {
		p.mu.Lock()
		s.busy += (share - s.busy) / 32
		readers = append(readers[:0], s.readers...)
		shed := pass%32 == 0 && len(readers) > 1 && s.busy > fullShare || pass%512 == 0 && s != p.shards[0] || !p.Wanted()
		if len(readers) == 0 {
			p.shards = slices.DeleteFunc(p.shards, func(other *shard) bool { return other == s })
			p.mu.Unlock()
			return
		}
		p.mu.Unlock()
		began := time.Now()
		for i, r := range readers {
			s.running.Store(r)
			watchdog.Reset(stuckTime)
			_, more := r.resume()
			if !s.running.CompareAndSwap(r, nil) {
				r.back <- struct{}{}
				return
			}
			if !more || r.empty >= coldPolls || shed && i == 0 {
				p.remove(s, r)
				r.back <- struct{}{}
			}
		}
		watchdog.Stop()
		worked := time.Since(began)
		time.Sleep(pollPause)
		share = worked.Seconds() / time.Since(began).Seconds()
	}
}
