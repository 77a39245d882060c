package rescue

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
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
