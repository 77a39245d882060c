package waybill

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/internal/base/run"
)

// Stamp names the cluster that gave a time, and the run in which it did. A run lasts until all nodes are down at once, when their
// disks may be put back. A DB keeps the stamps of its own times, so one is needed only to hand a time to another program.
type Stamp string

// Now returns a timestamp at or above every commit acknowledged before the call. The DB keeps its stamp, so a snapshot,
// feed or transaction that goes on from it fails in any other run.
func (db *DB) Now(ctx context.Context) (Timestamp, error) {
	var now uint64
	id, err := db.router.RunOf(ctx, func(ctx context.Context) (err error) {
		now, err = db.router.Now(ctx)
		return err
	})
	if err == nil {
		db.given.add(Timestamp(now), id)
	}
	return Timestamp(now), err
}

// StampOf returns the stamp of one of the last 1,024 times from [DB.Now] or [DB.Adopt]. It is empty for any other time.
func (db *DB) StampOf(t Timestamp) Stamp {
	id, exact := db.given.find(t)
	if !exact {
		return ""
	}
	return Stamp(db.router.Stamp(id))
}

// Adopt has the DB take another program's time, which came with a stamp, for one of its own. It fails with [ErrRefused]
// if that is from another cluster.
func (db *DB) Adopt(t Timestamp, s Stamp) error {
	id, err := db.router.ParseStamp(string(s), uint64(t))
	db.given.add(t, id)
	return err
}

// recentTimes is how many times a DB tells apart from those that a caller has chosen.
const recentTimes = 1024

// givenTimes has the run that gave each of a DB's times.
type givenTimes struct {
	mu     sync.RWMutex
	runs   map[Timestamp]run.ID
	recent []Timestamp // oldest first
	// earlier has a period for each run, which holds all its times that are no longer recent.
	earlier []runPeriod
}

type runPeriod struct {
	run         run.ID
	first, last Timestamp
}

func (g *givenTimes) add(t Timestamp, id run.ID) {
	if id == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.runs == nil {
		g.runs = map[Timestamp]run.ID{}
	}
	if g.runs[t] == 0 {
		g.recent = append(g.recent, t)
	}
	if g.runs[t] = id; len(g.recent) > recentTimes {
		g.retire(g.recent[0])
		g.recent = g.recent[1:]
	}
}

func (g *givenTimes) retire(t Timestamp) {
	id := g.runs[t]
	delete(g.runs, t)
	i := slices.IndexFunc(g.earlier, func(p runPeriod) bool { return p.run == id })
	if i < 0 {
		g.earlier = append(g.earlier, runPeriod{id, t, t})
		return
	}
	p := &g.earlier[i]
	p.first, p.last = min(p.first, t), max(p.last, t)
}

// find returns the run that has given a time or, if that is not exact, may have. It is zero if none has.
func (g *givenTimes) find(t Timestamp) (id run.ID, exact bool) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	id = g.runs[t]
	exact = id != 0
	for _, p := range g.earlier {
		if p.first <= t && t <= p.last {
			id = cmp.Or(id, p.run)
		}
	}
	return id, exact
}
