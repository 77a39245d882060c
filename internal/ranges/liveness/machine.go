package liveness

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/clustertime"
)

const (
	// Tick is how often a store writes to its disk and then asks for support.
	Tick = 250 * time.Millisecond
	// Period is how long a supporter is bound by one request, counted from its arrival.
	Period = clustertime.Period
	// usable is how long the requester relies on it, counted from its sending. The rest allows for
	// monotonic clocks whose rates differ by up to 2%.
	usable = Period - 40*time.Millisecond
	// askGap spaces the requests that are prompted by a peer rather than by the tick.
	askGap = 50 * time.Millisecond
	// silenceTime is how long a store goes on asking a peer for support once a request has met with silence.
	silenceTime = 2*Tick - askGap
)

// An instant is what the machine is told of the world with each input.
type instant struct {
	mono        time.Duration
	wall, clock hlc.Timestamp
	position    uint64 // synced
}

// output is what the machine asks of its driver.
type output struct {
	touched  []*peer // to be published
	messages []envelope
	notes    []note // to be written; the driver calls synced after the last
	starts   []byte // unless nil, startsNote, to be written ahead of those
	changed  bool
	staleBy  *peer
}

type envelope struct {
	to        wire.StoreID
	heartbeat *wire.Heartbeat
}

// machine decides everything about support. Its inputs are advance, synced, want, receive and those in vouch.go.
type machine struct {
	incarnation uint64
	lineage     *wire.Lineage
	// echoed is the furthest position of this incarnation that a peer has said it knows.
	echoed uint64
	// checked is the count of starts of the last incarnation that all its peers checked.
	checked   uint64
	self      *peer
	peers     []*peer // the others, in a fixed order
	byID      map[wire.StoreID]*peer
	lastEpoch uint64
	time      *clustertime.Keeper
	vouching  vouching
	vigil     vigil
	starts    knownStarts
	vitals    vitals
	// promised counts the stores, this one included, that have a promise.
	promised int

	nextTick time.Duration
	tickDue  bool          // a tick awaits its write
	dirty    bool          // something awaits a write before the next tick
	writing  *write        // the one write in flight
	written  time.Duration // when the last finished write began
	started  bool          // the incarnation is durable
	// idle says that the log took nothing but this machine's note between the last two ticks, the later of
	// which found it at position.
	idle     bool
	position uint64

	// solo says that the store is the only voter of some range.
	solo           bool
	settled, stale bool

	out output
}

// peer is all that the machine knows of one store.
type peer struct {
	id      wire.StoreID
	seen    *seenPosition // nil if never met
	lineage *wire.Lineage // that of seen, or nil if this run has not met it
	session session
	support support
	grant   Grant
	granted bool // the grant had not run out when last looked at
	lost    bool
	// slowWrite is when it last told of one that took slowWriteTime, or zero.
	slowWrite time.Duration
	// metAt is when the session opened.
	metAt time.Duration
	// promise is that of the incarnation last heard, or nil.
	promise *wire.Promise
	// These are as in Past.
	wentBack, lostKnowing hlc.Timestamp
	unheard               []wire.StoreID

	wanted       bool
	wantedUntil  time.Duration // the peer wants this store until then
	lastAsked    time.Duration
	forgoneUntil time.Duration // nothing is asked of the peer until then
	unanswered   time.Duration // when the first request went since the peer was last heard, or zero
	askDue       bool          // ask after the next write
	probed       bool          // the last request was a probe
}

// A session is the dealings between this incarnation and the peer's that was last seen.
type session struct {
	open     bool // the peer's incarnation has passed the check
	stored   bool // and that is durable
	answered bool // the peer has stored this store's incarnation

	request    *wire.SupportRequest // the latest
	receivedAt time.Duration
	// lastAnswered is when the latest request that the peer has answered was sent.
	lastAnswered time.Duration
	clock        clustertime.Sample
	// awaits, unless zero, is how many starts must be stored before the request is answered.
	awaits uint64
	// owed is an answer that waits to share a packet with the next request.
	owed *wire.SupportAnswer
}

func (p *peer) checked() bool { return p.session.stored && p.session.answered }

func (p *peer) active(now instant) bool { return p.wanted || now.mono < p.wantedUntil }

