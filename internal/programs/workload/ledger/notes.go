package ledger

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// roundEvery is how often the shares swap notes. A read must see what a share on another machine had been told a round or two before.
	roundEvery = 50 * time.Millisecond
	// A round costs each share a packet to every other, so with many shares it takes this long for each.
	roundPerShare = 3 * time.Millisecond
	// recentSlots is several times the shipments that one share writes or reads in two rounds.
	recentSlots = 1 << 16
)

// Note tells the share that keeps a shipment's record about a request.
type Note struct {
	Kind               noteKind
	Shipment, Version  uint32
	Attempt, Parent    uint32
	Depot, ParentDepot uint16
	// Value is the timestamp of a version that was confirmed, or the round in which a read began.
	Value uint64
	// At is no earlier than a confirmation, or no later than the start of a read.
	At Moment
}

type noteKind uint8

const (
	noteRead noteKind = iota
	noteConfirmed
	noteOffered
	noteRefused
)

// Notes is what one share sends another in a round.
type Notes struct {
	Offers, Others []Note
	// Last says that the sender will have no more.
	Last bool
}

// floor is how fresh a request's read must be. The zero value allows anything.
type floor struct {
	// version is the newest that this share knew of when the request began.
	version uint32
	// round is the one then under way. The versions that any share confirmed in earlier ones count too.
	round uint32
	// began is when it did. So do all versions that this machine had confirmed by then.
	began Moment
}

// floorNow returns the floor of a request that begins now.
func (l *Ledger) floorNow(shipment uint32) floor {
	if l.mail == nil {
		return floor{version: l.history(shipment).version()}
	}
	f := floor{round: l.mail.round.Load(), began: clock.notAfterNow()}
	if recent := l.mail.recent[shipment%recentSlots].Load(); uint32(recent>>32) == shipment {
		f.version = uint32(recent)
	}
	return f
}

// noteRead has a read judged against what the other shares knew.
func (l *Ledger) noteRead(shipment, version uint32, f floor) {
	if f.round != 0 {
		l.note(Note{Kind: noteRead, Shipment: shipment, Version: version, Value: uint64(f.round), At: f.began})
	}
}

// noteConfirmed records that the store has called a version committed, in a reply or by showing it.
func (l *Ledger) noteConfirmed(shipment, version uint32, by writer, timestamp uint64) {
	var at Moment
	if l.mail != nil {
		at = clock.notBeforeNow()
		l.mail.remember(shipment, version)
	}
	l.note(Note{Kind: noteConfirmed, Shipment: shipment, Version: version, Attempt: by.attempt, Depot: by.depot, Value: timestamp, At: at})
}

// offer announces an attempt before the store can see it.
func (l *Ledger) offer(shipment, version uint32, parent writer, depot uint16) offer {
	attempt := l.attempts.Add(1)%uint64((1<<32-1)/l.share.Of)*uint64(l.share.Of) + uint64(l.share.Index) + 1
	o := offer{version: version, writer: writer{attempt: uint32(attempt), depot: depot}, parent: parent}
	l.note(Note{Kind: noteOffered, Shipment: shipment, Version: version, Attempt: o.attempt, Depot: depot, Parent: parent.attempt, ParentDepot: parent.depot})
	return o
}

// conclude records an attempt's outcome.
func (l *Ledger) conclude(shipment uint32, o offer, committed bool, timestamp uint64) {
	if committed {
		l.noteConfirmed(shipment, o.version, o.writer, timestamp)
	} else {
		l.note(Note{Kind: noteRefused, Shipment: shipment, Version: o.version, Attempt: o.attempt, Depot: o.depot})
	}
}

// note enters a note at once in a lone process, and otherwise in the next round.
func (l *Ledger) note(n Note) {
	if l.mail == nil {
		l.enter(n, 0)
	} else {
		l.mail.boxes[l.keeper(n.Shipment)].add(n)
	}
}

