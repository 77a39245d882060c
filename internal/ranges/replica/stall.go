package replica

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// stallTime is how long a leader's entries may wait with no commit before it tells its followers so. One that is short of
// room refuses large entries until then, since the others may do without it. It is well below startTime.
const stallTime = 500 * time.Millisecond

// stall watches a leader's commits.
type stall struct {
	// The commit index has been commit from since on, with entries waiting above it.
	commit uint64
	since  time.Duration
	// until is the end of the log when it was last found stalled.
	until uint64
	// gained is when that index or a follower last came further. The leader does not give way before excused.
	gained, excused time.Duration
}

// note is told at each tick of the commit index, and of the log's end as of the tick before.
func (s *stall) note(commit, last uint64, now time.Duration) {
	if commit != s.commit || commit >= last {
		s.commit, s.since, s.gained = commit, now, now
	} else if now >= s.since+stallTime {
		s.until = last
	}
}

// awaits reports whether a message has entries, and those that stalled have yet to commit.
func (s *stall) awaits(m *wire.RangeMessage) bool { return len(m.Entries) > 0 && m.Commit < s.until }

// A lease rests on heartbeats, which can pass where entries do not. So a holder whose entries get nowhere gives way (L10).
// Slow is not dead: it has the more time, the more its store has on the way.
const (
	stallPatience, stallPatiencePerMiB, mostStallPatience = 5 * time.Second, 2 * time.Second, time.Minute
	// releaseTime is how long its followers may then take to elect another.
	releaseTime = time.Second
)

// cannotCommit reports whether a holder has had all its time, and the other voters could go on without it.
func (r *Replica) cannotCommit(now time.Duration) bool {
	s := &r.lead.stall
	for _, from := range r.copies {
		if from == copyUnderWay {
			s.gained = now
		}
	}
	if now >= s.gained+stallTime && r.othersBacklog() >= stallTime {
		s.gained = now // The entries may well have arrived, and no other leader's would fare better.
	}
	others := func(store wire.StoreID) bool { return store != r.env.Store && r.inTouch(store) }
	if now < max(s.gained+stallPatience, s.excused) || !lease.Majority(r.desc(), others) {
		return false
	}
	bytes := r.env.waitingBytes(now)
	s.excused = s.gained + min(stallPatience+stallPatiencePerMiB*time.Duration(bytes>>20), mostStallPatience)
	return now >= s.excused
}

// waitingSum is the last count of what a store's holders have on the way.
type waitingSum struct {
	mu    sync.Mutex
	bytes int
	until time.Duration
}

// waitingBytes visits all replicas, and thousands may stall at once. So one count does for all that ask within a moment.
func (env *Env) waitingBytes(now time.Duration) int {
	const moment = 100 * time.Millisecond
	sum := &env.waiting
	sum.mu.Lock()
	defer sum.mu.Unlock()
	if now >= sum.until {
		sum.bytes, sum.until = 0, now+moment
		for _, r := range env.Host.Overlapping(keys.All) {
			if h := r.Holder(); h != nil {
				sum.bytes += h.WaitingBytes()
			}
		}
	}
	return sum.bytes
}

// giveUp is stepDown for a holder that cannot commit.
func (r *Replica) giveUp(now time.Duration) {
	r.stepDown()
	r.election.releasedBy = now + releaseTime
	r.env.Stalls.Add(1)
}

// enforceRelease frees the followers of such a holder if its releases get nowhere either. It returns when it should next be called.
func (r *Replica) enforceRelease(now time.Duration) (due time.Duration) {
	e := &r.election
	if e.releasedBy == 0 || now < e.releasedBy {
		return cmp.Or(e.releasedBy, Never)
	}
	e.releasedBy = 0
	for _, other := range r.desc().Replicas {
		r.env.Liveness.Forgo(other.Store)
	}
	return Never
}
