package replica

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
)

var recallPutOff = probe.New("catching_up_put_off")

const (
	// A store's leaders begin to resend catchUpRate entries a second. All at once, that would stop its loops for seconds.
	catchUpRate = 50_000
	// A range counts as at least leastCatchUp entries, and at most mostCatchUp, beyond which Raft's window or a snapshot paces it.
	leastCatchUp, mostCatchUp = 16, 2048
	// Ranges ask only at a tick, so the limiter has room for what accrues between two, which it would otherwise drop.
	catchUpBurst = mostCatchUp + catchUpRate/40
	// An entry counts lateCost times while the loops of either store are late.
	lateCost = 4
	// After so many vain probes of the other followers, the one that is set aside is needed at once.
	probesUntilNeeded = 3
	// A group that is not steady after so many ticks with no new entry has another reason, such as a learner.
	pollsToSettle = 4
	// settleTime is how long a store takes to apply the last of what it was sent.
	settleTime = 300 * time.Millisecond
	// One range keeps leases from a store for no longer than this.
	longestCatchUp = 3 * time.Second
)

// CatchUps paces the entries that a store's leaders resend to followers that fell behind. It is safe for concurrent use.
type CatchUps struct {
	limiter *rate.Limiter
	// behind has, for each store, when one of its followers last had to wait for its turn, or was far behind in it.
	behind sync.Map
	// burdens has when one was last found seconds behind with heavy entries.
	burdens sync.Map
	self    wire.StoreID
	backlog func(wire.StoreID) time.Duration
}

// NewCatchUps returns a store's CatchUps.
func NewCatchUps() *CatchUps { return &CatchUps{limiter: rate.NewLimiter(catchUpRate, catchUpBurst)} }

// Heed names this store, and what tells how late any store's loops are. It comes before all else.
func (c *CatchUps) Heed(self wire.StoreID, backlog func(wire.StoreID) time.Duration) {
	c.self, c.backlog = self, backlog
}

func (c *CatchUps) allow(store wire.StoreID, entries uint64, now time.Duration) bool {
	cost := leastCatchUp + entries
	if entries > 0 && (c.backlog(c.self) > 0 || c.backlog(store) > 0) {
		cost += (lateCost - 1) * entries
	}
	allowed := c.limiter.AllowN(time.Now(), int(min(cost, mostCatchUp)))
	if !allowed {
		recallPutOff.Hit()
		c.behind.Store(store, now)
	}
	return allowed
}

// busy reports whether a store is still catching up in many ranges, and so would serve a lease slowly.
func (c *CatchUps) busy(store wire.StoreID, now time.Duration) bool {
	last, known := c.behind.Load(store)
	return known && now < last.(time.Duration)+settleTime
}

// Burdened reports whether a store has been so lately, or its loops are late. It should then get only the leases that no other can take.
func (c *CatchUps) Burdened(store wire.StoreID, now time.Duration) bool {
	last, known := c.burdens.Load(store)
	return known && now < last.(time.Duration)+lagTime || c.backlog(store) > 0
}

// longCatchUp is a follower that was recalled from far behind, until it has reached an index or a time has come.
type longCatchUp struct {
	recalled      uint32
	recalledTo    uint64
	recalledUntil time.Duration
}

// paceFollowers sets aside a follower that is out of touch or rationed, and recalls one that is back when its turn comes.
// It reports whether the group should be polled again: only a poll with nothing to do makes it steady, and only a steady group
// keeps a follower aside.
func (r *Replica) paceFollowers(now time.Duration) (poll bool) {
	rationed, poll := r.rationFollower(now)
	if rationed {
		return poll
	}
	aside, lacks := r.group.Aside()
	var absent uint32
	r.group.Followers(func(f consensus.Follower) {
		switch store := r.member(f.Serial).Store; {
		case f.Serial == aside:
		case !r.inTouch(store):
			absent = f.Serial
		case f.Serial == r.lead.recalled && f.Match >= r.lead.recalledTo:
			r.lead.recalled = 0
		case f.Serial == r.lead.recalled && now < r.lead.recalledUntil:
			r.env.CatchUps.behind.Store(store, now)
		}
	})
	switch {
	case aside == 0:
		r.group.SetAside(absent)
	case !r.inTouch(r.member(aside).Store):
	default:
		if absent == 0 && r.lead.probes.tries < probesUntilNeeded {
			gotTurn := r.mayRecall(r.member(aside).Store, lacks, now)
			if !gotTurn {
				break
			}
		}
		r.lead.probes.due, poll = now+retryTime, true
		r.group.Recall()
		if lacks >= mostCatchUp {
			r.lead.longCatchUp = longCatchUp{aside, r.lead.last, now + longestCatchUp}
		}
	}
	if absent == 0 || r.group.Steady() || r.group.LastIndex() != r.lead.last {
		r.lead.idlePolls = 0
	}
	r.lead.idlePolls++
	return poll || absent != 0 && !r.group.Steady() && r.lead.idlePolls <= pollsToSettle
}

// mayRecall paces recalls by the cores, since each holds a turn until its follower has caught up, and by their entries.
func (r *Replica) mayRecall(store wire.StoreID, lacks uint64, now time.Duration) bool {
	if r.env.Permits.Unheard(store) {
		return false
	}
	if backs := r.lead.Backs(store, now); backs && lacks == 0 || !backs && r.lead.claims.tries < steadyTries {
		return backs // Its answer to a claim will say where its log ends.
	}
	if waited := r.recall.offered; waited || r.recall.giveBack == nil {
		granted := r.takeTurn(&r.recall, &r.env.Recalls, nil)
		if waited || !granted {
			r.env.CatchUps.behind.Store(store, now)
		}
		if !granted {
			return false
		}
	}
	return r.env.CatchUps.allow(store, lacks, now)
}
