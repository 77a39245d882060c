// Package extsort sorts more rows than fit in memory.
//
// Rows gather in a buffer. Workers sort full buffers and write them to files as runs of compressed,
// checksummed frames. A [Sorter] merges its runs as the result is read, or leaves them to a [RunSet], from
// which other sorters take one span each. The files are scratch: they are never synced, and no later
// process reads them.
package extsort

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// Row is a key and a value. Rows with equal keys sort by Order.
type Row struct {
	Key, Value []byte
	Order      uint64
}

func compareRows(a, b *Row) int {
	if c := bytes.Compare(a.Key, b.Key); c != 0 {
		return c
	}
	return cmp.Compare(a.Order, b.Order)
}

// Limits bounds a sort, which holds about (Workers + 1) × RunBytes in memory. A zero field means its
// default.
type Limits struct {
	RunBytes int
	Workers  int
	// FanIn is the most runs that one merge reads. It is at least 2.
	FanIn int
}

// Scratch is the directory and the buffers that a node's sorts share. It is safe for concurrent use.
type Scratch struct {
	Limits
	// Disk, if it is set before use, gives the room for the files.
	Disk *diskspace.Disk
	// Throttle, if it is set before use, says when sorts must take breaks for the sake of requests.
	Throttle *pace.Throttle
	fs       vfs.FS
	dir      string
	files    atomic.Uint64
	buffers  sync.Pool
	// working has a place for each full buffer, of any sorter.
	working *semaphore.Weighted
}

// NewScratch empties dir, which it creates when it is needed.
func NewScratch(fs vfs.FS, dir string, limits Limits) *Scratch {
	_ = fs.RemoveAll(dir) // What a crash left there only takes up space.
	s := &Scratch{fs: fs, dir: dir, Limits: Limits{
		RunBytes: cmp.Or(limits.RunBytes, 32<<20),
		Workers:  cmp.Or(limits.Workers, min(cores.Available(), 4)),
		FanIn:    cmp.Or(limits.FanIn, 256),
	}}
	s.LimitWorkers(math.MaxInt64)
	s.buffers.New = func() any { return &buffer{limit: s.RunBytes} }
	return s
}

// LimitWorkers bounds the full buffers of all sorters together. It must be called before use.
func (s *Scratch) LimitWorkers(inAll int64) { s.working = semaphore.NewWeighted(inAll) }

func (s *Scratch) newRun() *run {
	const framesInBuffer = 1024
	return &run{fs: s.fs, disk: s.Disk, path: s.fs.PathJoin(s.dir, fmt.Sprint(s.files.Add(1))), frameBytes: s.RunBytes/framesInBuffer + 1}
}

// breaks returns nil on a node that serves no clients.
func (s *Scratch) breaks() *pace.Breaks {
	if s.Throttle.Busy() {
		return new(pace.Breaks)
	}
	return nil
}

func (s *Scratch) recycle(b *buffer) {
	b.reset()
	s.buffers.Put(b)
}

// Sorter is one sort: add the rows, call Sorted or Spill, and Close. One goroutine uses it at a time.
type Sorter struct {
	scratch *Scratch
	ctx     context.Context
	workers *panics.Group
	// failed ends when a worker fails.
	failed context.Context

	filling *buffer
	runs    []*run
	// adding interrupts the adding of rows, which come by the megabyte.
	adding *pace.Breaks
}

// NewSorter starts a sort, which ends early if ctx does.
func (s *Scratch) NewSorter(ctx context.Context) *Sorter {
	workers, failed := panics.WithContext(ctx)
	workers.SetLimit(s.Workers)
	return &Sorter{scratch: s, ctx: ctx, workers: workers, failed: failed, filling: s.buffers.Get().(*buffer), adding: s.breaks()}
}

// Add copies a row. It waits while all workers are busy.
func (s *Sorter) Add(row Row) error {
	s.filling.add(row)
	s.adding.Did(1)
	return s.makeRoom()
}

// AddFrame adds those rows of a frame from [RunSet.Frames] whose order is wanted.
func (s *Sorter) AddFrame(packed []byte, wanted func(order uint64) bool) error {
	before := len(s.filling.slots)
	if err := s.filling.addFrame(packed, wanted); err != nil {
		return err
	}
	s.adding.Did(len(s.filling.slots) - before)
	return s.makeRoom()
}

func (s *Sorter) makeRoom() error {
	if s.filling.size() < s.scratch.RunBytes {
		return nil
	}
	if err := context.Cause(s.failed); err != nil {
		return err
	}
	return s.startRun()
}

func (s *Sorter) startRun() error {
	if err := s.scratch.working.Acquire(s.ctx, 1); err != nil {
		return err
	}
	full, out := s.filling, s.scratch.newRun()
	s.runs = append(s.runs, out)
	s.workers.Go(func() error {
		defer s.scratch.working.Release(1)
		defer s.scratch.recycle(full)
		full.sort(s.scratch.breaks())
		return out.write(s.ctx, full.cursor(), s.scratch.breaks())
	})
	s.filling, s.adding = s.scratch.buffers.Get().(*buffer), s.scratch.breaks()
	return nil
}

// Spill ends the input, and puts all of it in files, for [RunSet.Take].
func (s *Sorter) Spill() error {
	if len(s.filling.slots) > 0 {
		if err := s.startRun(); err != nil {
			return err
		}
	}
	return s.workers.Wait()
}

// Sorted ends the input, and calls take with each row in order, until it fails. A row is valid only during its call.
func (s *Sorter) Sorted(take func(*Row) error) (err error) {
	breaks := s.scratch.breaks()
	s.filling.sort(breaks)
	if len(s.runs) == 0 {
		return drain(s.filling.cursor(), take, breaks)
	}
	if err := s.workers.Wait(); err != nil {
		return err
	}
	if s.runs, err = s.scratch.reduce(s.ctx, s.runs, s.scratch.FanIn); err != nil {
		return err
	}
	m, err := openMerge(s.ctx, s.runs, s.filling.cursor())
	if err != nil {
		return err
	}
	defer m.close()
	return drain(m, take, breaks)
}

// Close waits for the workers, and removes the files that no run set has taken.
func (s *Sorter) Close() {
	_ = s.workers.Wait() // An earlier call has reported any error that matters.
	removeRuns(s.runs)
	s.scratch.recycle(s.filling)
	s.runs, s.filling = nil, nil
}
