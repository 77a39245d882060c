package lease

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// Peer is the support between this store and another, or itself.
type Peer interface {
	Grant() liveness.Grant
	Supported() uint64
	Ceilings() (ended, current hlc.Timestamp)
	Lost() bool
}

// Peers finds a Peer by its store.
type Peers func(wire.StoreID) Peer

// ID names a lease.
type ID struct {
	Holder wire.StoreID
	Term   uint64
}

// Report bounds the reads that were served under a lease.
type Report struct {
	Lease   ID
	Ceiling hlc.Timestamp
	// Exact means that Ceiling is the holder's own high-water mark, which needs no majority.
	Exact bool
	// Doubtful means that the store which reports may have forgotten what it granted (R6).
	Doubtful bool
}

type promise struct {
	ID
	epoch uint64
}

// Backing is what one replica has promised to its range's leaders. It lives in memory only: a
// restart ends every epoch, and the store then sits out one support period (L3).
type Backing struct {
	peers   Peers
	current promise
	// first holds, for each store, the first term that was backed in its latest epoch.
	first []promise
	// over is the highest term whose lease is known to have ended, and latest the highest that has been backed.
	over, latest uint64
	// summaries are the latest first. The log's last lease record need not be the last leader's.
	summaries [3]Report
	// permitted is the last lease that has said it needs permits, with a bound on the reads that it had allowed by then.
	permitted Report
	// revoked are the last that this replica has revoked, the latest first, with bounds on the reads that it allowed them.
	revoked [2]Report
	// skipped is the last terms that it has gone past without backing them.
	skipped struct{ after, before uint64 }
	// voucher is the lease whose holder took it out of doubt.
	voucher Report
}

// NewBacking returns the state of a replica that has promised nothing.
func NewBacking(peers Peers) Backing { return Backing{peers: peers} }

// Bound returns the lease that the replica backs, if any. While it does, it must neither vote nor
// campaign (L2).
func (b *Backing) Bound() (ID, bool) {
	p := b.current
	return p.ID, p.Term > b.over && b.peers(p.Holder).Supported() == p.epoch
}

// Back promises to back a leader, and returns the support epoch that the promise lasts for. It
// returns zero if the leader has no support, or while another store's lease is still backed: the
// ceiling granted to that one could yet rise, so no report on it would be final.
func (b *Backing) Back(leader ID) uint64 {
	if bound, ok := b.Bound(); ok && (bound.Holder != leader.Holder || bound.Term > leader.Term) {
		return 0
	}
	epoch := b.peers(leader.Holder).Supported()
	if epoch == 0 || leader.Term <= b.over {
		return 0
	}
	b.current, b.latest = promise{leader, epoch}, max(b.latest, leader.Term)
	b.skipped.before = min(b.skipped.before, leader.Term)
	for i := range b.revoked {
		if b.revoked[i].Lease == leader {
			b.revoked[i] = Report{}
		}
	}
	i := slices.IndexFunc(b.first, func(p promise) bool { return p.Holder == leader.Holder })
	if i < 0 {
		b.first = append(b.first, b.current)
	} else if b.first[i].epoch != epoch {
		b.first[i] = b.current
	}
	return epoch
}

// Permits notes that a lease counts this replica's backing only together with a permit, and that it may have served up to
// a ceiling without one, or with one that an earlier run of this store gave (L14).
func (b *Backing) Permits(id ID, ceiling hlc.Timestamp) {
	if b.permitted.Lease != id {
		b.permitted = Report{Lease: id}
	}
	b.permitted.Ceiling = max(b.permitted.Ceiling, ceiling)
}

// Revocable reports whether the replica backs a lease, and that has said it needs permits.
func (b *Backing) Revocable(id ID) bool {
	bound, ok := b.Bound()
	return ok && bound == id && b.permitted.Lease == id
}

