package lsm

import (
	"bytes"
	"sync"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/buffer"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// source is an iterator over a buffer or a run.
type source interface {
	SeekGE(key []byte) []byte
	SeekLT(key []byte) []byte
	Next() []byte
	Prev() []byte
	Version(ts uint64) entry.Entry
	Err() error
}

// input is a source and the key that it is at, which is nil at its end.
type input struct {
	source
	key []byte
	// run is the source, if that is a run.
	run *runIterator
}

// Iterator walks keys, and within each its entries from the newest on. It may stop at a key that has no entry left.
// What it returns is valid until it moves, and an entry only until the next is asked for.
// An error looks like the end of the data until Close returns it.
type Iterator struct {
	bounds span.Span
	above  uint64
	err    error
	erased int

	inputs []input
	// key is the one that the iterator is at, and here the inputs that have it, in order. runnerUp is the nearest key
	// of any other input.
	key, runnerUp []byte
	here          []int

	// lookup is what a Find has yet to search.
	lookup lookup
	// touched keeps the compiler from dropping reads whose purpose is to fetch memory.
	touched byte

	// The sources are kept for the next use. So many of each are in use.
	buffers               []*buffer.Iterator
	runs                  []*runIterator
	usedBuffers, usedRuns int
}

var iterators = sync.Pool{New: func() any { return new(Iterator) }}

// Scan returns an iterator over the keys in s, which must not change meanwhile. Unless above is zero, it shows only
// entries with higher timestamps, reads little else, and may only move forward.
func (v View) Scan(s span.Span, above uint64) *Iterator {
	it := newIterator(v.state.active, v.end, v.state.frozen, nil, s, above)
	for i := range v.state.used {
		if !v.passes(i) {
			it.addRun(&v.state.used[i])
		}
	}
	var folder uint64
	if name := table.FolderOf(s); len(name) > 0 {
		folder = entry.Hash(name)
	}
	for _, over := range it.runs[:it.usedRuns] {
		over.Brief, over.folder = v.Brief, folder
	}
	return it
}

func newIterator(active *buffer.Buffer, end buffer.Position, frozen []*buffer.Buffer, runs []run, s span.Span, above uint64) *Iterator {
	it := iterators.Get().(*Iterator)
	it.bounds, it.above = s, above
	if s.Empty() {
		return it
	}
	if end != 0 {
		it.inputs = append(it.inputs, input{source: it.overBuffer(active, end)})
	}
	for _, b := range frozen {
		it.inputs = append(it.inputs, input{source: it.overBuffer(b, b.End())})
	}
	for i := range runs {
		it.addRun(&runs[i])
	}
	return it
}

func (it *Iterator) addRun(r *run) {
	if len(r.slices) > 0 && !it.bounds.Empty() {
		over := it.overRun(r)
		it.inputs = append(it.inputs, input{source: over, run: over})
	}
}

// spare returns the next of some reusable values.
func spare[T any](all *[]*T, used *int) *T {
	if *used == len(*all) {
		*all = append(*all, new(T))
	}
	*used++
	return (*all)[*used-1]
}

func (it *Iterator) overBuffer(b *buffer.Buffer, end buffer.Position) *buffer.Iterator {
	over := spare(&it.buffers, &it.usedBuffers)
	over.Reset(b, end, it.bounds, it.above)
	return over
}

func (it *Iterator) overRun(r *run) *runIterator {
	over := spare(&it.runs, &it.usedRuns)
	over.run, over.bounds, over.Above, over.Once, over.Brief, over.folder = r, it.bounds, it.above, false, false, 0
	return over
}

// Close returns the first error that the iterator met, and ends its use. What was read counts only if there is none.
func (it *Iterator) Close() error {
	err := it.err
	it.releaseSources()
	it.bounds, it.above, it.err, it.key, it.runnerUp, it.erased = span.Span{}, 0, nil, nil, nil, 0
	iterators.Put(it)
	return err
}

func (it *Iterator) releaseSources() {
	for _, over := range it.buffers[:it.usedBuffers] {
		over.Release()
	}
	for _, over := range it.runs[:it.usedRuns] {
		over.run, over.bounds = nil, span.Span{}
		over.Reset(nil, span.Span{})
	}
	clear(it.inputs)
	clear(it.lookup.slices)
	it.inputs, it.here, it.usedBuffers, it.usedRuns, it.lookup = it.inputs[:0], it.here[:0], 0, 0, lookup{slices: it.lookup.slices[:0]}
}

// any reports whether there is a key, and closes the iterator.
func (it *Iterator) any() (bool, error) {
	found := it.SeekGE(it.bounds.Start)
	return found, it.Close()
}

// Key returns the key that the iterator is at.
func (it *Iterator) Key() []byte { return it.key }

// SeekGE moves to the first key at or after key, which must not point into the iterator's memory.
func (it *Iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, it.bounds.Start) < 0 {
		key = it.bounds.Start
	}
	it.prefetch(key)
	for i := range it.inputs {
		it.moved(&it.inputs[i], it.inputs[i].SeekGE(key))
	}
	return it.choose(1)
}