func (m *machine) peer(id wire.StoreID) *peer {
	p := m.byID[id]
	if p == nil {
		p = &peer{id: id, lastAsked: -Period, support: support{ended: m.time.BoundAtStart(), ceiling: m.time.BoundAtStart()}}
		m.byID[id] = p
		m.peers = append(m.peers, p)
	}
	return p
}

// takeOutput returns what the inputs so far call for. It is valid until the next input.
func (m *machine) takeOutput() output {
	out := m.out
	if k := &m.starts; k.noted < k.learnt {
		k.noted, out.starts = k.learnt, encodeNote(&wire.LivenessNote{Starts: k.since(0)})
	}
	m.out = output{touched: out.touched[:0], messages: out.messages[:0]}
	return out
}

// touch has p published, and wakes the store if the change is more than a renewal.
func (m *machine) touch(p *peer, changed bool) {
	if n := len(m.out.touched); n == 0 || m.out.touched[n-1] != p {
		m.out.touched = append(m.out.touched, p)
	}
	m.out.changed = m.out.changed || changed
}

func (m *machine) send(now instant, p *peer, h *wire.Heartbeat) {
	h.Incarnation, h.Position, h.Echo = m.incarnation, now.position, p.seen.echo()
	m.out.messages = append(m.out.messages, envelope{p.id, h})
}

// advance lets time pass. It must be called by the time that deadline returns.
func (m *machine) advance(now instant) {
	m.expire(now, m.self)
	for _, p := range m.peers {
		m.expire(now, p)
	}
	if !m.settled && now.mono >= Period {
		m.settled, m.out.changed = true, true
	}
	m.judgeClock(now)
	m.learnFates()
	if now.mono >= m.nextTick {
		m.nextTick, m.tickDue = now.mono+Tick, true
		m.idle, m.position = m.writing == nil && now.position <= m.position+1, now.position
		if m.idle {
			m.nextTick = now.mono + untilSharedTick(now.wall)
		}
		for _, p := range m.peers {
			if p.session.owed != nil && (m.writing != nil || !p.active(now)) {
				m.send(now, p, &wire.Heartbeat{Answer: p.takeAnswer(now)})
			}
		}
		m.flush(now)
	}
}

// untilSharedTick has idle stores tick together, as far as their wall clocks agree, so that each wakes once
// for all its peers' heartbeats. The wait is never much over a Tick, whatever the wall clock does.
func untilSharedTick(wall hlc.Timestamp) time.Duration {
	const early = Tick / 25
	return Tick + early - time.Duration((wall+hlc.Timestamp(early))%hlc.Timestamp(Tick))
}

// deadline returns when advance next has work to do.
func (m *machine) deadline(now instant) time.Duration {
	next := m.nextTick
	consider := func(applies bool, t time.Duration) {
		if applies && t > now.mono {
			next = min(next, t)
		}
	}
	consider(!m.settled, Period)
	consider(m.self.granted, m.self.grant.Until)
	for _, p := range m.peers {
		consider(p.granted, p.grant.Until)
		consider(p.support.epoch != 0, p.support.until)
	}
	return next
}

// want replaces the set of stores that share ranges with this one.
func (m *machine) want(now instant, ids []wire.StoreID) {
	for _, id := range ids {
		m.peer(id)
	}
	for _, p := range m.peers {
		was := p.wanted
		p.wanted = slices.Contains(ids, p.id) || p == m.vouching.voucher
		if p.wanted && !was {
			m.ask(now, p)
		}
	}
	m.catchUpBound(now)
	m.flush(now)
}

func (m *machine) receive(now instant, from wire.StoreID, h *wire.Heartbeat) {
	p := m.peer(from)
	if m.stale || p == m.self || h.Incarnation == 0 {
		return
	}
	m.heedEcho(now, p, h.Echo)
	if m.stale {
		return
	}
	p.unanswered = 0
	if h.Request != nil {
		m.onRequest(now, p, h)
	}
	if h.Answer != nil && h.Answer.Requester == m.incarnation {
		m.onAnswer(now, p, h)
	}
	if p.probed && p.active(now) {
		m.ask(now, p)
	}
	p.seen.note(h.Incarnation, h.Position)
	m.flush(now)
}
