package seal

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// Neighbours is the rest of the cluster. Its methods may be called on any goroutine.
type Neighbours interface {
	// Live returns the stores that seem to be running, in order.
	Live() []wire.StoreID
	Fate(wire.StoreID) liveness.Fate
	// AskSeals has the store that a request is for answer it.
	AskSeals(context.Context, *wire.SealRequest) (*wire.SealAnswer, error)
}

// Replicas is the store's own replicas. Its methods may be called on any goroutine, and must not block.
type Replicas interface {
	// WakeAll has them look at the book again.
	WakeAll()
	// ReliedSeals returns the seals that any of them relies on.
	ReliedSeals() []*wire.Seal
}

// Book is all that one run of a store knows of seals. It is safe for concurrent use.
type Book struct {
	self       *wire.StoreRun
	live       *liveness.Table
	neighbours Neighbours
	replicas   Replicas
	stir       chan struct{}
	calls      sync.WaitGroup
	// shunned lists the absent stores of the duties that have not been lifted, or is nil.
	shunned atomic.Pointer[[]wire.StoreID]
	// parted says that farewells is not empty.
	parted atomic.Bool

	mu        sync.Mutex
	made      uint64
	offers    map[pair]*offer
	duties    map[id]*duty
	reliances map[id]*reliance
	// ended has the highest number in each series that this store must not rely on.
	ended map[series]uint64
	// farewells lists, as promised, only the stores with which this one may rely on each.
	farewells map[wire.StoreID]*wire.Farewell
	// returned has, for each store, the latest incarnation that is known to have outlived its farewells.
	returned map[wire.StoreID]uint64
	// failed has when a call to each store last did.
	failed  map[wire.StoreID]time.Duration
	tickets tickets
	leave   leave
}

// A series is the seals of one maker's run for the same two stores. Its later ones replace its earlier ones.
type series struct {
	maker       wire.StoreID
	incarnation uint64
	pair
}

type pair struct{ taker, absent wire.StoreID }

type id struct {
	series
	number uint64
}

func idOf(s *wire.Seal) id {
	return id{series{s.Maker.GetStore(), s.Maker.GetIncarnation(), pair{s.Taker.GetStore(), s.Absent}}, s.Number}
}

// NewBook returns the book of a run that has yet to take part in any range.
func NewBook(self wire.StoreID, live *liveness.Table, neighbours Neighbours, replicas Replicas) *Book {
	b := &Book{
		self: &wire.StoreRun{Store: self, Incarnation: live.Incarnation()}, live: live, neighbours: neighbours, replicas: replicas, stir: make(chan struct{}, 1),
		offers: map[pair]*offer{}, duties: map[id]*duty{}, reliances: map[id]*reliance{}, ended: map[series]uint64{},
		farewells: map[wire.StoreID]*wire.Farewell{}, returned: map[wire.StoreID]uint64{}, failed: map[wire.StoreID]time.Duration{},
	}
	for _, s := range live.SavedDuties() {
		b.bind(s)
	}
	return b
}

// Partner returns the run that is a seal's other party.
func (b *Book) Partner(s *wire.Seal) *wire.StoreRun {
	if s.Maker.GetStore() == b.self.Store {
		return s.Taker
	}
	return s.Maker
}

// Shuns reports whether this store must exchange no message of a range with another. It takes no lock.
func (b *Book) Shuns(store wire.StoreID, d *wire.Descriptor) bool {
	if shunned := b.shunned.Load(); shunned != nil && slices.Contains(*shunned, store) {
		return true
	}
	// Each end heeds both promises, since only the one that leads is sure to have a recent descriptor.
	return b.live.Promised() && (b.keepsOut(b.self.Store, d) || b.keepsOut(store, d))
}

// Quiet reports whether no store has said farewell, so that only one that is out of touch can be absent. It takes no lock.
func (b *Book) Quiet() bool { return !b.parted.Load() }

// Inherit takes a seal that the other party relies on or offers. This store may have forgotten it in a crash.
// A farewell is believed only if the note was meant for this run: an older one may be from before the leave.
// It then counts only for these two stores, since this one may have given leave together with a third, and forgotten that.
func (b *Book) Inherit(note *wire.SealNote) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if note.Relied != nil {
		b.bind(note.Relied)
	}
	for _, s := range []*wire.Seal{note.Relied, note.Offered} {
		if s.GetFarewell() != nil && note.To == b.self.Incarnation {
			parties := []wire.StoreID{s.Maker.GetStore(), s.Taker.GetStore()}
			b.hearFarewell(s.Absent, &wire.Farewell{Incarnation: s.Farewell.Incarnation, Promised: parties})
		}
	}
}

