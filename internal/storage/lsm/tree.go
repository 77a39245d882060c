package lsm

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// tree is the runs on disk. It never changes.
type tree struct {
	// generation rises with each edit.
	generation uint64
	// runs is the young runs, which flushes and ingests add, from newest to oldest, then the levels, and then so many separate runs.
	runs     []run
	separate int
	// owners has those of the last separate runs, in order.
	owners []*Owner
	// leaving is what has been dropped from separate runs. Reads lack it, and the manifest still has it.
	leaving []run
	// flushed counts the buffers that have become runs.
	flushed uint64
	// used leaves out the empty ones, for reads.
	used []run
	// These measure the tables that have a slice in a run, each as a whole.
	fileBytes, dataBytes, entries int64
}

// run is slices in key order, which do not overlap.
type run struct {
	id     uint64
	slices []slice
	// ends has the start of each slice's end, so that a search stays in a few pages of memory.
	ends            []fence
	bytes, erasures int64
	// owner is nil but in a separate run that has not been released.
	owner *Owner
	// A leaving run stays until so many buffers have been flushed.
	until uint64
	since time.Time
}

// fence is a key's first 32 bytes, as numbers. Of two keys, the lower never has the higher fence.
type fence [4]uint64

func fenceOf(key []byte) (f fence) {
	for i := range f {
		f[i] = entry.Abbreviate(key[min(8*i, len(key)):])
	}
	return f
}

func endsOf(all []slice) []fence {
	ends := make([]fence, len(all))
	for i, s := range all {
		ends[i] = fenceOf(s.End)
	}
	return ends
}

// slice is the entries of a table within a span, of which there may be none.
type slice struct {
	span.Span
	file *file
	// bytes is an estimate.
	bytes int64
}

func (s slice) erasures() int64 {
	return int64(float64(s.file.Erasures) * float64(s.bytes) / float64(s.file.DataBytes))
}

// file is a table with its place in the tree, which db.editing guards.
type file struct {
	table.Table
	number uint64
	// made is zero for a table that was ingested, or found by Open.
	made   time.Time
	slices int
	// It is in the trees whose generations are in [added, dropped).
	added, dropped uint64
}

// from returns the index of the first slice that ends after key.
func (r *run) from(key []byte) int {
	if len(r.ends) == 0 {
		return 0
	}
	sought := fenceOf(key)
	return sort.Search(len(r.ends), func(i int) bool {
		for word, end := range &r.ends[i] {
			if end != sought[word] {
				return end > sought[word]
			}
		}
		return bytes.Compare(r.slices[i].End, key) > 0
	})
}

// upTo returns the index of the first slice that starts at or after key.
func (r *run) upTo(key []byte) int {
	i := r.from(key)
	if i < len(r.slices) && bytes.Compare(r.slices[i].Start, key) < 0 {
		i++
	}
	return i
}

// holding returns the slice whose span holds key, or nil.
func (r *run) holding(key []byte) *slice {
	if i := r.from(key); i < len(r.slices) && bytes.Compare(r.slices[i].Start, key) <= 0 {
		return &r.slices[i]
	}
	return nil
}

func (r *run) overlapping(s span.Span) []slice {
	if s.Empty() {
		return nil
	}
	return r.slices[r.from(s.Start):r.upTo(s.End)]
}

// tableAt returns the table of the slice that holds key, or nil, and the key from which the answer may be another.
func (r *run) tableAt(key []byte) (_ *file, until []byte) {
	i := r.from(key)
	switch {
	case i == len(r.slices):
		return nil, Everything.End
	case bytes.Compare(r.slices[i].Start, key) > 0:
		return nil, r.slices[i].Start
	}
	return r.slices[i].file, r.slices[i].End
}

// differences returns the parts of a span in which two runs do not have the same table. It reads none: tables never change.
func (r *run) differences(other *run, within span.Span) (parts []span.Span) {
	for start := within.Start; bytes.Compare(start, within.End) < 0 && bytes.Compare(start, Everything.End) < 0; {
		ours, ourEnd := r.tableAt(start)
		theirs, theirEnd := other.tableAt(start)
		end := slices.MinFunc([][]byte{ourEnd, theirEnd, within.End}, bytes.Compare)
		if ours != theirs {
			parts = append(parts, span.Span{Start: start, End: end})
		}
		start = end
	}
	return parts
}

// clip returns the part of a slice that lies within a span. After an error, only its size is wrong.
func (s slice) clip(to span.Span) (slice, error) {
	if to.Covers(s.Span) {
		return s, nil
	}
	s.Span = s.Intersect(to)
	start, err := s.file.Offset(s.Start)
	if err != nil {
		return s, err
	}
	end, err := s.file.Offset(s.End)
	if err == nil {
		s.bytes = end - start
	}
	return s, err
}

// clipAll returns the parts of some slices that lie within a span.
func clipAll(all []slice, to span.Span) (parts []slice) {
	for _, s := range all {
		if s.Overlaps(to) {
			part, _ := s.clip(to) // a damaged table must not stop its data being replaced
			parts = append(parts, part)
		}
	}
	return parts
}

func sizeOf(runs []run, s span.Span) (size int64, err error) {
	for i := range runs {
		for _, whole := range runs[i].overlapping(s) {
			part, err := whole.clip(s)
			if err != nil {
				return 0, err
			}
			size += part.bytes
		}
	}
	return size, nil
}

// run returns nil for a young or separate run that has been emptied, or was added later.
func (t *tree) run(id uint64) *run {
	if i := slices.IndexFunc(t.runs, func(r run) bool { return r.id == id }); i >= 0 {
		return &t.runs[i]
	}
	return nil
}

func (t *tree) runOrEmpty(id uint64) *run { return cmp.Or(t.run(id), &run{}) }

// lowestUsed returns the index in used of the last run that is not separate.
func (t *tree) lowestUsed() int { return len(t.used) - t.separate - 1 }

func inUse(runs []run) []run {
	return slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return len(r.slices) == 0 })
}

func (t *tree) count(f *file, sign int64) {
	t.fileBytes += sign * f.FileBytes
	t.dataBytes += sign * f.DataBytes
	t.entries += sign * f.Entries
}
