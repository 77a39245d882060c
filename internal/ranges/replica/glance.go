package replica

import (
	"cmp"
	"time"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

var glanced = probe.New("leader_tick_was_a_glance")

// calmTime is the longest that glances may stand in for ticks. It must be well below lagTime.
const calmTime = time.Second

// calm is what a leader's last tick found. A tick costs as much as replicating an entry, and nearly always finds the same.
type calm struct {
	// until is when the followers next need a tick, if only entries and their acknowledgements come meanwhile.
	until     time.Duration
	cover     lease.Cover
	followers holder.Followers
}

// Glance is Tick for a replica to which no function was posted since its last, and whose peers' support has not changed.
func (r *Replica) Glance(now time.Duration) (due time.Duration) {
	lead, h := r.lead, r.Holder()
	if h == nil || !r.staysCalm(now) {
		return r.Tick(now)
	}
	glanced.Hit()
	lead.stall.note(r.group.Status().Commit, lead.last, now)
	lead.last = r.group.LastIndex()
	due = min(cmp.Or(r.runUpkeep(h, now), Never), lead.proposed+quietTime)
	r.group.Followers(func(f consensus.Follower) {
		if f.Match < lead.last {
			due = now
		}
	})
	return due
}

// noteCalm is told of a tick that wanted nothing of any follower.
func (r *Replica) noteCalm(now time.Duration) {
	recalling := r.lead.recalled != 0 || r.recall.giveBack != nil
	if lead := r.lead; !recalling && lead.deadline == 0 && lead.claims.tries+lead.probes.tries == 0 && r.machine.State.FrozenFor == 0 {
		lead.calm.until = now + calmTime
	}
}

// staysCalm reports whether a leader is busy, may go on serving, and has followers that were all ready and still keep up.
func (r *Replica) staysCalm(now time.Duration) (calm bool) {
	lead := r.lead
	if lead == nil || now >= min(lead.calm.until, lead.proposed+quietTime) || !r.routine() ||
		!r.covers(lead.calm.cover, now) || !r.env.Liveness.ClockOK() {
		return false
	}
	unready, behind := -len(lead.calm.followers.Ready), false
	r.group.Followers(func(f consensus.Follower) {
		unready, behind = unready+1, behind || !f.Streaming || f.Match < lead.last
	})
	return unready == 0 && !behind
}
