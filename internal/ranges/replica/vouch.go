package replica

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// A replica cannot tell that its disk is an old one, so it starts in doubt (R6). It then votes, but that counts for less (see
// ballot.go), and it follows only a leader that such votes have elected. It is vouched for once a holder that serves says so.

var (
	followedInDoubt = probe.New("leader_followed_in_doubt")
	vouchPutOff     = probe.New("vouch_waited_for_entries_in_flight")
	lostEntries     = probe.New("holder_showed_old_disk")
)

// trust is what a replica knows of its own past.
type trust struct {
	// onlyVoter is the store that was a majority by itself when it was last heard from, or zero.
	onlyVoter wire.StoreID
	vouched   atomic.Bool
	// differs says that a comparison has found its rows wrong, and asked that it has asked for a copy.
	differs, asked atomic.Bool
	// heldUp says that no leader has been known since a vote in doubt fell short of electing this replica.
	heldUp atomic.Bool
	// since is the end of the holder's log when it vouched. An earlier run may have known the ranges that split off up to there.
	since uint64
	// term is one that the replica may follow or lead though it is in doubt.
	term uint64
	// inherited says that the replica was on the disk when the store started.
	inherited bool
	// parent is what the last stop said of the range that this one has split off, or nil.
	parent *wire.StoppedReplica
}

// Inherit says that the replica was on the disk when the store started. It must be called before the replica's loop has it.
func (r *Replica) Inherit() { r.trust.inherited = true }

func (r *Replica) vouch(since uint64) {
	if !r.Vouched() {
		r.trust.since = since
		r.trust.vouched.Store(true)
	}
}

// Vouched reports whether the replica is out of doubt. It may be called on any goroutine.
func (r *Replica) Vouched() bool { return r.trust.vouched.Load() }

// Unvouched reports whether the replica has been in doubt since its store started. It may be called on any goroutine.
func (r *Replica) Unvouched() bool { return r.trust.inherited && !r.Vouched() }

// AloneInDoubt reports whether the replica is Unvouched, and its range's only voter. It may be called on any goroutine.
func (r *Replica) AloneInDoubt() bool { return r.Unvouched() && onlyVoter(r.Route().Range) }

// Admitted reports whether the range could commit with this run of the replica: it is vouched for, or all the other voters
// have checked its disk. It may be called on any goroutine.
func (r *Replica) Admitted() bool {
	d := r.Route().Range
	if onlyVoter(d) && r.env.Liveness.Inquiring() {
		return r.Vouched()
	}
	return r.Vouched() || !slices.ContainsFunc(d.Replicas, func(other *wire.Replica) bool { return other.Role != wire.Replica_LEARNER && r.unchecked(other) })
}

// Current reports whether the replica is vouched for, and no earlier run can have known a range that has yet to split off it.
func (r *Replica) Current() bool { return r.sure() && r.machine.Progress.Index >= r.trust.since }

// sure is Vouched, after a look at what the store has learnt meanwhile.
func (r *Replica) sure() bool {
	if r.Vouched() {
		return true
	}
	if r.trust.inherited && r.resumes() {
		r.vouch(0)
	}
	return r.Vouched()
}

// unchecked reports whether another replica's store has yet to check this one's disk (R4), and still could.
func (r *Replica) unchecked(other *wire.Replica) bool {
	return r.env.Liveness.YetToCheck(other.Store)
}

// follows reports whether the replica may acknowledge and back the leader of a term.
func (r *Replica) follows(term uint64) bool { return r.sure() || term == r.trust.term }

// vouchIn adds to a claim what this leader can say for a follower. The epoch shows which incarnation that is meant for.
//
// A holder has every committed entry, and its lease shows that there is no later term. Its majority must also have shut out the follower's earlier
// incarnations, of which one may run on. A leader that does not serve yet can only tell those who
// elected it that nothing which they may have forgotten stands against its term.
func (r *Replica) vouchIn(claim *wire.RangeMessage, to *wire.Replica, now time.Duration) *wire.RangeMessage {
	epoch := r.peer(to.Store).Grant().Epoch // first, or it could be that of a later incarnation
	announced := r.env.Liveness.Peer(to.Store).AnnouncedBy()
	if slices.ContainsFunc(r.desc().Replicas, func(other *wire.Replica) bool { return other.Store != to.Store && r.yetToHear(other.Store, announced) }) {
		return claim
	}
	outlived := !wide(r.desc()) || now >= r.env.Liveness.Peer(to.Store).SettledBy() // or a candidate may still count a forgotten vote
	if r.Holder() != nil && outlived && r.quorum().Vouches(now, announced) {
		claim.Epoch = epoch
		claim.Index, claim.Commit = r.group.Reach(to.Serial)
		claim.Premature = r.lead.hedged && r.group.Status().Commit < r.lead.follower(to.Serial).owed.note(epoch, claim.Index)
	} else if r.electedBy(to.Store) {
		claim.Epoch, claim.Doubtful = epoch, true
	}
	return claim
}

