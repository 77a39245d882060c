package store

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// tendTime separates the looks at the claims that are kept.
const tendTime = 100 * time.Millisecond

// undeliverable sees to a message for a range that has no replica here.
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
	answer := missing(m)
	answer.Doubtful = namesStart(m) && s.index.find(m.Context, false) != nil
	s.cfg.Network.Send(from, answer)
}

// tendClaims runs until the store closes, but sleeps while no leader waits for a split here.
func (s *Store) tendClaims() {
	for {
		select {
		case <-s.early.claimed:
			if pace.Sleep(s.ctx, tendTime) {
				s.reviewClaims()
			}
		case <-s.ctx.Done():
			return
		}
	}
}

// reviewClaims looks at the replica that has each claim's key. That either splits the range off, or goes as a leftover, or skips the
// split with a copy. In the last two cases, the range needs a copy too.
func (s *Store) reviewClaims() {
	var freed []earlyEvent
	parents := map[*replica.Replica]bool{}
	s.early.mu.Lock()
	maps.DeleteFunc(s.early.claims, func(_ uint64, claim earlyEvent) bool {
		parent := s.index.find(claim.message.Context, false)
		if parent == nil {
			freed = append(freed, claim)
			return true
		}
		parents[parent] = true
		return time.Since(claim.came) > replica.SplitPatience
	})
	s.early.mu.Unlock()
	for _, claim := range freed {
		s.cfg.Network.Send(claim.from, missing(claim.message))
	}
	for parent := range parents {
		pace.Signal(s.early.claimed)
		if parent.Route().Holder == 0 {
			s.loopOf(parent).post(event{replica: parent, run: parent.Audit})
		}
	}
}

func missing(m *wire.RangeMessage) *wire.RangeMessage {
	return &wire.RangeMessage{Range: m.Range, From: m.To, To: m.From, Kind: wire.RangeMessage_MISSING}
}

func namesStart(m *wire.RangeMessage) bool {
	return m.Kind == wire.RangeMessage_CLAIM && len(m.Context) > 0
}

// earlyMessages keeps the latest messages for ranges that have no replica here. The first election
// after a split usually arrives just before this store has applied that split.
type earlyMessages struct {
	mu     sync.Mutex
	events []earlyEvent
	// claims has each range's last claim that names its start. A store that was away may lack thousands of ranges.
	claims  map[uint64]earlyEvent
	claimed chan struct{}
	// questions has each range's last claim or request for a vote that events had no room for. Its sender would repeat it
	// only after a wait, and the next split, which is in that range's log, would wait as well.
	questions map[uint64]earlyEvent
}

// earlyEvent is good only in the support epoch that it came in. Its sender may have restarted since, and
// would not know of a promise made to its earlier self (L3).
type earlyEvent struct {
	event
	epoch uint64
	came  time.Time
}

const maxEarlyMessages, maxEarlyClaims = 256, 8192

func (e *earlyMessages) keep(from wire.StoreID, m *wire.RangeMessage, live *liveness.Table) {
	if m.SizeVT()-len(m.Context) > 1<<10 { // A claim's context is a key.
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	early := earlyEvent{event{from: from, message: m.CloneVT()}, live.Peer(from).Supported(), time.Now()}
	if namesStart(m) {
		e.claims = withLatest(e.claims, early)
		pace.Signal(e.claimed)
		return
	}
	if len(e.events) == maxEarlyMessages {
		for _, old := range e.events[:maxEarlyMessages/4] {
			if old.message.Kind == wire.RangeMessage_CLAIM || consensus.AsksForVote(old.message) {
				e.questions = withLatest(e.questions, old)
			}
		}
		e.events = slices.Delete(e.events, 0, maxEarlyMessages/4)
	}
	e.events = append(e.events, early)
}

func withLatest(byRange map[uint64]earlyEvent, early earlyEvent) map[uint64]earlyEvent {
	if byRange == nil || len(byRange) == maxEarlyClaims {
		byRange = map[uint64]earlyEvent{}
	}
	byRange[early.message.Range] = early
	return byRange
}

func (e *earlyMessages) take(r *replica.Replica, live *liveness.Table) (taken []event) {
	e.mu.Lock()
	defer e.mu.Unlock()
	take := func(early earlyEvent) bool {
		if early.message.GetRange() != r.ID().Range {
			return false
		}
		early.replica = r
		if early.epoch != 0 && early.epoch == live.Peer(early.from).Supported() {
			taken = append(taken, early.event)
		}
		return true
	}
	if take(e.questions[r.ID().Range]) {
		delete(e.questions, r.ID().Range)
	}
	if take(e.claims[r.ID().Range]) {
		delete(e.claims, r.ID().Range)
	}
	e.events = slices.DeleteFunc(e.events, take)
	return taken
}
