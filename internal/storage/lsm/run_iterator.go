package lsm

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// runIterator walks a run, one slice after another.
type runIterator struct {
	table.Iterator
	run    *run
	bounds span.Span
	// at is the slice that the table's iterator is in.
	at int
	// folder, unless it is zero, is the hash of one that holds all of bounds.
	folder uint64
}

// needless reports whether the slice at r.at is known to have no key within bounds.
func (r *runIterator) needless() bool {
	return r.folder != 0 && r.run.slices[r.at].file.LacksFolder(r.folder, r.Brief)
}

// enter opens the slice at r.at, and returns the part of it that is within bounds.
func (r *runIterator) enter() span.Span {
	s := &r.run.slices[r.at]
	within := s.Intersect(r.bounds)
	r.Reset(&s.file.Table, within)
	return within
}

func (r *runIterator) SeekGE(key []byte) []byte {
	r.at = r.run.from(key)
	return r.forward(key)
}

func (r *runIterator) Next() []byte {
	if key := r.Iterator.Next(); key != nil || r.Err() != nil {
		return key
	}
	r.at++
	return r.forward(nil)
}

func (r *runIterator) forward(from []byte) []byte {
	for ; r.at < len(r.run.slices) && bytes.Compare(r.run.slices[r.at].Start, r.bounds.End) < 0; r.at++ {
		if r.Above != 0 && r.run.slices[r.at].file.Newest <= r.Above || r.needless() {
			continue
		}
		if start := r.enter().Start; bytes.Compare(start, from) > 0 {
			from = start
		}
		if key := r.Iterator.SeekGE(from); key != nil || r.Err() != nil {
			return key
		}
	}
	return nil
}

func (r *runIterator) SeekLT(key []byte) []byte {
	r.at = r.run.upTo(key) - 1
	return r.backward(key)
}

func (r *runIterator) Prev() []byte {
	if key := r.Iterator.Prev(); key != nil || r.Err() != nil {
		return key
	}
	r.at--
	return r.backward(r.bounds.End)
}

func (r *runIterator) backward(before []byte) []byte {
	for ; r.at >= 0 && bytes.Compare(r.run.slices[r.at].End, r.bounds.Start) > 0; r.at-- {
		if r.needless() {
			continue
		}
		if end := r.enter().End; bytes.Compare(end, before) < 0 {
			before = end
		}
		if key := r.Iterator.SeekLT(before); key != nil || r.Err() != nil {
			return key
		}
	}
	return nil
}