// owed is where a holder's log ended when it could first have vouched for a follower's epoch. An earlier run of the follower may have
// told another of entries up to there, which is an acknowledgement that the holder never saw. Those matter until it has committed them (H6).
type owed struct{ epoch, index uint64 }

func (o *owed) note(epoch, last uint64) (index uint64) {
	if o.epoch != epoch {
		*o = owed{epoch, last}
	}
	return o.index
}

// yetToHear reports whether a store that has elected this leader, or is in touch with it, may not know of a start that was announced.
// It could still make a majority with an earlier incarnation, and so could a learner once it votes.
func (r *Replica) yetToHear(store wire.StoreID, announced time.Duration) bool {
	if store == r.env.Store || r.peer(store).Grant().Until > announced {
		return false
	}
	return r.inTouch(store) || slices.ContainsFunc(r.ballot.votes, func(v vote) bool { return v.store == store })
}

// heedVoucher acts on what vouchIn put in a claim.
func (r *Replica) heedVoucher(leader *wire.Replica, claim *wire.RangeMessage) {
	switch {
	case claim.Epoch == 0 || claim.Epoch != r.peer(leader.Store).Supported() || r.sure():
	case r.awaitsVoucher() && claim.Doubtful:
		// Only a sure holder's word does without the voucher's. Its majority has stored this start, and tells each later voter.
	case claim.Doubtful:
		followedInDoubt.Hit()
		r.trust.term = max(r.trust.term, claim.Term)
	case claim.Commit <= r.env.Log.Group(r.id).LastIndex():
		if term, last := r.logEnd(); claim.Premature && (term != claim.Term || last < claim.Index) {
			vouchPutOff.Hit()
			r.trust.term = max(r.trust.term, claim.Term)
			return
		}
		r.vouch(claim.Index)
		r.backing.Answer(lease.ID{Holder: leader.Store, Term: claim.Term}, r.ceilingOf(leader.Store, claim))
	case r.group.Status().Term <= claim.Term:
		// Only the leader of a later term could have taken back what this replica acknowledged.
		lostEntries.Hit()
		r.env.Liveness.FoundOld(leader.Store)
	}
}

// ceilingOf bounds the reads that a claim's sender has served with the leave of any run of this store.
func (r *Replica) ceilingOf(leader wire.StoreID, claim *wire.RangeMessage) hlc.Timestamp {
	if claim.Permits {
		return claim.Ceiling
	}
	_, current := r.peer(leader).Ceilings()
	return current
}

// bequeath passes what is known of this replica on to that of a range which has just split off.
func (r *Replica) bequeath(right *Replica) {
	right.trust.parent = r.stopped()
	if right.trust.inherited = r.trust.inherited; r.sure() && r.machine.Progress.Index > r.trust.since {
		right.vouch(0)
		r.bequeathSeal(right)
	}
}

// Births tells which ranges began after the store did, for replicas that come as a copy since their split was skipped.
type Births struct {
	mu sync.Mutex
	// parents were each true of their range at some time in this run.
	parents []*wire.Descriptor
}

const maxParents = 1024

// noteParent is for a replica that is about to give up keys without applying the splits that took them.
func (r *Replica) noteParent() {
	if !r.Current() {
		return
	}
	b := &r.env.Births
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parents = append(b.parents[max(len(b.parents)+1-maxParents, 0):], r.desc())
}

// recent rests on this: a range's first key never changes.
func (b *Births) recent(d *wire.Descriptor) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.parents, func(parent *wire.Descriptor) bool {
		return d.Generation > parent.Generation && parent.Span().Contains(d.Start) && !bytes.Equal(d.Start, parent.Start)
	})
}

// Awaited returns the absent stores that keep a range with a replica in doubt from electing a leader, although the others are a majority.
// The one in doubt may be another, which is too far behind to know of them. It may be called on any goroutine.
func (r *Replica) Awaited() (absent []wire.StoreID) {
	d := r.Route().Range
	if r.Vouched() && !r.trust.heldUp.Load() && !r.keptApart() {
		return nil
	}
	if !lease.Majority(d, r.present) {
		return nil
	}
	for _, other := range d.Replicas {
		switch {
		case r.present(other.Store):
		case other.Role != wire.Replica_LEARNER && !r.excused(d, other.Store), onlyVoter(d) && !r.peer(other.Store).Lost():
			absent = append(absent, other.Store)
		}
	}
	return absent
}

func (r *Replica) present(store wire.StoreID) bool {
	return store == r.env.Store || r.env.Liveness.InTouch(store) && !r.peer(store).Lost()
}
