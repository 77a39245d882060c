package hlc

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// leastJump is above any correction of a clock that was merely drifting.
	leastJump = 10 * time.Second
	maxJumps  = 16
)

// Jump is a period that most clocks of a cluster passed over.
type Jump struct{ From, To Timestamp }

// Jumps is a set of those, which count for no age (T4). It is safe for concurrent use. A nil set stays empty.
type Jumps struct {
	mu sync.Mutex
	// all are in order, and do not overlap. The slice is replaced, never changed.
	all []Jump
	// confirmed is when an operator last said that the clocks were right.
	confirmed Timestamp
	stops
}

// All returns, in order, the periods that no operator has confirmed. They must not be changed.
func (j *Jumps) All() []Jump {
	if j == nil {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.unconfirmed()
}

func (j *Jumps) unconfirmed() []Jump {
	all := j.all
	for len(all) > 0 && all[0].To <= j.confirmed {
		all = all[1:]
	}
	return all
}

// Add joins a period to the set, so that one which many nodes saw counts once. If there are too many, the shortest goes.
func (j *Jumps) Add(jump Jump) {
	j.Merge(Record{Jumps: []Jump{jump}})
}

func (j *Jumps) add(jump Jump) {
	if jump.From >= jump.To {
		return
	}
	var all []Jump
	for _, other := range j.all {
		if other.To < jump.From || jump.To < other.From {
			all = append(all, other)
		} else {
			jump = Jump{min(jump.From, other.From), max(jump.To, other.To)}
		}
	}
	all = append(all, jump)
	slices.SortFunc(all, func(a, b Jump) int { return cmp.Or(cmp.Compare(b.To-b.From, a.To-a.From), cmp.Compare(b.To, a.To)) })
	all = all[:min(len(all), maxJumps)]
	slices.SortFunc(all, func(a, b Jump) int { return cmp.Compare(a.From, b.From) })
	j.all = all
}

// Before returns what the clocks showed when an age had yet to really pass until t.
func (j *Jumps) Before(t Timestamp, age time.Duration) Timestamp {
	then := Add(t, -age)
	for _, jump := range slices.Backward(j.until(t)) {
		if then <= jump.To && jump.From < t {
			then -= min(min(jump.To, t)-jump.From, then)
		}
	}
	return then
}

// until is All, with the long stop that may end at t if the node has yet to learn whether others ran.
func (j *Jumps) until(t Timestamp) []Jump {
	if j == nil {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if stop, long := j.longStopUntil(t); long && !j.running {
		return append(slices.Clone(j.unconfirmed()), stop)
	}
	return j.unconfirmed()
}

// noteJump follows the confirmed time, so a minority's jump leaves nothing (T3). This clock need not jump with the others,
// whose nodes may have restarted and seen none. The caller holds past.mu.
func (c *Clock) noteJump(confirmed, wall Timestamp, now time.Duration) {
	p, offset := &c.past, int64(confirmed)-int64(now)
	by := time.Duration(offset - p.shared)
	jumped := p.shared != 0 && by >= leastJump
	if jumped {
		c.Jumps.Add(Jump{Add(confirmed, -by), confirmed})
	}
	if jumped || p.shared == 0 && confirmed != 0 || Add(wall, -farOff) <= confirmed && confirmed <= Add(wall, farOff) {
		p.shared = offset
	}
}
