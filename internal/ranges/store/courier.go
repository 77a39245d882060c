package store

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

var (
	courierCarried = probe.New("request_went_with_replication")
	courierLost    = probe.New("request_to_peer_went_unanswered")
)

const (
	// A request that is unanswered for longer than a store would hold it was probably lost.
	courierPatience = holdTime + 500*time.Millisecond
	// A peer is watched once a request that somebody waits for is lateQuestion old, and from then on it has a look in each courierLook.
	lateQuestion, courierLook = 25 * time.Millisecond, 10 * time.Millisecond
	// Without permits, a peer that misses heartbeats loses the requests that are unheardTime old.
	unheardTime = 50 * time.Millisecond
	// A request that nobody waits for has a look only so often.
	unhurriedLook = 250 * time.Millisecond
	// A parcel starts with room for firstParcelBytes, and takes nothing more once it has parcelBytes.
	firstParcelBytes = 512
	parcelBytes      = 32 << 10
	// answerBit marks the number of an item in a parcel that answers the request with that number.
	answerBit = 1
)

// courier carries small prepares and resolutions to the store's peers, and their answers back, in the packets
// that replication sends anyway. A packet of their own would cost more than serving them.
//
// A parcel is a list of items. Each is a number, as a varint, and then the length and bytes of a Request or a Response.
type courier struct {
	mu sync.Mutex
	// mail is the parcels that leave with the next beat, and urgent those that sender is about to send.
	mail, urgent []replica.Envelope
	sender       *reactor.Task
	// lastID starts at random, so that an answer to an earlier incarnation is not taken for another's.
	// It stays below the addresses of Go's heap, since test/replay hashes a key that looks like one as a pointer.
	lastID uint64
	asked  map[uint64]question
	looker *reactor.Task
}

type question struct {
	to        wire.StoreID
	sent      time.Duration
	unhurried bool
	done      func(*wire.Response)
}

// nextLook returns how soon a question of some age needs one.
func (q question) nextLook(waited time.Duration) time.Duration {
	if q.unhurried {
		return unhurriedLook
	}
	return max(lateQuestion-waited, courierLook)
}

// AskPeer sends a small Prepare or Resolve to another store, unless that is no live peer of this one. It then
// calls done as Submit would, or with nil if no answer comes.
func (s *Store) AskPeer(to wire.StoreID, req *wire.Request, done func(*wire.Response)) (sent bool) {
	if !s.Heard(to) || s.StillSilent(to) {
		return false
	}
	courierCarried.Hit()
	c := &s.courier
	c.mu.Lock()
	if c.asked == nil {
		c.asked, c.lastID = map[uint64]question{}, rand.Uint64()>>25&^answerBit
		c.looker = s.cfg.Reactor.NewTask(reactor.Replication, s.giveUpQuestions)
	}
	c.lastID += 2
	id, q := c.lastID, question{to, s.env.Mono(), req.Unhurried(), done}
	c.asked[id] = q
	c.looker.WakeAfter(q.nextLook(0))
	c.mu.Unlock()
	s.pack(to, id, req, req.Urgent)
	return true
}

// StillSilent is Silent for as long as requests keep the peer watched. So it ends for a store that is a peer no more.
func (s *Store) StillSilent(store wire.StoreID) bool {
	return s.Silent(store) && s.env.Permits.Silent(store)
}

type item interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func appendItem(parcel []byte, id uint64, m item) []byte {
	size := m.SizeVT()
	parcel = protowire.AppendVarint(protowire.AppendVarint(parcel, id), uint64(size))
	parcel = slices.Grow(parcel, size)[:len(parcel)+size]
	_, _ = m.MarshalToSizedBufferVT(parcel[len(parcel)-size:]) // The generated encoders have no way to fail.
	return parcel
}

// pack sends an item with the next beat or, if it is urgent, as soon as the tasks that are waiting have run. A hot key's commits
// come in bursts, and a packet for each would take a good part of the one thread that serves them.
func (s *Store) pack(to wire.StoreID, id uint64, m item, urgent bool) {
	c := &s.courier
	c.mu.Lock()
	if !urgent {
		first := len(c.mail) == 0
		c.mail = enclose(c.mail, to, id, m, false)
		c.mu.Unlock()
		if first {
			s.beat.parcelsWait()
		}
		return
	}
	if c.sender == nil {
		c.sender = s.cfg.Reactor.NewTask(reactor.Replication, s.sendUrgent)
	}
	c.urgent = enclose(c.urgent, to, id, m, true)
	c.mu.Unlock()
	c.sender.Wake()
}

