package replica

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// While a voter is absent, the holder offers the other one a seal (package seal). Each relies on it once both have all that the
// absent one helped with: its entries, and its ceilings. If one of the two then crashes, the other can endorse it (R14).

var (
	sealTaken        = probe.New("range_relies_on_seal")
	electedUnderSeal = probe.New("elected_under_seal")
)

type sealing struct {
	// relied may be nil, or no longer stand. It may be read on any goroutine.
	relied atomic.Pointer[wire.Seal]
	// since is where the log ended when the replica came to rely on that.
	since uint64
	// earlier is what it relied on before, until it has applied up to since. The splits on the way there are older than relied.
	// It may be read on any goroutine.
	earlier      atomic.Pointer[wire.Seal]
	earlierSince uint64
	// endorsedBy has said that it endorses this run, so a campaign may succeed.
	endorsedBy wire.StoreID
	// changed is where the log ended when a voter became a learner. Until the log is longer, that one may not know, and can be elected.
	changed uint64
}

// takeUp changes the seal that is relied on, in a log that has been applied up to one index and ends at another.
func (s *sealing) takeUp(seal *wire.Seal, applied, end uint64) {
	if s.relied.Load() == seal {
		return
	}
	if s.earlier.Load() == nil && applied < end {
		s.earlier.Store(s.relied.Load())
		s.earlierSince = s.since
	}
	s.relied.Store(seal)
	s.since = end
}

func (s *sealing) noteApplied(index uint64) {
	if s.earlier.Load() != nil && index >= s.since {
		s.earlier.Store(nil)
	}
}

// olderThan returns a seal that was relied on before the log had an entry, or nil.
func (s *sealing) olderThan(index uint64) *wire.Seal {
	switch {
	case index > s.since:
		return s.relied.Load()
	case index > s.earlierSince:
		return s.earlier.Load()
	}
	return nil
}

func (s *sealing) drop() {
	s.relied.Store(nil)
	s.earlier.Store(nil)
}

// ReliedSeals returns the seals that the replica has need of, or nil in their place. It may be called on any goroutine.
func (r *Replica) ReliedSeals() [2]*wire.Seal {
	return [...]*wire.Seal{r.sealing.relied.Load(), r.sealing.earlier.Load()}
}

// offer is the seal that a leader wants its follower to rely on.
type offer struct {
	seal *wire.Seal
	// end and ceiling bound what the absent store can have acknowledged and granted in this term.
	end      uint64
	ceiling  hlc.Timestamp
	accepted bool
	sends    repeat
}

// trio returns a range's voters, if it has three and is not changing them, or else nil.
func trio(d *wire.Descriptor) (voters []wire.StoreID) {
	for _, r := range d.Replicas {
		if r.Role != wire.Replica_LEARNER {
			voters = append(voters, r.Store)
		}
	}
	if len(voters) != 3 || d.Joint() {
		return nil
	}
	slices.Sort(voters)
	return voters
}

// reconsiderSeal acts on a new descriptor.
func (r *Replica) reconsiderSeal(old, d *wire.Descriptor) {
	if !slices.Equal(trio(old), trio(d)) {
		r.sealing.drop()
	}
	if slices.ContainsFunc(old.Replicas, func(was *wire.Replica) bool { return was.Role == wire.Replica_OUTGOING }) {
		r.sealing.changed = r.group.LastIndex()
	}
}

// fits reports whether a seal is for the range's present voters.
func (r *Replica) fits(s *wire.Seal) bool {
	stores := []wire.StoreID{s.GetMaker().GetStore(), s.GetTaker().GetStore(), s.GetAbsent()}
	slices.Sort(stores)
	return slices.Equal(stores, trio(r.desc()))
}

// shuns reports whether the replica must exchange no message with a store (R15, R16).
func (r *Replica) shuns(store wire.StoreID) bool {
	return r.env.Seals.Shuns(store, r.currentShape().desc)
}

// keptApart reports whether the range has no holder, and the replica must shun one that is present, or whether it leads
// and has no majority that it may work with. It may be called on any goroutine.
func (r *Replica) keptApart() bool {
	route := r.Route()
	shunned := func(store wire.StoreID) bool { return store != r.env.Store && r.env.Seals.Shuns(store, route.Range) }
	if route.Holder == r.env.Store {
		return !lease.Majority(route.Range, func(store wire.StoreID) bool { return r.present(store) && !shunned(store) })
	}
	return route.Holder == 0 && slices.ContainsFunc(route.Range.Replicas, func(other *wire.Replica) bool { return r.present(other.Store) && shunned(other.Store) })
}

