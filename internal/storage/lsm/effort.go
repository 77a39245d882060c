package lsm

import (
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// A range's replicas flush and compact in time with each other, and requests need the cores that all of them would take at once.
// So a merge takes a small share of one core while it keeps up with the writes, and more only as it falls behind.

const (
	// leastShare is about twice what the merges of a busy node need.
	leastShare = 0.25
	// A tree that has had no write for calmTime merges at full speed.
	calmTime = 25 * time.Millisecond
)

// effort returns how many jobs may run at once, and whether they take no breaks.
func effort(urgency float64, cores int) (workers int, urgent bool) {
	helpers := max(int(urgency*youngRuns)-urgentBacklog+1, 0)
	return min(1+helpers, max(cores/2, 1), mostWorkers), helpers > 0
}

// compactionShare returns the share of a core for a compaction's job. It rises by leastShare with each run beyond those that made it due.
func (db *DB) compactionShare(c *compaction) float64 {
	backlog := db.backlog(db.state.Load().tree)
	switch {
	case c.urgent || backlog >= urgentBacklog:
		return pace.NoBreaks
	case c.frees || c.short:
		return 1
	}
	return min(leastShare*(1+max(float64(backlog)-youngRuns, (c.urgency-1)*youngRuns, 0)), 1)
}

// flushShare returns that for a flush, which should end before the next buffer is half full.
func (db *DB) flushShare(awaited bool) float64 {
	db.mu.Lock()
	defer db.mu.Unlock()
	s := db.state.Load()
	filled := float64(s.active.Bytes()) / float64(db.opts.BufferBytes)
	if awaited || len(db.requests) > 0 || len(s.frozen) > 1 || filled > 0.5 {
		return pace.NoBreaks
	}
	return min(max(4*filled, leastShare), 1)
}

// breaksFor returns the breaks of a merge that is to take some share of a core beside writes.
func (db *DB) breaksFor(share func() float64) pace.Breaks {
	commits, seen := db.commits.Load(), time.Time{}
	return pace.Breaks{Share: func() float64 {
		if db.opts.Scale > 1 {
			return pace.NoBreaks
		}
		if now := db.commits.Load(); now != commits {
			commits, seen = now, time.Now()
		}
		if time.Since(seen) > calmTime {
			return max(share(), 1)
		}
		return share()
	}}
}
