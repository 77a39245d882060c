package lsm

import (
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// scoutsAtOnce is enough to keep the processor waiting for as many cache misses as it can.
const scoutsAtOnce = 16

// scouts gathers the tables that reads are about to search.
type scouts struct {
	all [scoutsAtOnce]table.Scout
	n   int
}

func (s *scouts) add(r *run, key []byte, hash uint64) {
	i := r.from(key)
	if i == len(r.slices) {
		return
	}
	if s.n == len(s.all) {
		s.explore()
	}
	prefetch.Slice(r.slices[i].Start)
	if f := r.slices[i].file; hash != 0 {
		s.all[s.n] = f.ScoutFilter(hash)
	} else {
		s.all[s.n] = f.ScoutIndex(key)
	}
	s.n++
}

func (s *scouts) explore() {
	for i := range s.n {
		s.all[i].Finish()
	}
	s.n = 0
}

// Prefetch makes the Finds of several keys that are likely to exist wait for memory together. It reads no file, and so pins none.
func (db *DB) Prefetch(keys [][]byte) {
	state := db.state.Load()
	var s scouts
	for _, key := range keys {
		hash := entry.Hash(key)
		state.active.PrefetchFilter(hash)
		for i := range state.used {
			if i == len(state.used)-1 {
				hash = 0
			}
			s.add(&state.used[i], key, hash)
		}
	}
	s.explore()
}

// prefetch has the first seek wait for all runs' filters and indexes at once, and not for one after another.
func (it *Iterator) prefetch(key []byte) {
	if it.key != nil || it.usedRuns < 2 {
		return
	}
	var s scouts
	for _, over := range it.runs[:it.usedRuns-1] {
		s.add(over.run, key, over.folder)
	}
	s.add(it.runs[it.usedRuns-1].run, key, 0) // The lowest run's filters have no folders.
	s.explore()
}
