package seal

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// maxTickets bounds what a keeper remembers. It neither confirms nor lifts an older ticket, whose seal is then made anew.
const maxTickets = 1 << 18

// tickets is what a store keeps for others. It is only in memory, so an old disk can bring none back.
// A ticket is issued before its seal exists, so no late request can bring one back either.
type tickets struct {
	issued uint64
	kept   map[uint64]bool
	// endorsed has, by ticket and party, the latest incarnation that the ticket was confirmed for.
	endorsed map[uint64]map[wire.StoreID]uint64
}

func (t *tickets) answer(self *wire.StoreRun, req *wire.SealRequest, answer *wire.SealAnswer) {
	if t.kept == nil {
		t.kept, t.endorsed = map[uint64]bool{}, map[uint64]map[wire.StoreID]uint64{}
	}
	for range min(req.Issue, maxTickets) {
		t.issued++
		t.kept[t.issued] = true
		delete(t.kept, t.issued-maxTickets)
		delete(t.endorsed, t.issued-maxTickets)
		answer.Issued = append(answer.Issued, &wire.Ticket{Keeper: self, Number: t.issued})
	}
	for _, ticket := range req.Forget {
		lifts := ticket.Keeper.Is(self) && ticket.Number+maxTickets > t.issued && speaksFor(req, t.endorsed[ticket.Number][req.From])
		if lifts {
			delete(t.kept, ticket.Number)
		}
		answer.ForgetRefused = append(answer.ForgetRefused, !lifts)
	}
	for i, ticket := range req.Confirm {
		answer.Confirmed = append(answer.Confirmed, ticket.Keeper.Is(self) && t.kept[ticket.Number])
		if answer.Confirmed[i] && i < len(req.ConfirmFor) {
			t.endorse(ticket.Number, req.ConfirmFor[i])
		}
	}
}

func (t *tickets) endorse(ticket uint64, party *wire.StoreRun) {
	if t.endorsed[ticket] == nil {
		t.endorsed[ticket] = map[wire.StoreID]uint64{}
	}
	t.endorsed[ticket][party.GetStore()] = max(t.endorsed[ticket][party.GetStore()], party.GetIncarnation())
}

// speaksFor reports whether a request comes from a given incarnation of its sender, or from a descendant. If not, that one
// may be a copy which runs beside the sender, and counts on the seal (R15).
func speaksFor(req *wire.SealRequest, known uint64) bool {
	return known == 0 || liveness.Ancestry(req.Ancestry).Has(known)
}
