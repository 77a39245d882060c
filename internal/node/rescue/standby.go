package rescue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// A survivor may have missed a standby's start, rejoin or promotion. No job would take its ranges through those again, so the plan does (S9).

func standbyOfPolicy(s *wire.StandbyPolicy) share.Standby {
	return share.Standby{Job: s.GetJob(), Created: s.GetCreated(), Complete: s.GetPromoted(), Ended: s.GetEnded(), Rejoins: s.GetRejoin() != nil}
}

// lastStandby returns the latest word that any survivor has of a standby, among those that match.
func (p *Plan) lastStandby(matches func(share.Standby) bool) (last share.Standby) {
	offer := func(s share.Standby) {
		if matches(s) && cmp.Or(cmp.Compare(s.Created, last.Created), cmp.Compare(s.OwnFrom, last.OwnFrom)) > 0 {
			last = s
		}
	}
	for _, store := range p.stores() {
		offer(p.surveys[store].Standby)
		for _, r := range p.surveys[store].Replicas {
			offer(r.Standby)
		}
	}
	return last
}

// findStandby notes the last end of a standby that any survivor knows of, and whether one follows after that.
func (p *Plan) findStandby(pieces []Change) {
	p.standbyEnd = p.lastStandby(func(s share.Standby) bool { return s.Ended })
	p.standbyBegun = p.lastStandby(func(s share.Standby) bool { return s.Follows() && !s.Missed(p.standbyEnd) })
	p.following = p.standbyBegun.Follows() || slices.ContainsFunc(pieces, func(piece Change) bool {
		return piece.From.Standby.Follows() && !slices.ContainsFunc(p.Changes, func(c Change) bool { return c.From == piece.From })
	})
}

// dropGivenUp bars the changes from replicas that have missed a rejoin, and reports whether there were any. Those have
// writes that the rejoin removed for good. All that they have besides is in the backup that it joined.
func (p *Plan) dropGivenUp() (dropped bool, err error) {
	rejoin := p.lastStandby(func(s share.Standby) bool { return s.Rejoins })
	for _, c := range p.Changes {
		r := c.From
		if r == nil || !r.overlaps(keys.BackedUp) || r.Standby.Created >= rejoin.Created && !r.Standby.GivingUp {
			continue
		}
		if !keys.Users.Covers(c.Span) && !p.hasOtherReplica(c) {
			return false, refuse("node %d has missed a standby's rejoin, and has the last replica of range %d, which is the cluster's own. "+
				"That has writes which the rejoin gave up: start a new standby, or restore a backup into a new cluster", wire.NodeOf(r.Store), r.Range().Id)
		}
		p.dropped[r], dropped = span.Set{r.Range().Span()}, true
		p.missedRejoin = append(p.missedRejoin, r)
	}
	return dropped, nil
}

func (p *Plan) hasOtherReplica(c Change) bool {
	for _, s := range p.surveys {
		if slices.ContainsFunc(s.Replicas, func(r *Replica) bool { return r != c.From && p.dropped[r] == nil && r.overlaps(c.Span) }) {
			return true
		}
	}
	return false
}

func (p *Plan) rejoinAdvice() (lines []string) {
	for _, r := range p.missedRejoin {
		lines = append(lines, fmt.Sprintf("node %d's replica of range %d has missed a rejoin, and has writes that this gave up, so it is deleted: "+
			"if the backup that was rejoined is gone, copy the store first", wire.NodeOf(r.Store), r.Range().Id))
	}
	return lines
}

// unloaded returns the state of a range that has yet to get its first load, or nil if no standby is following.
func (p *Plan) unloaded() *command.Standby {
	begun := p.standbyBegun
	if !begun.Follows() {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(p.best)) {
		if r := p.best[id]; r.Standby.Job == begun.Job && r.Eras.GetPhase() == command.Standby_FOLLOWING {
			s := r.Eras.CloneVT()
			s.Complete, s.Shown, s.CompletedEarly, s.GivingUp = 0, 0, nil, false
			return s
		}
	}
	return &command.Standby{Job: begun.Job, Created: begun.Created, EmptyUntil: begun.Created}
}

func (p *Plan) missedPromotion(r *Replica) bool {
	return p.standbyEnd.Complete != 0 && r.overlaps(keys.BackedUp) && r.Standby.Missed(p.standbyEnd)
}

// completeUntil returns the time up to which a replica lacks nothing. A standby's floor follows its own clock, and so does not tell.
func (p *Plan) completeUntil(r *Replica) hlc.Timestamp {
	if p.missedPromotion(r) {
		return r.Standby.Complete
	}
	return r.Floor
}

// avoidPrimarysTimes moves the whole time out of those that a promoted standby refuses (S8). It has no write among them.
func (p *Plan) avoidPrimarysTimes() {
	if end := p.standbyEnd; end.Complete != 0 && p.Whole != 0 && p.Whole < end.OwnFrom {
		p.lowerWhole(end.Complete)
	}
}

// Following reports whether the cluster remains a standby.
func (p *Plan) Following() bool { return p.following }