// enter judges a note about one of this share's shipments, which was sent in a round.
func (l *Ledger) enter(n Note, round uint32) {
	by := writer{attempt: n.Attempt, depot: n.Depot}
	switch n.Kind {
	case noteRead:
		if l.history(n.Shipment).knownBefore(n.Version+1, uint32(n.Value), n.At) {
			l.judge("read", n.Shipment, fmt.Errorf("stale read: got version %d, but a later one was committed before the request began", n.Version))
		}
	case noteConfirmed:
		l.judge("record", n.Shipment, l.history(n.Shipment).confirm(n.Version, by, n.Value, report{round, n.At}))
	case noteOffered:
		l.history(n.Shipment).offer(offer{version: n.Version, writer: by, parent: writer{attempt: n.Parent, depot: n.ParentDepot}})
	case noteRefused:
		l.judge("refused commit", n.Shipment, l.history(n.Shipment).withdraw(offer{version: n.Version, writer: by}))
	}
}

// mail carries notes between the shares of a run, in rounds. A round ends nowhere before every share has
// sent its notes for it, which orders events across processes without any clock.
type mail struct {
	boxes []box // by the share that they are for
	round atomic.Uint32
	// recent has shipment<<32 | version for the versions that this share has confirmed lately, which their keepers have yet to hear of.
	recent [recentSlots]atomic.Uint64
	// held has the last round's notes. The offer of a version may come one round after another share's read of it.
	held []Notes
	// reads are those of the round before. A share that was told of a version earlier may have noted it a round later.
	reads []Note
}

// enterHeld enters the notes of a round, and then judges the reads of the one before.
func (l *Ledger) enterHeld(round uint32) {
	p := l.mail
	reads := make([]Note, 0, len(p.reads))
	for _, notes := range p.held {
		for _, n := range notes.Others {
			if n.Kind == noteRead {
				reads = append(reads, n)
			} else {
				l.enter(n, round)
			}
		}
	}
	for _, n := range p.reads {
		l.enter(n, round)
	}
	p.held, p.reads = nil, reads
}

type box struct {
	mu    sync.Mutex
	notes Notes
}

func newMail(shares uint32) *mail {
	p := &mail{boxes: make([]box, shares)}
	p.round.Store(1)
	return p
}

func (b *box) add(n Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n.Kind == noteOffered {
		b.notes.Offers = append(b.notes.Offers, n)
	} else {
		b.notes.Others = append(b.notes.Others, n)
	}
}

func (p *mail) remember(shipment, version uint32) {
	slot, next := &p.recent[shipment%recentSlots], uint64(shipment)<<32|uint64(version)
	for {
		if old := slot.Load(); uint32(old>>32) == shipment && old >= next || slot.CompareAndSwap(old, next) {
			return
		}
	}
}

// collect empties the boxes.
func (p *mail) collect(last bool) []Notes {
	out := make([]Notes, len(p.boxes))
	for i := range p.boxes {
		b := &p.boxes[i]
		b.mu.Lock()
		out[i] = b.notes
		b.notes = Notes{Offers: make([]Note, 0, len(out[i].Offers)*5/4), Others: make([]Note, 0, len(out[i].Others)*5/4)}
		b.mu.Unlock()
		out[i].Last = last
	}
	return out
}

// receive ends a round, and reports whether it was the last for all shares.
func (l *Ledger) receive(in []Notes) (last bool) {
	round := l.mail.round.Add(1) - 1
	last = true
	for _, notes := range in {
		last = last && notes.Last
		for _, n := range notes.Offers {
			l.enter(n, round)
		}
	}
	l.enterHeld(round - 1)
	if l.mail.held = in; last {
		l.enterHeld(round)
		l.enterHeld(round + 1)
	}
	return last
}

// Confer swaps notes with the other shares until finish is called, which waits until they have all done so. The
// record is then complete. All shares call it before their traffic, and finish after [Ledger.Settle].
//
// swap gives each share its notes, and returns what each has for this one. If it fails, fail is told.
func (l *Ledger) Confer(swap func([]Notes) ([]Notes, error), fail func(error)) (finish func() error) {
	if l.mail == nil {
		return func() error { return nil }
	}
	var finishing atomic.Bool
	ended := make(chan error, 1)
	go func() {
		defer close(ended)
		for ticks := time.Tick(max(roundEvery, roundPerShare*time.Duration(l.share.Of))); ; <-ticks {
			in, err := swap(l.mail.collect(finishing.Load()))
			if err != nil {
				ended <- errors.Join(errors.New("the clients could not complete their record"), err)
				fail(err)
				return
			}
			if l.receive(in) {
				return
			}
		}
	}()
	return sync.OnceValue(func() error {
		finishing.Store(true)
		return <-ended
	})
}
