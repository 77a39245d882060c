package admission

import (
	"math"
	"time"
)

const (
	// Commits may take up to mostTolerated before credit is cut for them.
	mostTolerated = 200 * time.Millisecond
	// The tolerance shrinks from fullTolerance, so it has no effect on a backlog that is worked off within a second.
	fullTolerance = 4 * mostTolerated
	// The tolerance halves, or doubles, in this time. Throughput is averaged over as long.
	toleranceHalfLife = 400 * time.Millisecond
	// Holding senders back must keep this share of the best throughput. On a node that is short of cores, commits come
	// in bursts, so only a larger loss shows anything.
	keptThroughput, keptIfStarved = 0.85, 0.6
	// The best throughput is forgotten with this half life, so that one lucky moment does not set it for good.
	bestHalfLife = 20 * time.Second
	// A node is short of cores if its timer runs starvedFrom late on average. One stall counts as longestStall at most.
	starvedFrom   = 4 * time.Millisecond
	longestStall  = 12 * time.Millisecond
	timerHalfLife = 100 * time.Millisecond
	// Its cores are all busy while under busyBelow of them are idle.
	busyBelow = 0.1
)

// tolerance is how long commits may take, whatever their target, before credit is cut for them.
//
// Commits are late in a queue, but also behind a failover, a follower that is catching up, or a disk that others use.
// Their time does not tell which. Throughput does: a queue can be shortened for nothing, while in the other cases fewer
// commits at once are just fewer commits. So the tolerance shrinks while senders are held back, and is restored as
// soon as that costs throughput. A node whose timer is late gives it all up at once if its cores are all busy. Otherwise it
// does so only after senders have been held back for a while: a host that stalls a node now and then makes its timer just as late.
type tolerance struct {
	limit time.Duration
	// rate and best are in commits a second.
	rate, best float64
	// timerLate is how long after their time periods have ended.
	timerLate time.Duration
	// idle is the share of the cores, averaged like the rate, and idleOfLate like the timer.
	idle, idleOfLate float64
}

// update is told of each period, whether senders were short of credit in it, and the idle share of the cores.
func (t *tolerance) update(s sample, passed time.Duration, heldBack bool, idle float64) {
	kept := halved(passed, toleranceHalfLife)
	t.rate = kept*t.rate + (1-kept)*float64(s.served)/passed.Seconds()
	t.idle = kept*t.idle + (1-kept)*idle
	t.idleOfLate += (1 - halved(passed, timerHalfLife)) * (idle - t.idleOfLate)
	t.best = max(t.rate, t.best*halved(passed, bestHalfLife))
	t.timerLate += time.Duration((1 - halved(period, timerHalfLife)) * float64(min(passed-period, longestStall)-t.timerLate))
	starved, needed := t.starvation() > 1, keptThroughput
	if starved {
		needed = keptIfStarved
	}
	switch {
	case starved && t.idleOfLate < busyBelow:
		t.limit, t.best = targets[Commits].least, t.rate
	case !heldBack:
		t.limit, t.best = time.Duration(min(float64(t.limit)/kept, float64(fullTolerance))), t.rate
	case t.rate < needed*t.best:
		t.limit, t.best = fullTolerance, t.rate
	case starved && t.limit <= mostTolerated:
		t.limit = targets[Commits].least
	default:
		t.limit = max(time.Duration(float64(t.limit)*kept), targets[Commits].least)
	}
}

// waitsElsewhere reports whether commits are later than any target, although the node has had cores to spare.
func (t *tolerance) waitsElsewhere(s sample) bool {
	commits := targets[Commits]
	return t.idle > busyBelow && s.typical > time.Duration(commits.factor)*commits.calm
}

// starvation is over 1 if the node is short of cores.
func (t *tolerance) starvation() float64 { return max(float64(t.timerLate)/float64(starvedFrom), 0) }

func halved(passed, halfLife time.Duration) float64 {
	return math.Exp2(-float64(passed) / float64(halfLife))
}
