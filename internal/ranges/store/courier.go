package store

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

var (
	courierCarried = probe.New("request_went_with_replication")
	courierLost    = probe.New("request_to_peer_went_unanswered")
)

const (
	// A request that is unanswered for longer than a store would hold it was probably lost.
	courierPatience = holdTime + 500*time.Millisecond
	courierLook     = 50 * time.Millisecond
)

// courier carries small prepares and resolutions to the store's peers, and their answers back, in the packets
// that replication sends anyway. A packet of their own would cost more than serving them.
type courier struct {
	mu sync.Mutex
	// mail leaves with the next beat.
	mail []replica.Envelope
	// lastID starts at random, so that an answer to an earlier incarnation is not taken for another's.
	lastID  uint64
	asked   map[uint64]question
	looking bool
}

type question struct {
	to   wire.StoreID
	sent time.Duration
	done func(*wire.Response)
}

// AskPeer sends a small Prepare or Resolve to another store, unless that is no live peer of this one. It then
// calls done as Submit would, or with nil if no answer comes.
func (s *Store) AskPeer(to wire.StoreID, req *wire.Request, done func(*wire.Response)) (sent bool) {
	if !s.Heard(to) {
		return false
	}
	courierCarried.Hit()
	c, m := &s.courier, &wire.RangeMessage{Kind: wire.RangeMessage_REQUEST, Context: command.Encode(req), Urgent: req.Urgent}
	c.mu.Lock()
	if c.asked == nil {
		c.asked, c.lastID = map[uint64]question{}, rand.Uint64()>>8
	}
	c.lastID++
	m.Index, c.asked[c.lastID] = c.lastID, question{to, s.env.Mono(), done}
	if !c.looking {
		c.looking = true
		time.AfterFunc(courierLook, s.giveUpQuestions)
	}
	c.mu.Unlock()
	s.tell(to, m)
	return true
}

func (s *Store) tell(to wire.StoreID, m *wire.RangeMessage) {
	if m.Urgent {
		s.cfg.Network.Send(to, m)
		return
	}
	c := &s.courier
	c.mu.Lock()
	c.mail = append(c.mail, replica.Envelope{To: to, Message: m})
	c.mu.Unlock()
	pace.Signal(s.beat.due)
}

// takeMail appends what is to leave with this beat.
func (c *courier) takeMail(mail []replica.Envelope) []replica.Envelope {
	c.mu.Lock()
	defer c.mu.Unlock()
	mail = append(mail, c.mail...)
	clear(c.mail)
	c.mail = c.mail[:0]
	return mail
}

// serveQuestion serves a peer's request.
func (s *Store) serveQuestion(from wire.StoreID, m *wire.RangeMessage) {
	id, urgent, req := m.Index, m.Urgent, &wire.Request{}
	answer := func(resp *wire.Response) {
		s.tell(from, &wire.RangeMessage{Kind: wire.RangeMessage_RESPONSE, Index: id, Context: command.Encode(resp), Urgent: urgent})
	}
	err := req.UnmarshalVT(m.Context)
	if p := req.Prepare; err != nil || req.Operations() != 1 || req.Resolve == nil && (p.GetId() == nil || p.Attempt == nil || p.Txn == nil) {
		answer(wire.Failure(api.Errorf(api.Code_INVALID, "a store's request must be a whole prepare or resolution")))
		return
	}
	s.SubmitBrief(req, answer)
}

func (s *Store) takeAnswer(from wire.StoreID, m *wire.RangeMessage) {
	c, resp := &s.courier, &wire.Response{}
	if resp.UnmarshalVT(m.Context) != nil {
		return
	}
	c.mu.Lock()
	q := c.asked[m.Index]
	if q.to == from {
		delete(c.asked, m.Index)
	}
	c.mu.Unlock()
	if q.to == from {
		q.done(resp)
	}
}

// giveUpQuestions ends those whose answers will hardly come any more.
func (s *Store) giveUpQuestions() {
	c, now := &s.courier, s.env.Mono()
	var lost []question
	c.mu.Lock()
	for id, q := range c.asked {
		if waited := now - q.sent; waited > courierPatience || waited > courierLook && !s.Heard(q.to) || s.closed.Load() {
			delete(c.asked, id)
			lost = append(lost, q)
		}
	}
	if c.looking = len(c.asked) > 0; c.looking {
		time.AfterFunc(courierLook, s.giveUpQuestions)
	}
	c.mu.Unlock()
	for _, q := range lost {
		courierLost.Hit()
		q.done(nil)
	}
}
