package lsm

import (
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/internal/base/span"
)

// A change that has to read tables is planned on a view, with no lock, and other edits may come before its own. So its edit
// compares the runs that the plan read with the present ones (changedSince), and acts only where they are the same.

// edit is a tree in the making. The spans that it is given must not change afterwards.
type edit struct {
	tree
	db *DB
	// touched is the tables that may have come or gone.
	touched []*file
}

// edit changes the tree in memory, and drops the given number of the oldest frozen buffers in the same step.
func (db *DB) edit(flushed int, change func(*edit)) {
	if delay := db.opts.delayEdits; delay != nil {
		delay()
		defer delay()
	}
	db.editing.Lock()
	defer db.editing.Unlock()
	e := edit{tree: *db.state.Load().tree, db: db}
	e.generation, e.runs, e.leaving = e.generation+1, slices.Clone(e.runs), slices.Clone(e.leaving)
	e.flushed += uint64(flushed)
	change(&e)
	next, dropped := e.finish()
	for _, f := range dropped {
		db.opts.Disk.Obsolete(uint64(f.FileBytes))
	}

	db.mu.Lock()
	defer db.mu.Unlock()
	s := db.state.Load()
	db.obsolete = append(db.obsolete, dropped...)
	db.publish(&state{active: s.active, frozen: slices.Clone(s.frozen[:len(s.frozen)-flushed]), tree: next})
	db.roomy.Broadcast()
	db.wakeCompactor.send()
}

func (e *edit) finish() (_ *tree, dropped []*file) {
	e.settleSeparate()
	for _, f := range e.touched {
		if f.added == 0 {
			f.added = e.generation
			e.count(f, 1)
		}
		if f.slices == 0 && f.dropped == 0 {
			f.dropped, dropped = e.generation, append(dropped, f)
			e.count(f, -1)
		}
	}
	e.db.cache.ReadDirectly(e.db.outgrown(&e.tree))
	t := e.tree
	t.runs = append(inUse(t.young()), t.runs[t.level(0):]...)
	t.used = inUse(t.runs)
	return &t, dropped
}

// adopt makes new tables the tree's. Those that the edit puts in no run are removed.
func (e *edit) adopt(made []slice) {
	for _, s := range made {
		e.touched = append(e.touched, s.file)
	}
}

// addRun adds an empty run above all others.
func (e *edit) addRun() *run {
	e.db.lastRun++
	e.runs = slices.Insert(e.runs, 0, run{id: e.db.lastRun})
	return &e.runs[0]
}

// put replaces whatever a run has within a span by what the given slices have there.
func (e *edit) put(r *run, within span.Span, with []slice) {
	if within.Empty() {
		return
	}
	from, to := r.from(within.Start), r.upTo(within.End)
	old := r.slices[from:to]
	fresh := slices.Concat(
		clipAll(old, span.Span{Start: Everything.Start, End: within.Start}),
		clipAll(with, within),
		clipAll(old, span.Span{Start: within.End, End: Everything.End}))
	if len(old)+len(fresh) == 0 {
		return
	}
	e.account(r, old, -1)
	e.account(r, fresh, 1)
	r.slices, r.ends = slices.Concat(r.slices[:from], fresh, r.slices[to:]), slices.Concat(r.ends[:from], endsOf(fresh), r.ends[to:])
}

func (e *edit) account(r *run, changed []slice, sign int64) {
	for _, s := range changed {
		s.file.slices += int(sign)
		r.bytes += sign * s.bytes
		r.erasures += sign * s.erasures()
		e.touched = append(e.touched, s.file)
	}
}

// changedSince returns where, within a span, some runs of an earlier tree no longer have the slices that they had.
func (e *edit) changedSince(seen []run, within span.Span) (changed []span.Span) {
	for i := range seen {
		changed = append(changed, seen[i].differences(e.runOrEmpty(seen[i].id), within)...)
	}
	return changed
}

// sameAsIn reports whether an earlier tree had, within a span, just what some of the present runs have. It had nothing in a run
// that has been added since.
func sameAsIn(earlier *tree, present []run, within span.Span) bool {
	for i := range present {
		if len(earlier.runOrEmpty(present[i].id).differences(&present[i], within)) > 0 {
			return false
		}
	}
	return true
}

// putAsPlanned is put for a change that was planned on an earlier tree. To remove what the plan never saw would lose
// data unnoticed, so it stops the process instead, before the tree has changed.
func (e *edit) putAsPlanned(planned *tree, r *run, within span.Span, with []slice) {
	if unseen := planned.runOrEmpty(r.id).differences(r, within); len(unseen) > 0 {
		panic(fmt.Sprintf("an edit that was planned on tree %d would drop entries of run %d that it never saw", planned.generation, r.id))
	}
	e.put(r, within, with)
}
