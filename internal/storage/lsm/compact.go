package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

var probeOvertaken = probe.New("compaction_overtaken_by_a_replacement")

// job merges what some neighbouring runs have in a span into the lowest of them.
type job struct {
	// The runs are the tree's from first to target, and those that it absorbs. Of those below, it only asks what they may hold.
	first, target int
	merged        span.Span
	// emptied is where the upper runs have nothing afterwards. Outside merged, they had nothing there before.
	emptied span.Span
	// sifts has it leave out what the runs above first cancel.
	sifts bool
}

// compaction is jobs whose spans do not overlap, and how many may run at once.
type compaction struct {
	jobs    []job
	workers int
	urgent  bool
	// frees says that it is done for the space, so that it may use the disk's last. It then writes about so many bytes.
	frees  bool
	writes int64
}

func (db *DB) keepCompacting() {
	look := time.NewTicker(idleTime)
	defer look.Stop()
	db.keepSpare()
	for failures := 0; db.closing.Err() == nil; {
		select {
		case <-look.C:
			db.keepSpare()
		default:
		}
		db.hurryLeaving()
		worked, err := db.compact(db.plan)
		if errors.Is(err, ErrDamaged) {
			_, _ = db.compact(db.planAboveDamage) // its failure is no news
		}
		if err != nil {
			db.complainOfCompaction(err)
			failures++
			if isFull(err) {
				if freed := db.makeRoom(); freed {
					failures = 1
				}
			}
			_ = afterFailure.Wait(db.closing, failures) // the loop looks at db.closing
			continue
		}
		if failures = 0; worked {
			continue
		}
		if freed, more := db.reclaim(); freed || more {
			continue
		}
		select {
		case <-db.wakeCompactor:
		case <-look.C:
			db.keepSpare()
		case <-db.closing.Done():
		}
	}
}

// keepSpare sees to it that the reserve has room to rewrite any one table.
func (db *DB) keepSpare() {
	db.limitTables()
	var largest int64
	for _, r := range db.state.Load().runs {
		for _, s := range r.slices {
			largest = max(largest, s.file.FileBytes)
		}
	}
	db.spare.Keep(uint64(largest))
}