// SeekLT moves to the last key before key, which must not point into the iterator's memory.
func (it *Iterator) SeekLT(key []byte) bool {
	if bytes.Compare(key, it.bounds.End) > 0 {
		key = it.bounds.End
	}
	it.prefetch(key)
	for i := range it.inputs {
		it.moved(&it.inputs[i], it.inputs[i].SeekLT(key))
	}
	return it.choose(-1)
}

// prefetch has the first seek wait for all runs' indexes at once, and not for one after another.
func (it *Iterator) prefetch(key []byte) {
	if it.key != nil || it.usedRuns < 2 {
		return
	}
	for _, over := range it.runs[:it.usedRuns] {
		if i := over.run.from(key); i < len(over.run.slices) {
			it.touched += over.run.slices[i].file.TouchIndex(key)
		}
	}
}

// Next moves to the following key. It may follow only SeekGE or itself.
func (it *Iterator) Next() bool {
	for _, i := range it.here {
		it.moved(&it.inputs[i], it.inputs[i].Next())
	}
	return it.staysAhead(1) || it.choose(1)
}

// Prev moves to the preceding key. It may follow only SeekLT or itself.
func (it *Iterator) Prev() bool {
	for _, i := range it.here {
		it.moved(&it.inputs[i], it.inputs[i].Prev())
	}
	return it.staysAhead(-1) || it.choose(-1)
}

func (it *Iterator) moved(in *input, key []byte) {
	if in.key = key; key == nil && it.err == nil {
		it.err = in.Err()
	}
}

// staysAhead reports whether the one input that had the last key also has the next, alone.
func (it *Iterator) staysAhead(direction int) bool {
	if len(it.here) != 1 || it.err != nil {
		return false
	}
	it.key = it.inputs[it.here[0]].key
	return it.key != nil && (it.runnerUp == nil || bytes.Compare(it.key, it.runnerUp)*direction < 0)
}

// choose moves to the inputs' nearest key.
func (it *Iterator) choose(direction int) bool {
	var nearest, runnerUp []byte
	here := it.here[:0]
	for i := range it.inputs {
		key, order := it.inputs[i].key, -1
		if key == nil || it.err != nil {
			continue
		} else if nearest != nil {
			order = bytes.Compare(key, nearest) * direction
		}
		switch {
		case order < 0:
			nearest, runnerUp, here = key, nearest, append(here[:0], i)
		case order == 0:
			here = append(here, i)
		case runnerUp == nil || bytes.Compare(key, runnerUp)*direction < 0:
			runnerUp = key
		}
	}
	it.key, it.runnerUp, it.here = nearest, runnerUp, here
	return nearest != nil
}

// Version returns the key's newest entry at or below ts, or nil. At one key, ts must not rise.
func (it *Iterator) Version(ts uint64) entry.Entry {
	for {
		e := it.written(ts)
		if e == nil || !e.Erasure() {
			return e
		}
		it.erased++
		if ts = e.Timestamp(); ts == 0 {
			return nil
		}
		ts--
	}
}

// Erased counts the erasures that Version has passed over.
func (it *Iterator) Erased() int { return it.erased }

// written is Version, but returns erasures too.
func (it *Iterator) written(ts uint64) (newest entry.Entry) {
	var newestAt uint64
	for i := 0; i < len(it.here) || it.searchOn(newest != nil, newestAt); i++ {
		in := &it.inputs[it.here[i]]
		if e := in.Version(ts); e == nil {
			if it.err == nil {
				it.err = in.Err()
			}
		} else if at := e.Timestamp(); newest == nil || at > newestAt {
			if newest, newestAt = e, at; at == ts {
				break
			}
		}
	}
	if it.err != nil || it.above != 0 && newestAt <= it.above {
		return nil
	}
	return newest
}
