package lsm

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A separate run holds tables that may yet be taken back as a whole. No merge mixes it with other runs until its owner releases it.
//
// The order of two runs matters only for entries with one key and timestamp. A table is taken only if the tree has no such entry,
// so its run can lie beneath all others, where no merge has to step over it and every later write outranks it.

var (
	probeSeparate = probe.New("table_ingested_into_a_separate_run")
	probeDropped  = probe.New("separate_run_dropped")
	probeAbsorbed = probe.New("released_run_merged_into_the_lowest_level")
)

// ErrNotSeparate says that a table cannot go to a separate run, and that nothing has changed.
var ErrNotSeparate = errors.New("the table cannot be kept separate")

const (
	// mostSeparate bounds the runs that a scan may have to read for their sake.
	mostSeparate = 8
	// From mostReleased on, the two smallest released runs merge.
	mostReleased = 3
)

// Owner is whose tables a separate run has.
type Owner struct {
	ID uint64
	// Once shown is set, no view passes over the run and it takes no table. Once released is, it may be merged.
	shown, released atomic.Bool
}

// Shown reports whether a Release has begun.
func (o *Owner) Shown() bool { return o.shown.Load() }

func (r *run) ownedBy(id uint64) bool { return r.owner != nil && r.owner.ID == id }

// separateRuns returns the released runs, and then those that have owners.
func (t *tree) separateRuns() []run { return t.runs[len(t.runs)-t.separate:] }

func (t *tree) released() []run {
	separate := t.separateRuns()
	return separate[:len(separate)-len(t.owners)]
}

// baseBytes is what the lowest level will hold once it has taken in the released runs.
func (t *tree) baseBytes() int64 {
	size, _ := t.weigh(t.released())
	return t.bottom().bytes + size
}

// absorbed returns the released runs, if a merge of those runs takes them along. They follow the target.
func (t *tree) absorbed(first, target int) []run {
	if first < target && target == t.level(lowest) {
		return t.released()
	}
	return nil
}

// drained returns the runs whose entries a merge moves into its target.
func (t *tree) drained(first, target int) []run {
	return slices.Concat(t.runs[first:target], t.absorbed(first, target))
}

// heldFrom returns the runs in use from an index on, with those that a crash would bring back.
func (t *tree) heldFrom(i int) []run { return append(inUse(t.runs[i:]), t.leaving...) }

// IngestSeparate is Ingest into the separate run of an ID other than zero. All the table's entries must have one timestamp.
func (db *DB) IngestSeparate(content []byte, path string, id uint64) (owner *Owner, err error) {
	s, err := db.storeTable(content, path)
	if err != nil {
		return nil, err
	}
	for range mostPlans {
		planned, fits := db.fitsBeneath(s, id)
		if !fits {
			break
		}
		db.edit(0, func(e *edit) { owner = e.ingestSeparate(planned, s, id) })
		if owner != nil {
			probeSeparate.Hit()
			db.ingests.Add(1)
			return owner, nil
		}
		probePlannedAgain.Hit()
	}
	db.remove(s.file)
	return nil, ErrNotSeparate
}

// ingestSeparate returns nil, and changes nothing, unless the table still fits as it did in the planned tree.
func (e *edit) ingestSeparate(planned *tree, s slice, id uint64) *Owner {
	r := e.openRun(id)
	if !sameAsIn(planned, e.runs, s.Span) || r == nil && e.separate >= mostSeparate {
		return nil
	}
	if r == nil {
		r = e.addSeparate(&Owner{ID: id})
	}
	e.putAsPlanned(planned, r, s.Span, []slice{s})
	return r.owner
}

// openRun returns the separate run that takes an ID's tables, or nil.
func (t *tree) openRun(id uint64) *run {
	if i := slices.IndexFunc(t.runs, func(r run) bool { return r.ownedBy(id) && !r.owner.Shown() }); i >= 0 {
		return &t.runs[i]
	}
	return nil
}

// fitsBeneath reports false if it cannot tell. It also returns the tree that it judged by.
func (db *DB) fitsBeneath(s slice, id uint64) (_ *tree, fits bool) {
	v := db.Pin()
	defer v.Close()
	t, ts := v.state.tree, s.file.Newest
	if t.openRun(id) == nil && t.separate >= mostSeparate || s.file.Oldest != ts || ts == 0 || s.file.Erasures > 0 {
		return t, false
	}
	own := slices.DeleteFunc(slices.Clone(t.separateRuns()), func(r run) bool { return !r.ownedBy(id) })
	if taken, err := newIterator(nil, 0, nil, own, s.Span, 0).any(); taken || err != nil {
		return t, false
	}
	it, clash := newIterator(v.state.active, v.end, v.state.frozen, t.heldFrom(0), s.Span, ts-1), false
	for ok := it.SeekGE(s.Start); ok && !clash; ok = it.Next() {
		e := it.written(ts)
		clash = e != nil && e.Timestamp() == ts
	}
	return t, it.Close() == nil && !clash
}

func (e *edit) addSeparate(owner *Owner) *run {
	e.db.lastRun++
	e.runs, e.separate = append(e.runs, run{id: e.db.lastRun, owner: owner}), e.separate+1
	return &e.runs[len(e.runs)-1]
}

// Separates reports whether the separate run of an ID, or of any if that is zero, may have entries in s.
func (v View) Separates(s span.Span, id uint64) bool {
	return slices.ContainsFunc(v.state.separateRuns(), func(r run) bool {
		return r.owner != nil && (id == 0 || r.owner.ID == id) && len(r.overlapping(s)) > 0
	})
}

