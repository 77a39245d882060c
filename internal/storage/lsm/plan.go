package lsm

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// The tiers hold one part in tieredShare of what the lowest level does. That bounds the garbage in it.
	tieredShare = 8
	// Young runs are merged once there are youngRuns of them, or they hold levelBuffers times BufferBytes. That is
	// also the size of a run of the first tier.
	youngRuns, levelBuffers = 4, 8
	// From so many on, a compaction takes no breaks, and one more core for each. A merge into a level lasts for
	// several flushes, so a few more than youngRuns are no sign of falling behind.
	urgentBacklog = 9
	// Young runs go to a level only if that is at most worthRatio times their size. Until then they merge with each other,
	// so flushes do not keep rewriting a large level.
	worthRatio = 2
	// A compaction into a level has at most mostWorkers jobs, since its inputs take space until the last has ended.
	mostWorkers = 4
	// wasteRatio is how many times larger the tables' data is than the part of it that may be in no slice.
	// shortWasteRatio is that on a disk that is short of room.
	wasteRatio, shortWasteRatio = 16, 128
)

// tableBytes returns the size for a run's tables. It grows with the run and with the tree, to keep their number down.
func (db *DB) tableBytes(t *tree, r *run) int64 {
	const tablesPerRun, tablesPerTree = 2048, 8192
	return min(max(r.bytes/tablesPerRun, t.dataBytes/tablesPerTree, db.opts.BufferBytes/4), 2*db.opts.BufferBytes, db.rewritable.Load())
}

// garbage estimates how much a run's erasures would free.
func (t *tree) garbage(r *run) int64 {
	return int64(float64(r.erasures) * float64(t.dataBytes) / float64(max(t.entries, 1)))
}

func (db *DB) smallestLevel() int64 { return levelBuffers * db.opts.BufferBytes }

// backlog measures the young runs, by their number or size.
func (db *DB) backlog(t *tree) int64 { return max(int64(len(t.young())), db.backlogBySize(t)) }

func (db *DB) backlogBySize(t *tree) int64 {
	size, _ := t.weigh(t.young())
	return size * youngRuns / db.smallestLevel()
}

// weigh returns the size of some runs, and what their erasures would free.
func (t *tree) weigh(runs []run) (size, garbage int64) {
	for i := range runs {
		size, garbage = size+runs[i].bytes, garbage+t.garbage(&runs[i])
	}
	return size, garbage
}

// plan chooses the most urgent compaction, if any is due. One is due from an urgency of 1 on.
func (db *DB) plan(t *tree) (c compaction, err error) {
	young, lower := db.youngUrgency(t)
	tier, full := db.fullTier(t)
	sink := db.sinkUrgency(t)
	urgency := max(young, full, sink)
	c.workers, c.urgent = effort(urgency, cores.Available())
	switch {
	case urgency < 1:
		if c = db.shedWaste(t); len(c.jobs) == 0 {
			c = compaction{jobs: db.joinSmall(t), workers: 1}
		}
		if len(c.jobs) == 0 {
			c.jobs, err = db.joinReleased(t)
		}
	case urgency == young && lower:
		if n := db.sliversToGather(t); n > 0 {
			c.jobs, err = db.divide(t, 0, n-1, new([]byte), math.MaxInt)
			break
		}
		if !db.descents[0].begun && !db.usesTiers(t) {
			db.descents[0] = descent{begun: true, level: lowest}
		}
		c.jobs, err = db.descend(t, 0, c.workers)
	case urgency == young:
		c.jobs, err = db.divide(t, 0, similarRuns(t.young())-1, new([]byte), math.MaxInt)
	case urgency == full:
		c.jobs, err = db.descend(t, tier+1, c.workers)
	default:
		// Going round the keys, this always takes those for which the tiers hold most: twice the mean.
		c.jobs, err = db.divide(t, t.level(0), t.level(lowest), &db.sunk, c.workers)
	}
	return c, err
}

// effort returns how many jobs may run at once, and whether they take no breaks. It rises by steps: a range's
// replicas flush in time with each other, and requests need the cores that all of them would take at once.
func effort(urgency float64, cores int) (workers int, urgent bool) {
	helpers := max(int(urgency*youngRuns)-urgentBacklog+1, 0)
	return min(1+helpers, max(cores/2, 1), mostWorkers), helpers > 0
}

// usesTiers reports false for a tree so small that its young runs go straight to the lowest level.
func (db *DB) usesTiers(t *tree) bool {
	return t.baseBytes()/tieredShare >= db.smallestLevel() || emptyAtStart(t.tiered()) < lowest
}

// youngUrgency also reports whether the young runs should go to a level, and not merge with each other.
func (db *DB) youngUrgency(t *tree) (urgency float64, lower bool) {
	if len(t.young()) == 0 {
		db.descents[0] = descent{}
		return 0, false
	}
	size, garbage := t.weigh(t.young())
	urgency, lower = float64(db.backlog(t))/youngRuns, size+garbage >= min(t.baseBytes()/worthRatio, db.smallestLevel())
	switch {
	case db.descents[0].begun, db.crowdsCache(t, size), lower && garbage >= max(size, db.idleBytes()):
		return max(urgency, 1), true
	case !lower && similarRuns(t.young()) < 2:
		return 0, false
	}
	return urgency, lower
}

