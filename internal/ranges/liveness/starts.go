package liveness

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// A new incarnation may be a copy of the disk, whose original runs on. Each could then make a majority with another peer (R6).
// So a store's requests tell of each start that it has met or been told of. Whoever answers one has stored that, and from
// then on refuses each incarnation that is neither that one nor its descendant.

// toldAncestors is how many earlier incarnations the news of a start names. They only let its receiver drop older news.
const toldAncestors = 4

// Ancestry is the incarnations of a lineage, followed by the one that has it. It is never empty.
type Ancestry []uint64

func newAncestry(lineage *wire.Lineage, incarnation uint64) (a Ancestry) {
	for _, end := range lineage.GetEnds() {
		a = append(a, end.Incarnation)
	}
	return append(a, incarnation)
}

// Has reports whether an incarnation is among them, or older than a lineage that has been trimmed.
func (a Ancestry) Has(incarnation uint64) bool {
	return slices.Contains(a, incarnation) || len(a) > 1 && starts(incarnation) < starts(a[0])
}

// knownStarts has the starts of other stores from which no other is known to descend. Most stores have one.
type knownStarts struct {
	all     []knownStart
	changed time.Duration
	// learnt counts the changes, noted those that the disk has been given, and stored those that are durable.
	learnt, noted, stored uint64
}

type knownStart struct {
	news   *wire.Start
	learnt time.Duration
}

func newKnownStarts(noted []*wire.Start) (k knownStarts) {
	for _, start := range noted {
		k.all = append(k.all, knownStart{news: start})
	}
	return k
}

// add reports whether a start is news.
func (k *knownStarts) add(now instant, start *wire.Start, ancestors []uint64) bool {
	if slices.ContainsFunc(k.all, func(s knownStart) bool {
		return s.news.Store == start.Store && (s.news.Incarnation == start.Incarnation || slices.Contains(s.news.Ancestors, start.Incarnation))
	}) {
		return false
	}
	k.all = slices.DeleteFunc(k.all, func(s knownStart) bool {
		return s.news.Store == start.Store && slices.Contains(ancestors, s.news.Incarnation)
	})
	k.all, k.changed = append(k.all, knownStart{start.CloneVT(), now.mono}), now.mono
	k.learnt++
	return true
}

// since returns the starts that were learnt at a time or later. Those from the disk count as learnt at zero.
func (k *knownStarts) since(t time.Duration) (news []*wire.Start) {
	if k.changed < t {
		return nil
	}
	for _, s := range k.all {
		if s.learnt >= t {
			news = append(news, s.news)
		}
	}
	return news
}

// refute reports whether a store has had a start that an ancestry lacks.
func (k *knownStarts) refute(id wire.StoreID, a Ancestry) bool {
	return slices.ContainsFunc(k.all, func(s knownStart) bool { return s.news.Store == id && !a.Has(s.news.Incarnation) })
}

// announceStart has all peers asked as soon as the new session is stored.
func (m *machine) announceStart(now instant, p *peer) {
	a := newAncestry(p.lineage, p.seen.incarnation)
	m.starts.add(now, &wire.Start{Store: p.id, Incarnation: p.seen.incarnation, Ancestors: a[max(len(a)-1-toldAncestors, 0) : len(a)-1]}, a)
	p.metAt, m.idle = now.mono, false
	for _, other := range m.peers {
		other.askDue = other.askDue || other != p && other.active(now)
	}
}

// heedStarts ends the sessions that the news refutes. Support that they were promised runs its course.
func (m *machine) heedStarts(now instant, news []*wire.Start) {
	for _, start := range news {
		p := m.byID[start.Store]
		if p == m.self || p != nil && p.lineage != nil && newAncestry(p.lineage, p.seen.incarnation).Has(start.Incarnation) {
			continue
		}
		if added := m.starts.add(now, start, start.Ancestors); !added {
			continue
		}
		m.dirty = true
		if p != nil && p.session.open {
			m.endSession(p)
		}
	}
}

// Ancestry returns that of this run. It takes no lock.
func (t *Table) Ancestry() Ancestry { return newAncestry(t.machine.lineage, t.machine.incarnation) }

// Starts returns the latest starts that are known of other stores. They must not be modified.
func (t *Table) Starts() []*wire.Start {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.machine.starts.since(0)
}

// HeedStarts takes another store's Starts. They are stored no later than anything that the table is told afterwards.
func (t *Table) HeedStarts(news []*wire.Start) {
	t.step(func(now instant) {
		t.machine.heedStarts(now, news)
		t.machine.flush(now)
	})
}

// AnnouncedBy returns a time beyond which support lasts only if its giver was told of the peer's present incarnation.
func (p *Peer) AnnouncedBy() time.Duration { return p.view.Load().metAt + usable - 1 }

// SettledBy returns a time by which all support that the peer's earlier incarnations gave to any store has run out.
func (p *Peer) SettledBy() time.Duration { return p.view.Load().metAt + Period }