// PassOver has the view's Find, Scan and MayHold leave out the separate runs whose IDs are hidden, unless a Release of them has begun.
func (v *View) PassOver(hidden func(id uint64) bool) {
	for i, owner := range slices.Backward(v.state.owners) {
		if !owner.Shown() && hidden(owner.ID) {
			v.passed |= 1 << (len(v.state.owners) - 1 - i)
		}
	}
}

// passes reports whether the view leaves out one of the runs in use.
func (v View) passes(i int) bool { return v.passed>>(len(v.state.used)-1-i)&1 != 0 }

// Release lets merges take the separate runs whose IDs are to stay. It calls shown with the keys of each, after views have ceased
// to pass over it. A call returns only once that has been done, though another may be doing it too.
func (db *DB) Release(stays func(id uint64) bool, shown func(span.Span)) {
	if !db.owned.Load() {
		return
	}
	for _, owner := range db.state.Load().owners {
		if owner.released.Load() || !stays(owner.ID) {
			continue
		}
		owner.shown.Store(true)
		for _, r := range db.state.Load().separateRuns() {
			if r.owner == owner {
				shown(span.Span{Start: r.slices[0].Start, End: r.slices[len(r.slices)-1].End})
			}
		}
		owner.released.Store(true)
		db.wakeCompactor.send()
	}
}

// gatherReleased puts the released runs next to the lowest level, the smallest first. No compaction may be under way.
func (db *DB) gatherReleased() {
	if !slices.ContainsFunc(db.state.Load().owners, func(o *Owner) bool { return o.released.Load() }) {
		return
	}
	db.edit(0, func(e *edit) {
		separate := e.separateRuns()
		for i, r := range separate {
			if r.owner != nil && r.owner.released.Load() {
				separate[i].owner = nil
			}
		}
		rank := func(r run) int64 {
			if r.owner != nil {
				return math.MaxInt64
			}
			return r.bytes
		}
		slices.SortStableFunc(separate, func(a, b run) int { return cmp.Compare(rank(a), rank(b)) })
	})
}

// joinReleased returns jobs that keep small imports from taking up all separate runs, in a tree whose lowest level is seldom merged into.
func (db *DB) joinReleased(t *tree) ([]job, error) {
	if released := t.released(); len(released) < mostReleased || max(released[0].bytes, released[1].bytes) > db.smallestLevel() {
		return nil, nil
	}
	return db.divide(t, t.level(lowest)+1, t.level(lowest)+2, new([]byte), math.MaxInt)
}

// Drop removes what the separate runs of an ID have in s, with no data written. What has been released may stay.
// It becomes durable with the batches before it, and so no later than those that follow.
func (db *DB) Drop(s span.Span, id uint64) {
	v := db.Pin()
	found := v.Separates(s, id)
	v.Close()
	if !found {
		return
	}
	db.edit(0, func(e *edit) {
		buffers := db.state.Load()
		until := e.flushed + uint64(len(buffers.frozen))
		if buffers.active.Bytes() > 0 {
			until++
		}
		for i := range e.runs {
			if r := &e.runs[i]; r.ownedBy(id) && len(r.overlapping(s)) > 0 {
				e.put(e.leavingRun(r, s, until), s, r.overlapping(s))
				e.cut(r, s)
			}
		}
	})
	probeDropped.Hit()
}

// leavingRun returns where the slices that are dropped from a span of a run wait until so many buffers have been flushed.
func (e *edit) leavingRun(of *run, s span.Span, until uint64) *run {
	i := slices.IndexFunc(e.leaving, func(r run) bool { return r.id == of.id && r.until == until && len(r.overlapping(s)) == 0 })
	if i < 0 {
		i, e.leaving = len(e.leaving), append(e.leaving, run{id: of.id, owner: of.owner, until: until, since: time.Now()})
	}
	return &e.leaving[i]
}

// cut empties a span of a run. Nothing may ever come to remove a separate run's slice that has no entry, so none is left beside the span.
func (e *edit) cut(r *run, s span.Span) {
	if len(r.overlapping(s)) == 0 {
		return
	}
	e.put(r, s, nil)
	if r.owner == nil {
		return
	}
	at := r.from(s.Start)
	for _, beside := range r.slices[max(at-1, 0):min(at+1, len(r.slices))] {
		if found, err := newIterator(nil, 0, nil, []run{*r}, beside.Span, 0).any(); !found && err == nil {
			e.put(r, beside.Span, nil)
		}
	}
}

// settleSeparate ends an edit's work on the separate runs.
func (e *edit) settleSeparate() {
	e.leaving = slices.DeleteFunc(e.leaving, func(r run) bool {
		if r.until <= e.flushed {
			e.account(&r, r.slices, -1)
		}
		return r.until <= e.flushed || len(r.slices) == 0
	})
	separate := inUse(e.separateRuns())
	e.runs, e.separate, e.owners = append(e.runs[:len(e.runs)-e.separate], separate...), len(separate), nil
	for _, r := range separate {
		if r.owner != nil {
			e.owners = append(e.owners, r.owner)
		}
	}
	e.db.owned.Store(len(e.owners) > 0)
}

// hurryLeaving brings on the flush that frees the dropped tables, unless writes are likely to soon and the disk has room.
func (db *DB) hurryLeaving() {
	if leaving := db.state.Load().leaving; len(leaving) > 0 && (time.Since(leaving[0].since) >= idleTime || db.opts.Disk.Full()) {
		db.flushSoon()
	}
}