// limitTables keeps the new tables of a small disk to what its reserve can rewrite.
func (db *DB) limitTables() {
	db.rewritable.Store(max(db.opts.Disk.RewritableBytes(), db.opts.BufferBytes/64))
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (db *DB) complainOfCompaction(err error) {
	if db.closing.Err() == nil {
		db.complaints.Do(func() { db.opts.Logger.Error("a compaction failed, and will be tried again", "error", err) })
	}
}

// makeRoom reports whether it has freed some of the space that a compaction lacked.
func (db *DB) makeRoom() bool {
	if worked, err := db.compact(func(t *tree) (compaction, error) { return db.shedWaste(t), nil }); worked && err == nil {
		return true
	}
	for {
		if freed, more := db.reclaim(); freed || !more || !db.opts.Disk.Full() || db.closing.Err() != nil {
			return freed
		}
	}
}

// Compact flushes, and rewrites all runs as one, but for the separate ones that have not been released.
func (db *DB) Compact() error {
	if err := db.Flush(); err != nil {
		return err
	}
	return db.CompactRuns(func(runs int) (first, target int) { return 0, runs - 1 })
}

// CompactRuns merges some neighbouring runs into the lowest of them. The newest is number 0, and the lowest level the last.
func (db *DB) CompactRuns(choose func(runs int) (first, target int)) error {
	_, err := db.compact(func(t *tree) (compaction, error) {
		j := job{merged: Everything, emptied: Everything}
		j.first, j.target = choose(t.level(lowest) + 1)
		return compaction{jobs: []job{j}, workers: 1, urgent: true}, nil
	})
	return err
}

// Settle returns once no flush or compaction is due, so that a model's disk seems to take no time.
func (db *DB) Settle() (err error) {
	db.mu.Lock()
	for len(db.state.Load().frozen) > 0 {
		db.roomy.Wait()
	}
	db.mu.Unlock()
	for worked := true; worked && err == nil; {
		worked, err = db.compact(db.plan)
	}
	return err
}

// compact carries out a plan for the present tree, and reports whether that had anything to do.
func (db *DB) compact(plan func(*tree) (compaction, error)) (worked bool, err error) {
	db.compacting <- struct{}{}
	defer func() { <-db.compacting }()
	db.gatherReleased()
	v := db.Pin()
	giveBack := func() {}
	defer func() {
		v.Close()
		if worked {
			db.sweep() // the next may need the space
		}
		var toFree int64
		if worked && err == nil { // The next follows at once, and may free the tables of which this one has rewritten parts.
			toFree = max(db.state.Load().waste(), 0)
		}
		db.opts.Disk.EndCompaction(uint64(toFree))
		giveBack()
	}()
	c, err := plan(v.state.tree)
	if err != nil || len(c.jobs) == 0 {
		return false, err
	}
	category := CompactionWrites
	if c.frees {
		category, giveBack = ReclaimWrites, db.spare.LendToRewrite(uint64(c.writes))
		if !db.opts.Disk.FitsWithin(uint64(c.writes), diskspace.Reclaimed) {
			return false, fmt.Errorf("freeing space takes %d bytes first: %w", c.writes, syscall.ENOSPC)
		}
	}
	sieves := db.sievesOf(v.state.tree)
	var jobs errgroup.Group
	jobs.SetLimit(c.workers)
	for _, j := range c.jobs {
		jobs.Go(func() error {
			return db.runJob(v.state.tree, j, category, sieves, func() bool { return c.urgent || db.backlog(db.state.Load().tree) >= urgentBacklog })
		})
	}
	// The jobs that did succeed free their inputs' space, which may be what the others lacked.
	return true, cmp.Or(jobs.Wait(), db.save())
}

func (db *DB) runJob(t *tree, j job, category vfs.DiskWriteCategory, sieves func() Sieve, hurried func() bool) error {
	runs := append(t.drained(j.first, j.target), t.runs[j.target])
	size, _ := t.weigh(runs)
	out := &Builder{
		db: db, tableBytes: db.tableBytes(t, &t.runs[j.target]), blockBytes: db.blockBytesFor(t, size, j.target < t.level(0)),
		folders: j.target != t.level(lowest), category: category,
	}
	defer out.Discard()
	result, moves := movable(runs, j.merged)
	if !moves {
		if err := db.mergeJob(out, t, j, sieves(), hurried); err != nil {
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
		e.install(t, j, result)
	})
	return nil
}

// install puts the result of a job in the place of its inputs, wherever the runs that it read are still as they were in the
// planned tree. The rest is left to a later plan.
func (e *edit) install(planned *tree, j job, result []slice) {
	drained := planned.drained(j.first, j.target)
	inputs := append(slices.Clip(drained), planned.runs[j.target])
	changes := slices.Concat(e.changedSince(inputs, j.merged), e.changedSince(drained, j.emptied))
	if j.sifts {
		changes = append(changes, e.changedSince(planned.runs[:j.first], j.merged)...)
	}
	changed := span.NewSet(changes...)
	overtaken := slices.ContainsFunc(changed, j.merged.Overlaps)
	if overtaken {
		probeOvertaken.Hit()
	}
	target := e.run(planned.runs[j.target].id)
	// Parts of a result may have no entry, and nothing would come to remove those from a run that has an owner.
	if target == nil || overtaken && target.owner != nil {
		return
	}
	for _, upper := range drained {
		if r := e.run(upper.id); r != nil {
			for _, s := range changed.Gaps(j.emptied) {
				e.putAsPlanned(planned, r, s, nil)
			}
		}
	}
	for _, s := range changed.Gaps(j.merged) {
		// Between the slices of a span that was removed, the result has no entry, and would only keep its tables from being freed.
		if slices.ContainsFunc(inputs, func(r run) bool { return len(r.overlapping(s)) > 0 }) {
			e.putAsPlanned(planned, target, s, result)
		}
	}
}

func (db *DB) mergeJob(out *Builder, t *tree, j job, sieve Sieve, hurried func() bool) (err error) {
	above := coverOf(newIterator(nil, 0, nil, t.runs[:j.first], j.merged, 0))
	defer func() { err = cmp.Or(err, above.Close()) }()
	end := j.target + 1 + len(t.absorbed(j.first, j.target))
	if end > j.target+1 {
		probeAbsorbed.Hit()
	}
	below := t.heldFrom(end)
	dead := func(e entry.Entry) bool {
		if j.sifts && above.cancels(e.Key(), e.Timestamp()) {
			return true
		}
		if sieve == nil {
			return false
		}
		beneath, rewritten := sieve(e)
		if rewritten && mayHold(below, e) {
			return false
		}
		// An entry that has been erased since hides nothing. A job that sifts has shown the sieve none of those.
		return beneath != 0 && (j.sifts || !above.cancels(e.Key(), beneath))
	}
	it := newIterator(nil, 0, nil, t.runs[j.first:end], j.merged, 0)
	for _, over := range it.runs[:it.usedRuns] {
		over.Once = true
	}
	return db.merge(out, it, below, dead, !j.sifts, hurried)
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
