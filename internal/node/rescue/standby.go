package rescue

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// A survivor may have missed a standby's promotion. No job would promote its ranges again, so the plan does (S9).

// Standby is how far a replica, or a store's policy, has seen a standby's job come. The zero value has seen none.
type Standby struct {
	Job                        uint64        `json:",string"`
	Created, Complete, OwnFrom hlc.Timestamp `json:",string"`
	Ended                      bool
}

func standbyOfRange(s *command.Standby) Standby {
	return Standby{s.GetJob(), s.GetCreated(), s.GetComplete(), s.GetOwnFrom(), s.GetPhase() == command.Standby_ENDED}
}

func standbyOfPolicy(s *wire.StandbyPolicy) Standby {
	return Standby{Job: s.GetJob(), Created: s.GetCreated(), Complete: s.GetPromoted(), Ended: s.GetEnded()}
}

func (s Standby) follows() bool { return s.Job != 0 && !s.Ended }

func (s Standby) missed(end Standby) bool {
	return s.Created < end.Created || s.Created == end.Created && s.follows()
}

// findStandbyEnd notes the last end of a standby that any survivor knows of.
func (p *Plan) findStandbyEnd(pieces []Change) {
	offer := func(s Standby) {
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
		return piece.From.Standby.follows() && (!changed || !piece.From.Standby.missed(p.standbyEnd))
	})
}

func (p *Plan) missedPromotion(r *Replica) bool {
	return p.standbyEnd.Complete != 0 && r.Standby.missed(p.standbyEnd)
}

// completeUntil returns the time up to which a replica lacks nothing. A standby's floor follows its own clock, and so does not tell.
func (p *Plan) completeUntil(r *Replica) hlc.Timestamp {
	if p.missedPromotion(r) {
		return r.Standby.Complete
	}
	return r.Floor
}

// endStandby lets a changed range take writes, as the others do.
func (p *Plan) endStandby(m *command.Machine) {
	end := p.standbyEnd
	if !keys.BackedUp.Overlaps(m.State.Range.Span()) || !standbyOfRange(m.State.Standby).missed(end) {
		return
	}
	m.State.Standby = &command.Standby{
		Job: end.Job, Created: end.Created, Phase: command.Standby_ENDED, Complete: end.Complete, Shown: end.Complete, OwnFrom: end.OwnFrom,
	}
	m.Progress.Written = m.Progress.Floor // It may have mirrored versions after its complete time.
}
