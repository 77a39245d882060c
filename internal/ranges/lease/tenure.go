package lease

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Tenure is one leader's term: who backs it, and what they say of the lease before it.
type Tenure struct {
	ID
	peers  Peers
	epochs map[wire.StoreID]uint64
	// prior is the lease that must be reported on before this one can start, if any.
	prior   ID
	reports map[wire.StoreID]Report
	// partner is the store with which the leader was elected under a seal, or zero.
	partner wire.StoreID
}

// NewTenure returns the state of a leader that was just elected.
func NewTenure(id ID, peers Peers) *Tenure {
	return &Tenure{ID: id, peers: peers, epochs: map[wire.StoreID]uint64{}}
}

// Sealed notes that the leader and one other store are decisive together, though one of them is in doubt (R14).
func (t *Tenure) Sealed(partner wire.StoreID) { t.partner = partner }

// Backed notes that a store backs this term under an epoch, and reports whether that is news.
func (t *Tenure) Backed(store wire.StoreID, epoch uint64) bool {
	news := t.epochs[store] != epoch
	t.epochs[store] = epoch
	return news
}

// Backs reports whether a store backs this term at the monotonic time now.
func (t *Tenure) Backs(store wire.StoreID, now time.Duration) bool {
	grant := t.peers(store).Grant()
	return grant.Epoch != 0 && grant.Epoch == t.epochs[store] && now < grant.Until
}

// Ask starts to collect reports on a lease that ended without a release.
func (t *Tenure) Ask(prior ID) { t.prior, t.reports = prior, map[wire.StoreID]Report{} }

// Question returns the lease on which a store's report is still wanted, or the zero ID.
func (t *Tenure) Question(store wire.StoreID) ID {
	if _, answered := t.reports[store]; answered {
		return ID{}
	}
	return t.prior
}

// Reported notes a store's report.
func (t *Tenure) Reported(store wire.StoreID, r Report) {
	if t.prior.Term != 0 && r.Lease == t.prior {
		t.reports[store] = r
	}
}

// Floor returns, once and as soon as the reports allow, a timestamp at or above every read served
// under the prior lease. Each such read was under the ceilings of a majority, which shares a store
// that remembers with any decisive set that reports (L9).
func (t *Tenure) Floor(d *wire.Descriptor) (floor hlc.Timestamp, prior ID, ok bool) {
	if t.prior.Term == 0 {
		return 0, ID{}, false
	}
	for _, r := range t.reports {
		if r.Exact {
			floor, ok = r.Ceiling, true
			break
		}
		if (!ok || r.Ceiling < floor) && t.decisiveUpTo(d, r.Ceiling) {
			floor, ok = r.Ceiling, true
		}
	}
	if !ok {
		return 0, ID{}, false
	}
	prior, t.prior, t.reports = t.prior, ID{}, nil
	return floor, prior, true
}

func (t *Tenure) decisiveUpTo(d *wire.Descriptor, ceiling hlc.Timestamp) bool {
	within := func(store wire.StoreID) bool {
		r, answered := t.reports[store]
		return answered && r.Ceiling <= ceiling
	}
	return within(t.Holder) && within(t.partner) || Decisive(d, func(store wire.StoreID) Weight {
		return WeightOf(t.peers(store), within(store), t.reports[store].Doubtful)
	})
}

// Quorum returns who backs the tenure now, for use on other goroutines.
func (t *Tenure) Quorum(d *wire.Descriptor) Quorum {
	q := Quorum{desc: d}
	for _, r := range d.Replicas {
		if epoch := t.epochs[r.Store]; epoch != 0 {
			q.backers = append(q.backers, backer{r.Store, t.peers(r.Store), epoch})
		}
	}
	return q
}

// Quorum is an unchanging list of a tenure's backers.
type Quorum struct {
	desc    *wire.Descriptor
	backers []backer
}

type backer struct {
	store wire.StoreID
	peer  Peer
	epoch uint64
}

// Cover is what a holder may do: serve until a monotonic time, at timestamps up to a ceiling.
type Cover struct {
	Until   time.Duration
	Ceiling hlc.Timestamp
}

// Allows reports whether the holder may serve at timestamp ts, at the monotonic time now.
func (c Cover) Allows(now time.Duration, ts hlc.Timestamp) bool {
	return now < c.Until && ts <= c.Ceiling
}

// Cover returns what a majority has granted so far. Only support under the epoch in which a store
// backed the tenure counts (L3, L4).
func (q Quorum) Cover() Cover {
	granted := func(store wire.StoreID) Cover {
		for _, b := range q.backers {
			if grant := b.peer.Grant(); b.store == store && grant.Epoch == b.epoch {
				return Cover{grant.Until, grant.Ceiling}
			}
		}
		return Cover{}
	}
	return Cover{
		Until:   time.Duration(reached(q.desc, func(s wire.StoreID) int64 { return int64(granted(s).Until) })),
		Ceiling: hlc.Timestamp(reached(q.desc, func(s wire.StoreID) int64 { return int64(granted(s).Ceiling) })),
	}
}

// Majority reports whether the stores for which has is true include a majority of the range.
func Majority(d *wire.Descriptor, has func(wire.StoreID) bool) bool {
	return reached(d, func(store wire.StoreID) int64 {
		if has(store) {
			return 1
		}
		return 0
	}) == 1
}

// reached returns the highest value that a majority of voters reach: both majorities while joint.
func reached(d *wire.Descriptor, value func(wire.StoreID) int64) int64 {
	half := func(own wire.Replica_Role) int64 {
		values := make([]int64, 0, 7)
		for _, r := range d.Replicas {
			if r.Role == wire.Replica_VOTER || r.Role == own {
				values = append(values, value(r.Store))
			}
		}
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	return min(half(wire.Replica_INCOMING), half(wire.Replica_OUTGOING))
}
