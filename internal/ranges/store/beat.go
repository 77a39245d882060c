package store

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// A sync, and a packet to each peer, cost the same however few entries they have. So a busy store leaves gaps
// between them, which grow once it has many peers for its cores.
const (
	shortestSyncGap = 3 * time.Millisecond
	shortestMailGap = shortestSyncGap / 2
	longestGap      = 4 * time.Millisecond
	// gapPerPeer is for a node with one core.
	gapPerPeer = 1400 * time.Microsecond
	// The log's goroutine sends to this many stores itself. More would hold up its next sync.
	fewStores = 4
)

// beat decides when the log syncs and when mail leaves. The loops never wait for it, and urgent work has both at once.
type beat struct {
	store *Store
	task  *reactor.Task

	mu       sync.Mutex
	governor pace.Governor
	urgency  urgency
	// The gaps are zero unless the store is busy. They count from synced and sent.
	syncGap, mailGap time.Duration
	synced, sent     time.Duration
	// wantsSync says that something waits for the next sync, which will have so many entries.
	wantsSync bool
	entries   int
	// acks wait for the next sync, and deferrals each for their own.
	acks, spareAcks []replica.Envelope
	deferrals       []*replica.Deferral
	// wantsMail says that the courier has parcels, or that the network keeps messages for the queued stores.
	wantsMail bool
	queued    []wire.StoreID
}

// add empties what a loop's replicas have left for the log and the network. If that is urgent, it goes at once.
func (b *beat) add(out *replica.Outgoing, urgent bool) {
	if len(out.Mail) == 0 && !out.WantsSync {
		return
	}
	addressed := b.queue(out.Mail, make([]wire.StoreID, 0, fewStores))
	b.mu.Lock()
	b.acks, b.deferrals, b.entries = append(b.acks, out.Acks...), append(b.deferrals, out.Deferrals...), b.entries+out.Entries
	b.urgency.count(out.Entries, out.UrgentEntries)
	switch {
	case out.WantsSync && urgent:
		b.sync(b.store.env.Mono(), true)
	case out.WantsSync && !b.wantsSync:
		b.wantsSync = true
		b.task.WakeAfter(b.synced + b.syncGap - b.store.env.Mono())
	}
	if !urgent {
		b.sendLater(addressed...)
		addressed = nil
	}
	b.mu.Unlock()
	b.send(addressed)
	out.Reset()
}

var packets = sync.Pool{New: func() any { return new([]*wire.RangeMessage) }}

// queue gives the network mail, which it spoils, and adds the stores that it is for to a set.
func (b *beat) queue(mail []replica.Envelope, stores []wire.StoreID) []wire.StoreID {
	packet := packets.Get().(*[]*wire.RangeMessage)
	defer packets.Put(packet)
	for len(mail) > 0 {
		to := mail[0].To
		mail = slices.DeleteFunc(mail, func(l replica.Envelope) bool {
			if l.To == to {
				*packet = append(*packet, l.Message)
			}
			return l.To == to
		})
		b.store.cfg.Network.Queue(to, *packet...)
		*packet = slices.Delete(*packet, 0, len(*packet))
		if !slices.Contains(stores, to) {
			stores = append(stores, to)
		}
	}
	return stores
}

// sendLater needs b.mu.
func (b *beat) sendLater(stores ...wire.StoreID) {
	for _, to := range stores {
		b.wantMail()
		if !slices.Contains(b.queued, to) {
			b.queued = append(b.queued, to)
		}
	}
}

func (b *beat) wantMail() {
	if !b.wantsMail {
		b.wantsMail = true
		b.task.WakeAfter(b.sent + b.mailGap - b.store.env.Mono())
	}
}

// parcelsWait is told that the courier has some.
func (b *beat) parcelsWait() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wantMail()
}

// sendAll sends all mail that waits.
func (b *beat) sendAll() {
	b.mu.Lock()
	stores := append(make([]wire.StoreID, 0, fewStores), b.queued...)
	b.queued, b.wantsMail, b.sent = b.queued[:0], false, b.store.env.Mono()
	b.setTimer(b.sent)
	b.mu.Unlock()
	b.send(b.queue(b.store.courier.takeMail(make([]replica.Envelope, 0, fewStores)), stores))
}

func (b *beat) send(stores []wire.StoreID) {
	for _, to := range stores {
		b.store.cfg.Network.Send(to)
	}
}

// run does what is due.
func (b *beat) run() {
	if !b.store.enter() {
		return
	}
	defer b.store.leave()
	now := b.store.env.Mono()
	b.mu.Lock()
	if b.wantsSync && now >= b.synced+b.syncGap {
		b.sync(now, false)
	}
	mailDue := b.wantsMail && now >= b.sent+b.mailGap
	if !mailDue {
		b.setTimer(now)
	}
	b.mu.Unlock()
	if mailDue {
		b.sendAll()
	}
}

func (b *beat) setTimer(now time.Duration) {
	b.task.StopTimer()
	if b.wantsSync {
		b.task.WakeAfter(b.synced + b.syncGap - now)
	}
	if b.wantsMail {
		b.task.WakeAfter(b.sent + b.mailGap - now)
	}
}

// sync has the log make all that it has durable. It needs b.mu.
func (b *beat) sync(now time.Duration, urgent bool) {
	s := b.store
	gap := min(time.Duration(s.index.peers.Load())*gapPerPeer/time.Duration(cores.Available()), longestGap)
	// Mail waits a little longer than its gap, so that it goes with the acknowledgements if those are as frequent.
	b.syncGap, b.mailGap = max(gap, shortestSyncGap), max(gap, shortestMailGap)*5/4
	if !b.governor.Waits(time.Duration(s.env.Clock.Wall()), int64(b.entries), b.syncGap) {
		b.syncGap, b.mailGap = 0, 0
	}
	if b.governor.CallersWait() || b.urgency.prevails {
		s.cfg.Reactor.Hurry(hurryTime)
	}
	number, acks := s.env.Syncs.Begin(), b.acks
	b.synced, b.wantsSync, b.entries, b.acks, b.spareAcks = now, false, 0, b.spareAcks, nil
	s.cfg.Log.Append(nil, func() { b.finish(number, now, acks, urgent) })
}

// finish runs on the log's goroutine after a sync. An urgent one takes others' writes along, but must not multiply their packets.
func (b *beat) finish(number uint64, began time.Duration, acks []replica.Envelope, urgent bool) {
	s, due := b.store, make([]wire.StoreID, 0, fewStores)
	s.env.Syncs.Finish(number, s.env.Mono()-began)
	for _, ack := range acks {
		if ack.Message.Urgent && !slices.Contains(due, ack.To) {
			due = append(due, ack.To)
		}
	}
	addressed := b.queue(acks, make([]wire.StoreID, 0, fewStores))
	b.mu.Lock()
	all := (b.wantsMail || len(addressed) > 0) && (!urgent || b.mailGap == 0)
	b.spareAcks, b.wantsMail = acks[:0], b.wantsMail || all
	b.sendLater(addressed...)
	if all && len(b.queued) > fewStores {
		all, b.sent = false, s.env.Mono()-b.mailGap
		b.task.Wake()
	}
	events := make([]event, 0, fewEvents)
	b.deferrals = slices.DeleteFunc(b.deferrals, func(r *replica.Deferral) bool {
		if r.Sync <= number {
			events = append(events, event{replica: r.Replica, deferral: r})
		}
		return r.Sync <= number
	})
	b.mu.Unlock()
	if all {
		b.sendAll()
	} else {
		b.send(due)
	}
	s.post(events)
}