// enclose adds an item to the last parcel for its store, or to a new one.
func enclose(mail []replica.Envelope, to wire.StoreID, id uint64, m item, urgent bool) []replica.Envelope {
	i := len(mail) - 1
	for i >= 0 && mail[i].To != to {
		i--
	}
	if i < 0 || len(mail[i].Message.Context) >= parcelBytes {
		parcel := &wire.RangeMessage{Kind: wire.RangeMessage_PARCEL, Urgent: urgent, Context: make([]byte, 0, firstParcelBytes)}
		i, mail = len(mail), append(mail, replica.Envelope{To: to, Message: parcel})
	}
	parcel := mail[i].Message
	parcel.Context = appendItem(parcel.Context, id, m)
	return mail
}

func (s *Store) sendUrgent() {
	c := &s.courier
	c.mu.Lock()
	mail := append(make([]replica.Envelope, 0, fewStores), c.urgent...)
	c.urgent = slices.Delete(c.urgent, 0, len(c.urgent))
	c.mu.Unlock()
	for _, parcel := range mail {
		s.cfg.Network.Send(parcel.To, parcel.Message)
	}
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

// unpack serves the requests in a peer's parcel, and passes on its answers.
func (s *Store) unpack(from wire.StoreID, m *wire.RangeMessage) {
	for rest := m.Context; len(rest) > 0; {
		id, n := protowire.ConsumeVarint(rest)
		if n < 0 {
			return
		}
		data, size := protowire.ConsumeBytes(rest[n:])
		if size < 0 {
			return
		}
		if rest = rest[n+size:]; id&answerBit == 0 {
			s.serveQuestion(from, id, data, m.Urgent)
		} else {
			s.takeAnswer(from, id-answerBit, data)
		}
	}
}

func (s *Store) serveQuestion(from wire.StoreID, id uint64, data []byte, urgent bool) {
	answer := func(resp *wire.Response) { s.pack(from, id+answerBit, resp, urgent) }
	req, err := wire.DecodeRequest(data)
	if p := req.Prepare; err != nil || req.Operations() != 1 || req.Resolve == nil && (p.GetId() == nil || p.Attempt == nil || p.Txn == nil) {
		answer(wire.Failure(api.Errorf(api.Code_INVALID, "a store's request must be a whole prepare or resolution")))
		return
	}
	s.SubmitBrief(req, answer)
}

func (s *Store) takeAnswer(from wire.StoreID, id uint64, data []byte) {
	c, resp := &s.courier, &wire.Response{}
	if resp.UnmarshalVT(data) != nil {
		return
	}
	c.mu.Lock()
	q := c.asked[id]
	if q.to == from {
		delete(c.asked, id)
	}
	c.mu.Unlock()
	if q.to == from {
		q.done(resp)
	}
}

// giveUpQuestions ends those whose answers will hardly come any more.
func (s *Store) giveUpQuestions() {
	c, now, next := &s.courier, s.env.Mono(), unhurriedLook
	var lost []question
	var late []wire.StoreID
	c.mu.Lock()
	for id, q := range c.asked {
		waited := now - q.sent
		switch {
		case waited > courierPatience, waited > unheardTime && !s.Heard(q.to), s.closed.Load(), s.StillSilent(q.to):
			delete(c.asked, id)
			lost = append(lost, q)
			continue
		case waited >= lateQuestion && !q.unhurried && !slices.Contains(late, q.to):
			late = append(late, q.to)
		}
		next = min(next, q.nextLook(waited))
	}
	if len(c.asked) > 0 {
		c.looker.WakeAfter(next)
	}
	c.mu.Unlock()
	for _, store := range late {
		s.Watch(store, func(bool) {})
	}
	for _, q := range lost {
		courierLost.Hit()
		q.done(nil)
	}
}
