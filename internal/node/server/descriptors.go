package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/storage/lsm"
)

// descriptors has the store wait if the process's file descriptors run out.
type descriptors struct {
	log      *slog.Logger
	complain rate.Sometimes
}

func newDescriptors(log *slog.Logger) *descriptors {
	return &descriptors{log: log, complain: rate.Sometimes{Interval: complainEvery}}
}

// newBook keeps callers from using up the descriptors or the memory.
func newBook(cfg *Config) *account.Book {
	heap := cmp.Or(cfg.Limits.HeapBytes, math.MaxInt64)
	return account.NewBook(account.Limits{Bytes: cfg.Limits.Admission.Bytes, Places: placesWithin(heap)}, cfg.Logger)
}

func (s scrape) connections(book *account.Book) {
	for i, usage := range book.Usage() {
		standing := account.Standing(i).String()
		s.gauge("connections", "Connections that the node has accepted.", float64(usage.Connections), "standing", standing)
		s.gauge("connection_bytes", "What their open calls and unsent answers hold.", float64(usage.Bytes), "standing", standing)
	}
}

func placesWithin(heapBytes int64) func() int {
	// A connection may hold its buffers, its headers and a small body by its place alone. Peers always need some.
	const connectionBytes, fewest = 80 << 10, 2048
	fitting := int(min(max(heapBytes/connectionBytes, fewest), math.MaxInt32))
	return func() int { return min(mostConnections(), fitting) }
}

// mostConnections leaves the tables their share, and an eighth to the log and the node's own calls.
func mostConnections() int {
	limit, tables := lsm.OpenFiles()
	return limit - tables - limit/8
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