// Revoke ends a revocable backing, if revoke does so for its epoch and says up to when permits were given. The lease can be backed
// anew, since no election may follow, and its holder may never hear of this.
func (b *Backing) Revoke(revoke func(epoch, term uint64) (ceiling hlc.Timestamp, ok bool)) (ok bool) {
	p := b.current
	if !b.Revocable(p.ID) {
		return false
	}
	ceiling, ok := revoke(p.epoch, p.Term)
	if ok {
		// An earlier run may have given permits after the claim was sent. All were under the ceilings of its support.
		ended, _ := b.peers(p.Holder).Ceilings()
		b.current, ceiling = promise{}, max(ceiling, ended)
		b.revoked = [...]Report{{Lease: p.ID, Ceiling: max(ceiling, b.permitted.Ceiling)}, b.revoked[0]}
	}
	return ok
}

// Revoked reports whether the replica has lately revoked a lease.
func (b *Backing) Revoked(id ID) bool {
	return id.Term != 0 && slices.ContainsFunc(b.revoked[:], func(r Report) bool { return r.Lease == id })
}

// Disowns is for a replica that is out of doubt. It reports whether the replica has no part left in a lease, and can do better than
// to report its support's ceiling. One that has backed only earlier terms since it started has allowed that lease nothing.
func (b *Backing) Disowns(id ID) bool {
	return b.Revoked(id) || id.Term <= b.over || b.latest != 0 && b.latest < id.Term
}

// SkipTo is for a replica that is out of doubt, and about to back a term. It has no part in the leases since the last that it backed.
func (b *Backing) SkipTo(term uint64) {
	if b.latest != 0 && b.latest+1 < term {
		b.skipped.after, b.skipped.before = b.latest, term
	}
}

// Answer makes the replica answer for all that a lease may have served up to a ceiling. Its holder has vouched for the replica,
// whose reports now count for what an earlier run has forgotten (L14).
func (b *Backing) Answer(id ID, ceiling hlc.Timestamp) {
	b.voucher = Report{Lease: id, Ceiling: ceiling}
}

// Released notes that a store has stopped serving for good in a term and all before it (L10).
// That ends only its own lease: another store may yet lead a term in between.
func (b *Backing) Released(by ID) {
	if b.current.Holder == by.Holder && b.current.Term <= by.Term {
		b.over = max(b.over, b.current.Term)
	}
}

// Superseded notes that all leases before term have ended, as a lease record of that term proves, or
// an election for it that the last holder ordered.
func (b *Backing) Superseded(term uint64) { b.over = max(b.over, term-1) }

// Summarised notes the high-water mark of a lease that has ended. It is zero if the leader never served.
func (b *Backing) Summarised(id ID, summary hlc.Timestamp) {
	if id.Term > b.Summary().Lease.Term {
		copy(b.summaries[1:], b.summaries[:])
		b.summaries[0] = Report{Lease: id, Ceiling: summary, Exact: true}
	}
}

// Summary returns the latest high-water mark that was noted.
func (b *Backing) Summary() Report { return b.summaries[0] }

// Report bounds the reads that this replica allowed under an earlier lease (L9). It is final only
// after Back has accepted a later leader.
func (b *Backing) Report(prior ID) Report {
	for _, summary := range b.summaries {
		if summary.Lease == prior {
			return summary
		}
	}
	report := b.reportBySupport(prior)
	for _, revoked := range b.revoked {
		if revoked.Lease == prior {
			report.Ceiling = min(report.Ceiling, revoked.Ceiling)
		}
	}
	if b.skipped.after < prior.Term && prior.Term < b.skipped.before {
		report.Ceiling = 0
	}
	if b.voucher.Lease == prior {
		report.Ceiling = max(report.Ceiling, b.voucher.Ceiling)
	}
	return report
}

func (b *Backing) reportBySupport(prior ID) Report {
	peer := b.peers(prior.Holder)
	// The epoch is read first: if it has ended by then, the ended ceiling covers all of it.
	epoch := peer.Supported()
	ended, current := peer.Ceilings()
	for _, p := range b.first {
		if p.Holder == prior.Holder && p.epoch == epoch && p.Term <= prior.Term {
			return Report{Lease: prior, Ceiling: current}
		}
	}
	return Report{Lease: prior, Ceiling: ended}
}
