package rescue

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// A survivor may have missed a standby's promotion. No job would promote its ranges again, so the plan does (S9).

func standbyOfPolicy(s *wire.StandbyPolicy) share.Standby {
	return share.Standby{Job: s.GetJob(), Created: s.GetCreated(), Complete: s.GetPromoted(), Ended: s.GetEnded()}
}

// findStandbyEnd notes the last end of a standby that any survivor knows of.
func (p *Plan) findStandbyEnd(pieces []Change) {
	offer := func(s share.Standby) {
		if s.Ended && cmp.Or(cmp.Compare(s.Created, p.standbyEnd.Created), cmp.Compare(s.OwnFrom, p.standbyEnd.OwnFrom)) > 0 {
			p.standbyEnd = s
		}
	}
	for _, s := range p.surveys {
		offer(s.Standby)
		for _, r := range s.Replicas {
			offer(r.Standby)
		}
	}
	p.following = slices.ContainsFunc(pieces, func(piece Change) bool {
		changed := slices.ContainsFunc(p.Changes, func(c Change) bool { return c.From == piece.From })
		return piece.From.Standby.Follows() && (!changed || !piece.From.Standby.Missed(p.standbyEnd))
	})
}

// unloaded returns the state of a range that has yet to get its first load, or nil if no standby is following.
// An ordinary empty range would take writes, and call the primary's rows absent (S1, S2).
func (p *Plan) unloaded() *command.Standby {
	for _, id := range slices.Sorted(maps.Keys(p.best)) {
		if r := p.best[id]; p.following && r.Standby.Follows() && !r.Standby.Missed(p.standbyEnd) && r.Eras.GetPhase() == command.Standby_FOLLOWING {
			s := r.Eras.CloneVT()
			s.Complete, s.Shown, s.CompletedEarly = 0, 0, nil
			return s
		}
	}
	return nil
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
