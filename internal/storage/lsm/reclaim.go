package lsm

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Other compactions wait for writes, and take an erasure to free an entry of the mean size. So space would stay taken where
// few erasures cancel large entries, or writes have stopped. A survey finds it by trying bytes of each slice, and has those
// slices rewritten in place, which takes no more room than is left of one.

var probeReclaimed = probe.New("compaction_reclaimed_a_slice")

const (
	// A slice is rewritten if one part in deadRatio of it is cancelled, so that it frees as much as it writes.
	// On a disk that is short of room, one in shortDeadRatio will do.
	deadRatio, shortDeadRatio = 2, 32
	// A slice with just enough to free has so many of its samples cancelled.
	deadSamples = 16
	// While the disk has room, a survey is followed by restPerSlice for each slice that it tried.
	restPerSlice = 250 * time.Millisecond
	// A tree that is being written to leaves its tables to other compactions for so long, while the disk has room.
	youth = 10 * time.Minute
	// Other compactions get their turn after so many slices.
	slicesPerStep = 32
)

// survey is the compactor's way through all slices.
type survey struct {
	left []place
	// short and erasing are as they were at its start.
	short   bool
	erasing uint64
	// due calls for another survey, even if nothing more is erased.
	due bool
	// flushed says that it has asked for a flush.
	flushed bool
	tried   int
	ended   time.Time
}

// place is where a slice was when a survey began.
type place struct {
	run   uint64
	start []byte
}

// reclaim takes a step of a survey, if one is due. It reports whether that freed space, and whether more steps are left.
func (db *DB) reclaim() (freed, more bool) {
	s := &db.survey
	if db.Damage() != nil || !db.beginSurvey() {
		return false, false
	}
	freed, err := db.compact(db.planReclaim)
	if err != nil {
		db.complainOfCompaction(err)
		s.due = true
	}
	s.ended = time.Now()
	return freed && err == nil, len(s.left) > 0
}

// beginSurvey reports whether one is under way.
func (db *DB) beginSurvey() bool {
	s := &db.survey
	if len(s.left) == 0 && time.Since(s.ended) < idleTime {
		return false
	}
	short, erasing := db.opts.Disk.Full(), db.erasing.Load()
	switch {
	case short && !s.short:
	case len(s.left) > 0:
		s.short = short
		return true
	case !s.due && erasing == s.erasing, !short && time.Since(s.ended) < time.Duration(s.tried)*restPerSlice:
		s.short = short
		return false
	}
	*s = survey{short: short, erasing: erasing}
	for _, r := range db.state.Load().runs {
		for _, one := range r.slices {
			s.left = append(s.left, place{r.id, one.Start})
		}
	}
	return len(s.left) > 0
}

// planReclaim tries the survey's next slices, until one is worth rewriting.
func (db *DB) planReclaim(t *tree) (compaction, error) {
	s, v := &db.survey, db.Pin()
	defer v.Close()
	if v.state.tree != t {
		return compaction{}, nil // What was just flushed is neither in t nor in the view's buffers.
	}
	for range min(slicesPerStep, len(s.left)) {
		at := s.left[0]
		s.left = s.left[1:]
		i := slices.IndexFunc(t.runs, func(r run) bool { return r.id == at.run })
		if i < 0 || t.runs[i].holding(at.start) == nil {
			s.due = true // a compaction has moved it
			continue
		}
		found := t.runs[i].holding(at.start)
		if dead, err := db.worthFreeing(v, found, t.runs[:i]); err != nil {
			return compaction{}, err
		} else if dead > 0 {
			probeReclaimed.Hit()
			if s.short { // No space comes back until the table's other slices are rewritten too.
				c := t.rewrite(found.file, true)
				c.writes -= dead
				return c, nil
			}
			return compaction{jobs: []job{{first: i, target: i, merged: found.Span, sifts: true}}, workers: 1, frees: true, writes: found.bytes - dead}, nil
		}
	}
	return compaction{}, nil
}

// worthFreeing returns how much of a slice the runs above cancel, or zero if that is too little to rewrite it for.
// If it is enough with the buffers, it sees to a flush and another survey.
func (db *DB) worthFreeing(v View, one *slice, above []run) (int64, error) {
	s := &db.survey
	ratio, least := int64(deadRatio), db.opts.BufferBytes/256
	if s.short {
		ratio, least = shortDeadRatio, int64(db.BlockBytes())
	}
	// Such a buffer is flushed anyway, once it is full or idle.
	busy := !s.short && v.state.active.Bytes() >= db.idleBytes()
	if one.bytes < least {
		return 0, nil
	} else if busy && time.Since(one.file.made) < youth {
		s.due = true
		return 0, nil
	}
	if found, err := newIterator(v.state.active, v.end, v.state.frozen, above, one.Span, 0).any(); !found || err != nil {
		return 0, err
	}
	s.tried++
	byRuns, byAll, err := db.sample(v, one, above, ratio*deadSamples)
	enough := func(dead int64) bool { return dead >= max(one.bytes/ratio, least) }
	if enough(byRuns) {
		s.due = s.due || byAll > byRuns // The rewrite leaves what only the buffers cancel.
		return byRuns, err
	}
	if enough(byAll) {
		if s.due = true; !s.flushed && !busy {
			s.flushed = true
			db.flushSoon()
		}
	}
	return 0, err
}

// sample estimates how many of a slice's bytes the runs above cancel, and how many those and the view's buffers do.
func (db *DB) sample(v View, one *slice, above []run, samples int64) (byRuns, byAll int64, err error) {
	start, err := one.file.Offset(one.Start)
	if err != nil {
		return 0, 0, err
	}
	var breaks pace.Breaks
	for i := int64(0); i < samples && (byAll > 0 || i < samples/4); i++ {
		key, ts, err := one.file.EntryAt(start + int64(evenShare(i)*float64(one.bytes)))
		breaks.Did(32)
		if cmp.Or(err, db.closing.Err()) != nil {
			return 0, 0, cmp.Or(err, db.closing.Err())
		}
		if key == nil || !one.Contains(key) {
			continue
		}
		stored := coverOf(newIterator(nil, 0, nil, above, span.Key(key), 0))
		buffered := coverOf(newIterator(v.state.active, v.end, v.state.frozen, nil, span.Key(key), 0))
		if stored.cancels(key, ts) {
			byRuns, byAll = byRuns+1, byAll+1
		} else if buffered.cancels(key, ts) {
			byAll++
		}
		if err := cmp.Or(stored.Close(), buffered.Close()); err != nil {
			return 0, 0, err
		}
	}
	return byRuns * one.bytes / samples, byAll * one.bytes / samples, nil
}

// cover is the entries that are newer than a run's.
type cover struct {
	*Iterator
	sought, valid bool
}

func coverOf(it *Iterator) *cover { return &cover{Iterator: it} }

// cancels reports whether it has an entry with that key and timestamp. It must be asked in the entries' order.
// After an error, which Close returns, it reports false.
func (c *cover) cancels(key []byte, ts uint64) bool {
	if !c.sought || c.valid && bytes.Compare(c.Key(), key) < 0 {
		c.sought, c.valid = true, c.SeekGE(key)
	}
	if !c.valid || !bytes.Equal(c.Key(), key) {
		return false
	}
	e := c.written(ts)
	return e != nil && e.Timestamp() == ts
}
