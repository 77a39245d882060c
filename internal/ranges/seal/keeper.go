package seal

import "github.com/tallowmere/waybill/api/wire"

// maxTickets bounds what a keeper remembers. To forget a ticket is always safe, and its seal is then made anew.
const maxTickets = 1 << 18

// tickets is what a store keeps for others. It is only in memory, so an old disk can bring none back.
// A ticket is issued before its seal exists, so no late request can bring one back either.
type tickets struct {
	issued uint64
	kept   map[uint64]bool
}

func (t *tickets) answer(self *wire.StoreRun, req *wire.SealRequest, answer *wire.SealAnswer) {
	if t.kept == nil {
		t.kept = map[uint64]bool{}
	}
	for range min(req.Issue, maxTickets) {
		t.issued++
		t.kept[t.issued] = true
		delete(t.kept, t.issued-maxTickets)
		answer.Issued = append(answer.Issued, &wire.Ticket{Keeper: self, Number: t.issued})
	}
	for _, ticket := range req.Forget {
		if ticket.Keeper.Is(self) {
			delete(t.kept, ticket.Number)
		}
	}
	for _, ticket := range req.Confirm {
		answer.Confirmed = append(answer.Confirmed, ticket.Keeper.Is(self) && t.kept[ticket.Number])
	}
}
