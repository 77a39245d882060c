package store

import (
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Deliver hands messages from another store to their replicas. It keeps the messages, but not their slice, and does not wait.
func (s *Store) Deliver(from wire.StoreID, messages []*wire.RangeMessage) {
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

func (s *Store) undeliverable(from wire.StoreID, m *wire.RangeMessage) {
	if m.Kind != wire.RangeMessage_RAFT && m.Kind != wire.RangeMessage_CLAIM {
		return
	}
	s.early.keep(from, m, s.cfg.Liveness)
	// The replica may have started, and looked for its messages, just before this one was kept.
	if r := s.index.get(m.Range); r != nil {
		s.loopOf(r).post(s.early.take(r, s.cfg.Liveness)...)
		return
	}
	s.cfg.Network.Send(from, &wire.RangeMessage{Range: m.Range, From: m.To, To: m.From, Kind: wire.RangeMessage_MISSING})
}

// earlyMessages keeps the latest messages for ranges that have no replica here. The first election
// after a split usually arrives just before this store has applied that split.
type earlyMessages struct {
	mu     sync.Mutex
	events []earlyEvent
}

// earlyEvent is good only in the support epoch that it came in. Its sender may have restarted since, and
// would not know of a promise made to its earlier self (L3).
type earlyEvent struct {
	event
	epoch uint64
}

const maxEarlyMessages = 256

func (e *earlyMessages) keep(from wire.StoreID, m *wire.RangeMessage, live *liveness.Table) {
	if m.SizeVT() > 1<<10 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.events) == maxEarlyMessages {
		e.events = slices.Delete(e.events, 0, maxEarlyMessages/4)
	}
	e.events = append(e.events, earlyEvent{event{from: from, message: m.CloneVT()}, live.Peer(from).Supported()})
}

func (e *earlyMessages) take(r *replica.Replica, live *liveness.Table) (taken []event) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.events = slices.DeleteFunc(e.events, func(early earlyEvent) bool {
		if early.message.Range != r.ID().Range {
			return false
		}
		if early.replica = r; early.epoch != 0 && early.epoch == live.Peer(early.from).Supported() {
			taken = append(taken, early.event)
		}
		return true
	})
	return taken
}
