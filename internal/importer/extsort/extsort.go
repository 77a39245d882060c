// Package extsort sorts more rows than fit in memory.
//
// Rows gather in a buffer. Workers sort full buffers and write them to files as compressed,
// checksummed runs, and the runs are merged as the result is read. The files are scratch: they are
// never synced, and no later process reads them.
package extsort

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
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

// Sorter is one sort: Add each row, Finish, read Sorted as often as needed, and Close.
// One goroutine uses it, except for reading.
type Sorter struct {
	fs      vfs.FS
	dir     string
	limits  Limits
	ctx     context.Context
	workers *errgroup.Group
	// failed ends when a worker fails.
	failed context.Context

	filling *buffer
	spare   chan *buffer
	runs    []*run
	files   int
}

// New returns a Sorter that keeps its files in dir, which it creates if needed and removes at Close.
func New(ctx context.Context, fs vfs.FS, dir string, limits Limits) *Sorter {
	limits = Limits{
		RunBytes: cmp.Or(limits.RunBytes, 32<<20), Workers: cmp.Or(limits.Workers, 4), FanIn: cmp.Or(limits.FanIn, 256),
	}
	s := &Sorter{fs: fs, dir: dir, limits: limits, ctx: ctx, filling: new(buffer), spare: make(chan *buffer, limits.Workers+1)}
	s.startWorkers()
	return s
}

func (s *Sorter) startWorkers() {
	s.workers, s.failed = errgroup.WithContext(s.ctx)
	s.workers.SetLimit(s.limits.Workers)
}

// Add copies a row. It waits while all workers are busy.
func (s *Sorter) Add(row Row) error {
	s.filling.add(row)
	if s.filling.size() < s.limits.RunBytes {
		return nil
	}
	if err := context.Cause(s.failed); err != nil {
		return err
	}
	full := s.filling
	out := s.newRun(uint64(len(full.slots)))
	s.runs = append(s.runs, out)
	s.workers.Go(func() error {
		full.sort()
		err := out.write(full.cursor(nil))
		full.reset()
		s.spare <- full
		return err
	})
	select {
	case s.filling = <-s.spare:
	default:
		s.filling = &buffer{data: make([]byte, 0, s.limits.RunBytes)}
	}
	return nil
}

func (s *Sorter) newRun(rows uint64) *run {
	const sectionsInBuffer = 32
	s.files++
	return &run{fs: s.fs, path: s.fs.PathJoin(s.dir, fmt.Sprint(s.files)), rows: rows, sectionBytes: s.limits.RunBytes/sectionsInBuffer + 1}
}

// Finish ends the input, and merges runs until one more merge can take them all.
func (s *Sorter) Finish() error {
	s.filling.sort()
	if err := s.workers.Wait(); err != nil {
		return err
	}
	s.spare = nil
	for len(s.runs) > s.limits.FanIn {
		if err := s.mergePass(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sorter) mergePass() error {
	s.startWorkers()
	var merged []*run
	for group := range slices.Chunk(s.runs, s.limits.FanIn) {
		var rows uint64
		for _, r := range group {
			rows += r.rows
		}
		out, ctx := s.newRun(rows), s.failed
		merged = append(merged, out)
		s.workers.Go(func() error { return mergeRuns(ctx, group, out) })
	}
	s.runs = merged
	return s.workers.Wait()
}

func mergeRuns(ctx context.Context, group []*run, out *run) error {
	m, err := openMerge(ctx, nil, group)
	if err != nil {
		return err
	}
	err = out.write(m)
	m.close()
	for _, r := range group {
		err = cmp.Or(err, r.fs.Remove(r.path))
	}
	return err
}

// Sorted calls take with each row in order, until it fails. A row is valid only during its call.
func (s *Sorter) Sorted(take func(*Row) error) error { return s.Between(nil, nil, take) }

// Between is Sorted for the keys from one up to another, where nil is no limit. Several calls may run at once.
func (s *Sorter) Between(from, to []byte, take func(*Row) error) error {
	m, err := openMerge(s.ctx, from, s.runs, s.filling.cursor(from))
	if err != nil {
		return err
	}
	defer m.close()
	row, err := m.next()
	for row != nil && bytes.Compare(row.Key, from) < 0 {
		row, err = m.next()
	}
	for ; row != nil && (to == nil || bytes.Compare(row.Key, to) < 0); row, err = m.next() {
		if err := take(row); err != nil {
			return err
		}
	}
	return err
}

// Lanes returns how many calls of Between are worth running at once.
func (s *Sorter) Lanes() int { return min(s.files+1, s.limits.Workers) }

// Close waits for the workers and removes the files.
func (s *Sorter) Close() error {
	_ = s.workers.Wait() // Add or Finish has reported any error that matters.
	if s.files == 0 {
		return nil
	}
	return s.fs.RemoveAll(s.dir)
}