// Address names the receiver's present run in a note that does not yet name one. The farewells in the note must still stand
// after that, or a run that began since the leave could come to believe one.
func (b *Book) Address(note *wire.SealNote, to wire.StoreID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if note.To == 0 && (note.Relied == nil || b.stands(note.Relied)) {
		note.To = b.live.Peer(to).Incarnation()
	}
	if note.Offered != nil && !b.stands(note.Offered) {
		note.Offered = nil
	}
}

// reliance is a seal that some replica here has relied on.
type reliance struct {
	seal *wire.Seal
	// endorsed is the other party's latest incarnation whose earlier runs are known not to have had the seal lifted.
	endorsed uint64
	due      time.Duration
}

// Undertake takes on a seal's duty, and reports whether it has. The seal must stand, and name both parties' present runs.
func (b *Book) Undertake(s *wire.Seal) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.undertake(s)
}

func (b *Book) namesPresentRuns(s *wire.Seal) bool { return b.names(s) && b.namesPartner(s) }

// names reports whether a seal was made with this run, and namesPartner whether with the other party's present one.
func (b *Book) names(s *wire.Seal) bool { return s.Maker.Is(b.self) || s.Taker.Is(b.self) }

func (b *Book) namesPartner(s *wire.Seal) bool {
	partner := b.Partner(s)
	return partner.Incarnation == b.live.Peer(partner.Store).Incarnation()
}

func (b *Book) undertake(s *wire.Seal) bool {
	if !b.namesPresentRuns(s) || !b.stands(s) || s.Farewell == nil && b.heard(s.Absent) {
		return false
	}
	b.bind(s)
	return true
}

// Rely is Undertake for a replica that is ready to rely on the seal. It returns the copy that all replicas share, or nil.
func (b *Book) Rely(s *wire.Seal) *wire.Seal {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.undertake(s) {
		return nil
	}
	r := b.reliances[idOf(s)]
	if r == nil {
		r = &reliance{seal: s.CloneVT(), endorsed: b.Partner(s).Incarnation}
		b.reliances[idOf(s)] = r
	}
	return r.seal
}

// Standing reports whether a seal may still be relied on, and returns the other party's present incarnation if that is endorsed.
func (b *Book) Standing(s *wire.Seal) (stands bool, endorsed uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	present := b.live.Peer(b.Partner(s).Store).Incarnation()
	if !b.stands(s) {
		return false, 0
	}
	if r := b.reliances[idOf(s)]; s.Farewell != nil || r != nil && r.endorsed == present {
		return true, present
	}
	return true, 0
}

func (b *Book) stands(s *wire.Seal) bool {
	if s.Farewell != nil {
		f := b.farewellOf(s.Absent)
		return f.GetIncarnation() == s.Farewell.Incarnation && f.Covers(s.Maker.GetStore(), s.Taker.GetStore())
	}
	return s.Number > b.ended[idOf(s).series]
}

func (b *Book) end(s *wire.Seal) {
	if key := idOf(s).series; s.Number > b.ended[key] {
		b.ended[key] = s.Number
		b.Stir()
	}
}

// heard reports whether either of the two stores supports the other.
func (b *Book) heard(store wire.StoreID) bool {
	peer := b.live.Peer(store)
	return peer.Supported() != 0 || b.live.Mono() < peer.Grant().Until
}

func (b *Book) gone(store wire.StoreID) bool { return b.neighbours.Fate(store) != liveness.Member }

// Answer does what another store asks, as a keeper, a party, or one that was promised.
func (b *Book) Answer(req *wire.SealRequest) *wire.SealAnswer {
	b.mu.Lock()
	defer b.mu.Unlock()
	answer := &wire.SealAnswer{Incarnation: b.self.Incarnation}
	b.tickets.answer(b.self, req, answer)
	answer.EndRefused = len(req.End) > 0 && !speaksFor(req, b.live.Echo(req.From).GetIncarnation())
	if !answer.EndRefused {
		for _, s := range req.End {
			b.end(s)
		}
	}
	if req.Farewell != nil && req.FarewellTo == b.self.Incarnation {
		b.hearFarewell(req.From, req.Farewell)
	}
	if req.Returned > b.returned[req.From] {
		b.returned[req.From] = req.Returned
		b.Stir()
	}
	if req.Returned != 0 {
		answer.Starts = b.live.Starts()
	}
	return answer
}

// forgetEnded drops what only seals that no longer stand had need of.
func (b *Book) forgetEnded() {
	maps.DeleteFunc(b.farewells, func(store wire.StoreID, _ *wire.Farewell) bool { return b.farewellOf(store) == nil || b.gone(store) })
	b.parted.Store(len(b.farewells) > 0)
	maps.DeleteFunc(b.reliances, func(_ id, r *reliance) bool { return !b.stands(r.seal) || b.gone(r.seal.Absent) })
}
