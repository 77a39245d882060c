package lease

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Tenure is one leader's term: who backs it, and what they say of the lease before it.
type Tenure struct {
	ID
	// Zones weighs the reports that are in doubt.
	Zones  Zones
	peers  Peers
	epochs map[wire.StoreID]uint64
	// prior is the lease that must be reported on before this one can start, if any.
	prior   ID
	reports map[wire.StoreID]Report
	// partner is the store with which the leader was elected under a seal, or zero.
	partner wire.StoreID
	// permitting is nil unless the tenure needs permits.
	permitting *permitting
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
	return within(t.Holder) && within(t.partner) || Decisive(d, t.Zones, func(store wire.StoreID) Weight {
		return WeightOf(t.peers(store), within(store), t.reports[store].Doubtful)
	})
}