// Unsealed reports whether the replica could yet come to rely on a store's farewell, perhaps after an election or the end of
// a change of voters. It may be called on any goroutine.
func (r *Replica) Unsealed(absent wire.StoreID, farewell *wire.Farewell) bool {
	d := r.Route().Range
	votes := func(store wire.StoreID) bool {
		m := d.ReplicaOn(store)
		return m != nil && m.Role != wire.Replica_LEARNER
	}
	party := func(store wire.StoreID) bool { return slices.Contains(farewell.Promised, store) && r.present(store) }
	switch {
	case !votes(absent) || !votes(r.env.Store) || !lease.Majority(d, party):
		return false
	case !d.Joint() && (trio(d) == nil || r.sealing.relied.Load().GetFarewell().GetIncarnation() == farewell.Incarnation):
		return false
	}
	return !r.env.Leftover(d)
}

// wantedSeal returns the store's seal for this range, if it has one.
func (r *Replica) wantedSeal() *wire.Seal {
	if r.env.Seals.Quiet() && !slices.ContainsFunc(r.desc().Replicas, func(other *wire.Replica) bool { return !r.inTouch(other.Store) }) {
		return nil
	}
	if r.group.LastIndex() <= r.sealing.changed {
		return nil
	}
	others := slices.DeleteFunc(trio(r.desc()), func(store wire.StoreID) bool { return store == r.env.Store })
	for i, taker := range others {
		if len(others) == 2 && r.inTouch(taker) {
			if s := r.env.Seals.Offer(taker, others[1-i]); s != nil {
				return s
			}
		}
	}
	return nil
}

// offerSeal is for a holder. It returns when it should next be called.
func (r *Replica) offerSeal(h *holder.Holder, now time.Duration) (due time.Duration) {
	o, s := &r.lead.offer, r.wantedSeal()
	if s != o.seal {
		*o = (offer{})
		if s == nil || !r.env.Seals.Undertake(s) {
			return Never
		}
		// From here on the absent store adds nothing, so what it has added can be read.
		r.lead.Backed(s.Absent, 0)
		h.SetQuorum(r.quorum())
		*o = offer{seal: s, end: r.group.LastIndex(), ceiling: r.peer(s.Absent).Grant().Ceiling}
	}
	if s == nil || o.accepted {
		return Never
	}
	taker := r.desc().ReplicaOn(s.Taker.Store)
	if _, acknowledged := r.group.Reach(taker.Serial); acknowledged < o.end || !r.hasGranted(r.env.Store, o.ceiling) {
		return now
	}
	if now >= o.sends.due {
		o.sends.sent(now)
		r.tell(taker, &wire.RangeMessage{Kind: wire.RangeMessage_SEAL, Term: r.lead.Term, Index: o.end, Ceiling: o.ceiling, Seal: &wire.SealNote{Offered: s}})
	}
	return o.sends.due
}

// hasGranted reports whether this store's report on a holder's lease will be no lower than a ceiling (L9).
func (r *Replica) hasGranted(holder wire.StoreID, ceiling hlc.Timestamp) bool {
	_, granted := r.peer(holder).Ceilings()
	return granted >= ceiling
}

// acceptSeal answers an offer.
func (r *Replica) acceptSeal(leader *wire.Replica, m *wire.RangeMessage) {
	backed, bound := r.backing.Bound()
	follows := bound && backed == lease.ID{Holder: leader.Store, Term: m.Term} && r.group.Status().Term == m.Term
	fit := follows && r.Vouched() && r.group.LastIndex() >= m.Index && r.hasGranted(leader.Store, m.Ceiling)
	if !fit {
		return
	}
	if relied := r.rely(m.Seal.GetOffered()); relied {
		r.tell(leader, &wire.RangeMessage{Kind: wire.RangeMessage_SEALED, Term: m.Term, Seal: &wire.SealNote{Offered: r.sealing.relied.Load()}})
	}
}

