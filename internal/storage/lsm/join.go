package lsm

import (
	"time"

	"github.com/tallowmere/waybill/internal/base/span"
)

// An import leaves a table for each of its blocks, and each table takes an open file and a line in every manifest. Joining them
// is mostly a copy of blocks, but would take the disk from the import, and be in vain if that aborts.

const (
	// Small slices are joined once nothing has been ingested for joinAfter, in runs that have more than fewSlices.
	joinAfter = 10 * time.Minute
	fewSlices = 64
)

// manySlices is how many slices a run may have before its small ones are joined at once: 16,384 with a buffer of 64 MiB.
func (db *DB) manySlices() int { return int(max(db.opts.BufferBytes*db.opts.Scale>>12, 16)) }

// lull is how many ingests the compactor knows of, and since when.
type lull struct {
	ingests int64
	since   time.Time
	// The tree of generation searched has nothing to join in its runs of over most slices.
	searched uint64
	most     int
}

// joinSmall returns a job that rewrites small slices where they are, if they are too many.
func (db *DB) joinSmall(t *tree) []job {
	if n := db.ingests.Load(); n != db.lull.ingests || db.lull.since.IsZero() {
		db.lull = lull{ingests: n, since: time.Now()}
	}
	most := db.manySlices()
	if time.Since(db.lull.since) >= joinAfter && db.Damage() == nil && !db.opts.Disk.Full() {
		most = min(most, fewSlices)
	}
	if db.lull.searched == t.generation && db.lull.most == most {
		return nil
	}
	for i := range t.runs {
		if r := &t.runs[i]; len(r.slices) > most {
			if small := smallNeighbours(r.slices, db.tableBytes(t, r)); !small.Empty() {
				return []job{{first: i, target: i, merged: small}}
			}
		}
	}
	db.lull.searched, db.lull.most = t.generation, most
	return nil
}

// smallNeighbours returns the span of the most neighbouring slices that fit into one table, if they are at least four
// and none takes half of it.
func smallNeighbours(all []slice, tableBytes int64) (best span.Span) {
	const fewest = 4
	// A table also ends at maxTableKeys. Were that left out, those of tiny entries would be joined again and again.
	room := func(s slice) int64 {
		keys := float64(s.file.MostKeys()) * float64(s.bytes) / float64(s.file.DataBytes)
		if size := max(s.bytes, int64(keys/maxTableKeys*float64(tableBytes))); size < tableBytes/2 {
			return size
		}
		return tableBytes + 1
	}
	var size int64
	for first, last, most := 0, 0, fewest-1; last < len(all); last++ {
		for size += room(all[last]); size > tableBytes; first++ {
			size -= room(all[first])
		}
		if n := last - first + 1; n > most {
			best, most = span.Span{Start: all[first].Start, End: all[last].End}, n
		}
	}
	return best
}
