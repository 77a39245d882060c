package server

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/storage/lsm"
)

// descriptors keeps callers from using up the process's file descriptors or memory, and has the store wait if the descriptors run out all the same.
type descriptors struct {
	log      *slog.Logger
	complain rate.Sometimes
	// fitting is how many connections the heap has room for.
	fitting int

	mu sync.Mutex
	// accepted has the connections that were open when it was last pruned, and all since.
	accepted []syscall.RawConn
	pruned   time.Time
}

func newDescriptors(log *slog.Logger) *descriptors {
	// A connection may hold its buffers, its headers and a small body before anything is charged. Peers always need some.
	const connectionBytes, fewest = 80 << 10, 2048
	fitting := int(min(max(debug.SetMemoryLimit(-1)/connectionBytes, fewest), math.MaxInt32))
	return &descriptors{log: log, complain: rate.Sometimes{Interval: complainEvery}, fitting: fitting}
}

// mostConnections leaves the tables their share, and an eighth to the log and the node's own calls.
func mostConnections() int {
	limit, tables := lsm.OpenFiles()
	return limit - tables - limit/8
}

// admit reports whether there is room for a new connection.
func (d *descriptors) admit(conn net.Conn) bool {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	most := min(mostConnections(), d.fitting)
	d.mu.Lock()
	defer d.mu.Unlock()
	if since := time.Since(d.pruned); since > time.Second || len(d.accepted) >= most && since > time.Duration(most)*time.Microsecond {
		d.accepted = slices.DeleteFunc(d.accepted, func(old syscall.RawConn) bool { return old.Control(func(uintptr) {}) != nil })
		d.pruned = time.Now()
	}
	if len(d.accepted) >= most {
		d.complain.Do(func() {
			d.log.Warn("refusing connections: close idle clients, or give the node more open files and memory", "open", most)
		})
		return false
	}
	d.accepted = append(d.accepted, raw)
	return true
}

// boundedListener closes the connections for which there is no room.
type boundedListener struct {
	net.Listener
	*descriptors
}

func (l boundedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.admit(conn) {
			return conn, err
		}
		_ = conn.Close() // nothing was written
	}
}

// patientFS opens a file once there is a descriptor for it, or fails when ctx has ended.
type patientFS struct {
	vfs.FS
	*descriptors
	ctx context.Context
}

func patiently[T any](fs patientFS, open func() (T, error)) (T, error) {
	for {
		result, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || !pace.Sleep(fs.ctx, faultPoll) {
			return result, err
		}
		fs.complain.Do(func() {
			fs.log.Error("the store waits for a file descriptor: raise the limit on open files", "error", err)
		})
	}
}

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return patiently(fs, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs patientFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return patiently(fs, func() (vfs.File, error) { return fs.FS.Open(name, opts...) })
}

func (fs patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return patiently(fs, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, opts...) })
}

func (fs patientFS) OpenDir(name string) (vfs.File, error) {
	return patiently(fs, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs patientFS) List(dir string) ([]string, error) {
	return patiently(fs, func() ([]string, error) { return fs.FS.List(dir) })
}
