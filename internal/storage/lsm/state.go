package lsm

import (
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/buffer"
)

// state is where the data is at one time. Only its active buffer changes. Wherever two entries have one
// key and timestamp, that in the active buffer wins, then those in frozen, and then those in the runs, each in order.
type state struct {
	active *buffer.Buffer
	frozen []*buffer.Buffer
	*tree
	readers atomic.Int64
}

func (s *state) frozenBytes() (n int64) {
	for _, b := range s.frozen {
		n += b.Bytes()
	}
	return n
}

// publish replaces the state. It needs db.mu.
func (db *DB) publish(next *state) {
	db.retired = append(db.retired, db.state.Swap(next))
	db.wakeSweep.send()
}

// View is the data at one moment. It keeps buffers and tables alive until it is closed.
type View struct {
	db    *DB
	state *state
	end   buffer.Position
	// passed has a bit for each run that reads leave out, from the last on.
	passed uint64
	// Brief makes iterators fail with ErrWouldWait rather than wait for the disk.
	Brief bool
}

// Pin returns a view of the present.
func (db *DB) Pin() View {
	for {
		s := db.state.Load()
		s.readers.Add(1)
		v := View{db: db, state: s, end: s.active.End()}
		// Otherwise its tables may be gone, or its buffer hold batches that follow an ingest which it lacks.
		if db.state.Load() == s {
			return v
		}
		v.Close()
	}
}

// Close releases the view, whose iterators must be closed. It may be called again.
func (v *View) Close() {
	if s := v.state; s != nil && s.readers.Add(-1) == 0 && v.db.state.Load() != s {
		v.db.wakeSweep.send()
	}
	v.state = nil
}

// Size estimates what the entries in s take on disk. It leaves out those in buffers.
func (v View) Size(s span.Span) (int64, error) { return sizeOf(v.state.runs, s) }

func (db *DB) keepSweeping() {
	for {
		select {
		case <-db.wakeSweep:
			db.sweep()
			if tell := db.sizeWatcher.Load(); tell != nil {
				(*tell)(db.state.Load().fileBytes)
			}
		case <-db.closing.Done():
			return
		}
	}
}

// sweep removes the tables that neither a reader nor the manifest needs.
func (db *DB) sweep() {
	var unused []*file
	db.mu.Lock()
	db.retired = slices.DeleteFunc(db.retired, func(s *state) bool { return s.readers.Load() == 0 })
	db.obsolete = slices.DeleteFunc(db.obsolete, func(f *file) bool {
		reads := func(s *state) bool { return f.added <= s.generation && s.generation < f.dropped }
		if f.dropped > db.saved.Load() || slices.ContainsFunc(db.retired, reads) {
			return false
		}
		unused = append(unused, f)
		return true
	})
	db.mu.Unlock()
	var freed int64
	for _, f := range unused {
		db.remove(f)
		freed += f.FileBytes
	}
	db.spare.Freed(uint64(freed))
}