func (r *Replica) sealAccepted(m *wire.RangeMessage) {
	if lead := r.lead; lead != nil && m.Term == lead.Term && lead.offer.seal != nil && lead.offer.seal.Is(m.Seal.GetOffered()) {
		lead.offer.accepted = r.rely(lead.offer.seal)
	}
}

func (r *Replica) rely(s *wire.Seal) bool {
	if !r.fits(s) {
		return false
	}
	s = r.env.Seals.Rely(s)
	if s != nil {
		sealTaken.Hit()
		r.sealing.takeUp(s, r.machine.Progress.Index, r.group.LastIndex())
	}
	return s != nil
}

// bequeathSeal lets a range that has just split off rely on a seal of its parent that is older than the split. The absent store has then had no part in it.
func (r *Replica) bequeathSeal(right *Replica) {
	right.sealing.relied.Store(r.sealing.olderThan(r.machine.Progress.Index))
}

// standingSeal returns the seal that the replica relies on with a store, if any, and the incarnation of that store which it endorses.
func (r *Replica) standingSeal(partner wire.StoreID) (s *wire.Seal, endorsed uint64) {
	s = r.sealing.relied.Load()
	if s == nil || r.env.Seals.Partner(s).Store != partner {
		return nil, 0
	}
	stands, endorsed := r.env.Seals.Standing(s)
	switch {
	case !stands:
		r.sealing.relied.Store(nil)
		return nil, 0
	case r.machine.Progress.Index < r.group.Status().Commit || r.votersMayChange() || !r.fits(s):
		// A seal does not bind a new voter, which can lead the partner and the absent store once the first step has committed.
		return s, 0
	}
	return s, endorsed
}

// votersMayChange reports whether the log has a change of voters that is yet to apply, or cannot say.
func (r *Replica) votersMayChange() bool {
	log := r.env.Log.Group(r.id)
	next, end := r.machine.Progress.Index+1, log.LastIndex()+1
	if next >= end {
		return false
	}
	entries, err := log.Entries(next, end, math.MaxUint64)
	return err != nil || uint64(len(entries)) < end-next || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool {
		if e.GetType() == raftpb.EntryNormal {
			return false
		}
		c, err := consensus.Decode(raftlog.Entry{Type: e.GetType(), Data: e.Data})
		return err != nil || !slices.Equal(trio(c.State.Range), trio(r.desc()))
	})
}

// carrySeal adds the seal to any message that could help to end its receiver's doubt, so that a restarted party has the duty first.
func (r *Replica) carrySeal(to wire.StoreID, m *wire.RangeMessage) {
	if m.Kind == wire.RangeMessage_RAFT && (r.sealing.relied.Load() == nil || consensus.PurposeOf(m) == consensus.Replication) {
		return
	}
	if s, endorsed := r.standingSeal(to); s != nil {
		m.Seal = &wire.SealNote{To: endorsed, Relied: s, Endorsed: endorsed != 0, Offered: m.Seal.GetOffered()}
		m.Seal.LastTerm, m.Seal.LastIndex = r.logEnd()
	}
	if m.Seal != nil {
		r.env.Seals.Address(m.Seal, to)
	}
}

func (r *Replica) heedSeal(from wire.StoreID, note *wire.SealNote) {
	r.env.Seals.Inherit(note)
	if r.endorsesThisRun(note) {
		r.sealing.endorsedBy = from
	}
}

func (r *Replica) endorsesThisRun(note *wire.SealNote) bool {
	return note.GetEndorsed() && note.To == r.env.Liveness.Incarnation()
}

// sealedWith reports whether a store's vote and this replica's own are decisive, because one of the two endorses the other.
func (r *Replica) sealedWith(voter wire.StoreID, vote *wire.RangeMessage) bool {
	if _, endorsed := r.standingSeal(voter); endorsed != 0 || !r.endorsesThisRun(vote.Seal) {
		return endorsed != 0
	}
	// The vote may answer an earlier run, whose log was longer.
	term, index := r.logEnd()
	return cmp.Or(cmp.Compare(term, vote.Seal.LastTerm), cmp.Compare(index, vote.Seal.LastIndex)) >= 0
}

func (r *Replica) logEnd() (term, index uint64) {
	log := r.env.Log.Group(r.id)
	index = log.LastIndex()
	term, _ = log.Term(index) // The last entry's is always known.
	return term, index
}
