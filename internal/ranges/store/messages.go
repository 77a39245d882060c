package store

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Deliver hands messages from another store to their replicas. It keeps the messages, but not their slice, and does not wait.
func (s *Store) Deliver(from wire.StoreID, messages []*wire.RangeMessage) {
	s.env.Permits.Heard(from)
	for some := range slices.Chunk(messages, fewEvents) {
		s.deliver(from, some)
	}
}

func (s *Store) deliver(from wire.StoreID, messages []*wire.RangeMessage) {
	events := make([]event, 0, fewEvents)
	for i, r := range s.index.addressees(messages, make([]*replica.Replica, len(messages), fewEvents)) {
		switch m := messages[i]; {
		case m.Kind == wire.RangeMessage_PARCEL:
			s.unpack(from, m)
		case m.Kind == wire.RangeMessage_PERMIT:
			s.env.Permits.Receive(from, m.Permit, false)
		case m.Kind == wire.RangeMessage_DOUBT:
			// A replica that has led and is gone has stopped for good, but cannot say so itself (L10).
			if r == nil || r.ID().Serial > m.To {
				s.cfg.Network.Send(from, &wire.RangeMessage{Range: m.Range, From: m.To, To: m.From, Kind: wire.RangeMessage_RELEASE, Term: m.Term})
			}
		case m.Kind == wire.RangeMessage_KEEP:
			if r != nil {
				s.retention.add(raftlog.Want{Group: r.ID(), Above: m.Index}, s.env.Mono())
			}
		case r != nil:
			events = append(events, event{replica: r, from: from, message: m})
		default:
			s.undeliverable(from, m)
		}
	}
	s.post(events)
}