func (db *DB) sinkUrgency(t *tree) float64 {
	size, garbage := t.weigh(t.tiered())
	allowed := t.baseBytes() / tieredShare
	urgency := float64(size+garbage) / float64(max(allowed, db.smallestLevel()))
	if allowed < db.smallestLevel()/2 && db.usesTiers(t) {
		return max(urgency, 1) // The tree has shrunk, and no longer needs them.
	}
	// However large they are, released runs cost a read no more, and so are in no hurry.
	if released, _ := t.weigh(t.released()); released > max(allowed, db.smallestLevel()) {
		return max(urgency, 1)
	}
	return urgency
}

// planAboveDamage merges the young runs that are newer than any damaged one, or each flush would add a run for good.
func (db *DB) planAboveDamage(t *tree) (c compaction, err error) {
	young := t.young()
	if i := slices.IndexFunc(young, func(r run) bool {
		return slices.ContainsFunc(r.slices, func(s slice) bool { return s.file.Damage() != nil })
	}); i >= 0 {
		young = young[:i]
	}
	if n := similarRuns(young); n >= 2 {
		c.jobs, err = db.divide(t, 0, n-1, new([]byte), math.MaxInt)
	}
	c.workers = 1
	return c, err
}

// similarRuns counts the newest of some young runs, of which none is much larger than all those before it.
func similarRuns(young []run) (n int) {
	var size int64
	for i, r := range young {
		if i > 0 && r.bytes > 2*size && len(young)-i < 2*youngRuns-1 {
			break
		}
		size, n = size+r.bytes, n+1
	}
	return n
}

// divide makes up to so many jobs that merge the runs from first on into target. They start at resume, which it moves on.
// They leave alone the target's slices in which the upper runs have no key.
func (db *DB) divide(t *tree, first, target int, resume *[]byte, most int) (jobs []job, err error) {
	lower, drained := &t.runs[target], t.drained(first, target)
	it := newIterator(nil, 0, nil, drained, Everything, 0)
	start := *resume
	found := it.SeekGE(start)
	if !found {
		start = nil
		found = it.SeekGE(start)
	}
	if !found {
		jobs = append(jobs, job{first: first, target: target, emptied: Everything})
	}
	for found && len(jobs) < most && err == nil {
		j := job{first: first, target: target}
		if s := lower.holding(it.Key()); s != nil {
			j.merged.Start = s.Start
		} else {
			j.merged.Start = bytes.Clone(it.Key())
		}
		for size := int64(0); err == nil; {
			j.merged.End = stretch(drained, lower, it.Key())
			size, err = sizeOf(append(drained, *lower), j.merged)
			found = it.SeekGE(j.merged.End)
			if !found || size >= 4*db.tableBytes(t, lower) || lower.from(it.Key()) != lower.from(j.merged.End) {
				break
			}
		}
		if j.emptied = (span.Span{Start: slices.MinFunc([][]byte{start, j.merged.Start}, bytes.Compare), End: Everything.End}); found {
			j.emptied.End = bytes.Clone(it.Key())
		}
		if len(jobs) > 0 { // A job would take the other's work in a shared span for a change that overtook it.
			jobs[len(jobs)-1].emptied.End = j.emptied.Start
		}
		jobs, start = append(jobs, j), j.emptied.End
	}
	*resume = start
	return jobs, cmp.Or(it.Close(), err)
}

// stretch returns how far a job that reaches one of the upper runs' keys goes at least: to the end of the target's slice
// there or, between those, to the end of an upper one.
func stretch(upper []run, lower *run, key []byte) (end []byte) {
	if s := lower.holding(key); s != nil {
		return s.End
	}
	if end = Everything.End; lower.from(key) < len(lower.slices) {
		end = lower.slices[lower.from(key)].Start
	}
	for i := range upper {
		if s := upper[i].holding(key); s != nil && bytes.Compare(s.End, end) < 0 {
			end = s.End
		}
	}
	return end
}

// waste returns how much of the tables is in no slice.
func (t *tree) waste() int64 {
	inRuns, _ := t.weigh(t.runs)
	leaving, _ := t.weigh(t.leaving)
	return t.dataBytes - inRuns - leaving
}

// shedWaste rewrites the emptiest table's slices where they are, if too much of the tables is unused.
func (db *DB) shedWaste(t *tree) compaction {
	waste := t.waste()
	if waste < max(t.dataBytes/shortWasteRatio, db.idleBytes()) || waste < t.dataBytes/wasteRatio && !db.opts.Disk.Full() {
		return compaction{}
	}
	return t.rewrite(t.emptiestFile(), false)
}

// rewrite frees a table by writing each of its slices again where it is.
func (t *tree) rewrite(f *file, sifts bool) compaction {
	c := compaction{workers: 1, frees: true}
	for i, r := range t.runs {
		for _, s := range r.slices {
			if s.file == f {
				c.jobs, c.writes = append(c.jobs, job{first: i, target: i, merged: s.Span, sifts: sifts}), c.writes+s.bytes
			}
		}
	}
	return c
}

// emptiestFile returns the table with the least share of its data in slices, or nil if every table has all.
func (t *tree) emptiestFile() (emptiest *file) {
	used, least := map[*file]int64{}, 1.0
	for _, r := range t.runs {
		for _, s := range r.slices {
			used[s.file] += s.bytes
		}
	}
	for f, size := range used {
		if share := float64(size) / float64(f.DataBytes); share < least {
			emptiest, least = f, share
		}
	}
	return emptiest
}
