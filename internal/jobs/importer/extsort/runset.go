package extsort

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/span"
)

// RunSet keeps the rows of finished sorts, so that they can be read by span. It is safe for concurrent use.
type RunSet struct {
	scratch *Scratch

	mu     sync.RWMutex
	runs   []*run
	closed bool
}

var errClosed = api.Errorf(api.Code_UNAVAILABLE, "the sorted rows were discarded")

// NewRunSet returns an empty run set.
func (s *Scratch) NewRunSet() *RunSet { return &RunSet{scratch: s} }

// Take moves the rows of a sorter that has spilled into the run set.
func (p *RunSet) Take(s *Sorter) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return errClosed
	}
	p.runs, s.runs = append(p.runs, s.runs...), nil
	return nil
}

// Reduce merges runs until at most so many are left, since reading a span costs a frame or two of each.
// If it fails, the run set still has all its rows.
func (p *RunSet) Reduce(ctx context.Context, most int) (err error) {
	most = min(most, p.scratch.FanIn)
	p.mu.RLock()
	few := len(p.runs) <= most
	p.mu.RUnlock()
	if few {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.runs, err = p.scratch.reduce(ctx, p.runs, most)
	return err
}

// Sample is a key that stands for rows which take up Bytes of a sorter's memory.
type Sample struct {
	Key   []byte
	Bytes uint64
}

// Samples returns keys from all over the run set, in order.
func (p *RunSet) Samples() (samples []Sample) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, r := range p.runs {
		for _, f := range r.frames {
			samples = append(samples, Sample{f.firstKey, uint64(f.weight)})
		}
	}
	slices.SortFunc(samples, func(a, b Sample) int { return bytes.Compare(a.Key, b.Key) })
	return samples
}

// Frames hands over the rows in s, in no order, packed for [Sorter.AddFrame]. It fails with DAMAGED if a file is.
func (p *RunSet) Frames(s span.Span, take func(packed []byte) error) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.closed {
		return errClosed
	}
	for _, r := range p.runs {
		if err := r.framesIn(s, take); err != nil {
			return err
		}
	}
	return nil
}

// Close waits for readers, and removes the files.
func (p *RunSet) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	removeRuns(p.runs)
	p.runs, p.closed = nil, true
}
