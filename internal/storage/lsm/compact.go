package lsm

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probeOvertaken = probe.New("compaction_overtaken_by_a_replacement")

// job merges what some neighbouring runs have in a span into the lowest of them.
type job struct {
	// The runs are the tree's from first to target. Of those below, it only asks what they may hold.
	first, target int
	merged        span.Span
	// emptied is where the upper runs have nothing afterwards. Outside merged, they had nothing there before.
	emptied span.Span
}

// compaction is jobs that do not touch each other's entries, and how many may run at once.
type compaction struct {
	jobs    []job
	workers int
	urgent  bool
}

func (db *DB) keepCompacting() {
	complain := rate.Sometimes{Interval: 5 * time.Second}
	for failures := 0; db.closing.Err() == nil; {
		worked, err := db.compact(db.plan)
		if errors.Is(err, ErrDamaged) {
			_, _ = db.compact(db.planAboveDamage) // its failure is no news
		}
		switch {
		case err != nil && db.closing.Err() == nil:
			complain.Do(func() { db.opts.Logger.Error("a compaction failed, and will be tried again", "error", err) })
			failures++
			_ = afterFailure.Wait(db.closing, failures) // the loop looks at db.closing
		case worked:
			failures = 0
			db.sweep() // the next may need the space
		default:
			select {
			case <-db.wakeCompactor:
			case <-db.closing.Done():
			}
		}
	}
}

// Compact flushes, and rewrites all runs as one.
func (db *DB) Compact() error {
	if err := db.Flush(); err != nil {
		return err
	}
	_, err := db.compact(func(t *tree) (compaction, error) {
		return compaction{[]job{{target: len(t.runs) - 1, merged: Everything, emptied: Everything}}, 1, true}, nil
	})
	return err
}

// compact carries out a plan for the present tree, and reports whether that had anything to do.
func (db *DB) compact(plan func(*tree) (compaction, error)) (worked bool, err error) {
	db.compacting.Lock()
	defer db.compacting.Unlock()
	db.editing.Lock()
	db.replaced = new([]span.Span)
	v := db.Pin()
	db.editing.Unlock()
	defer func() {
		v.Close()
		db.editing.Lock()
		defer db.editing.Unlock()
		db.replaced = nil
	}()
	c, err := plan(v.state.tree)
	if err != nil || len(c.jobs) == 0 {
		return false, err
	}
	var jobs errgroup.Group
	jobs.SetLimit(c.workers)
	for _, j := range c.jobs {
		jobs.Go(func() error {
			return db.runJob(v.state.tree, j, func() bool { return c.urgent || db.backlog(db.state.Load().tree) >= urgentBacklog })
		})
	}
	// The jobs that did succeed free their inputs' space, which may be what the others lacked.
	return true, cmp.Or(jobs.Wait(), db.save())
}

func (db *DB) runJob(t *tree, j job, hurried func() bool) error {
	runs := t.runs[j.first : j.target+1]
	out := &Builder{db: db, tableBytes: db.tableBytes(&t.runs[j.target]), category: CompactionWrites}
	defer out.Discard()
	result, moves := movable(runs, j.merged)
	if !moves {
		it := newIterator(nil, 0, nil, runs, j.merged, 0)
		for _, over := range it.runs[:it.usedRuns] {
			over.Once = true
		}
		if err := db.merge(out, it, t.runs[j.target+1:], hurried); err != nil {
			return err
		}
		result = out.take()
		for _, s := range result {
			db.compacted.Add(s.file.FileBytes)
		}
	}
	db.edit(0, func(e *edit) {
		if !moves {
			e.adopt(result)
		}
		replaced := span.NewSet(*db.replaced...)
		if slices.ContainsFunc(replaced, j.merged.Overlaps) {
			probeOvertaken.Hit()
		}
		target := e.run(t.runs[j.target].id)
		if target == nil {
			return // all that it had has been replaced, and the upper runs stay as they are
		}
		for _, upper := range runs[:len(runs)-1] {
			if r := e.run(upper.id); r != nil {
				for _, s := range replaced.Gaps(j.emptied) {
					e.put(r, s, nil)
				}
			}
		}
		for _, s := range replaced.Gaps(j.merged) {
			e.put(target, s, result)
		}
	})
	return nil
}

// movable returns the slices in a span if they can go to the last run as they are: they are all of one upper
// run, and have no erasures to drop.
func movable(runs []run, s span.Span) (only []slice, ok bool) {
	for i := range runs {
		if found := runs[i].overlapping(s); len(found) > 0 {
			if only != nil || i == len(runs)-1 {
				return nil, false
			}
			only = found
		}
	}
	return only, !slices.ContainsFunc(only, func(s slice) bool { return s.file.Erasures > 0 })
}
