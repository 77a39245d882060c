package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

var probeDiverged = probe.New("backup_met_lost_history")

// errDiverged says that an incremental's parent holds history that the cluster may not have.
var errDiverged = fmt.Errorf("the chain cannot be continued: %w", api.Errorf(api.Code_REFUSED, "a range lacks the record of its last link"))

// errUnwitnessed says that a range has lost the record of the link that it is asked to export for.
func errUnwitnessed() error {
	return api.Errorf(api.Code_ALREADY_EXISTS, "the range has been put back, or other backups have overtaken this one")
}

// chooseTimes gives a draft an end that all its ranges have witnessed, and raises a full link's start to the
// Oldest time that every range has.
func (r *run) chooseTimes(ctx context.Context, catalog chain.Part, draft *chainpb.Manifest) error {
	// A link that ended during a recovery would lack the rest of its revert, and its refusals of repeats (R20, X7).
	if err := r.AwaitRecovery(ctx); err != nil {
		return err
	}
	scope := chainpb.Set(draft.Scope)
	parentEnd, parentScope := draft.Start, chain.Minus(scope, chainpb.Set(draft.Introduced))
	if draft.Link == 0 {
		oldest, err := Oldest(ctx, r.DB, scope)
		if err != nil {
			return err
		}
		draft.Start = max(draft.Start, oldest)
		// A promoted standby has lost nothing of a link that it made while it was empty.
		if parentEnd, parentScope = r.lastWitnessed(catalog); parentEnd < r.ownFrom {
			parentEnd, parentScope = 0, nil
		}
	}
	now, err := r.DB.Router().Now(ctx)
	if err != nil {
		return err
	}
	if opensAtPromotion(draft) {
		now = draft.Start
	}
	end := max(now, draft.Start+1, parentEnd+1)
	r.handle.Report("recording the link in its ranges", 0, 0, "")
	r.recovered, r.sharedUntil, r.reached = 0, 0, nil
	lacking, err := r.prove(ctx, end, proofs(catalog, draft, proof{draft.Chain, parentEnd, scope, parentScope}))
	if err != nil {
		return err
	}
	present, err := r.DB.Router().AwaitRun(ctx)
	if err != nil {
		return err
	}
	draft.RunBegan, draft.SharedUntil = present.Began, r.sharedUntil
	draft.CursorProof, draft.RunEnds = r.reached.Encode(), r.runEnds(ctx, catalog, draft)
	diverged := lacking != 0
	if diverged {
		if err := r.whyDiverged(ctx, catalog); draft.Link > 0 || !errors.Is(err, errDiverged) {
			return err
		}
		// Each time has one state, and nobody may take the new chain's history for the sequel of the old one's.
		draft.Start, draft.Reason = max(draft.Start, lacking+1), reasonDiverged
		if lacking < parentEnd {
			draft.Reason = reasonUnlinked // Ranges also drop the records of chains that are long past.
		} else if err := r.tellOfLoss(ctx, end); err != nil {
			return err
		}
	}
	// The cluster would know of a link that it had made, unless it has lost that history. The link may be put back.
	if draft.Link == 0 && slices.ContainsFunc(catalog.Endless(), mayBeWitnessed) {
		if draft.Start = end; !diverged {
			draft.Reason = reasonUnknown
		}
	}
	// A feed may have given more than any link holds. When disks went back, nobody knows how far that went (F6).
	lost := min(r.recovered, end)
	if diverged {
		lost = end
	}
	if draft.End, draft.LostFrom, draft.LostUntil = end, 0, 0; lost > draft.Start {
		draft.LostFrom, draft.LostUntil = draft.Start, lost
	}
	return r.noteStateless(ctx, catalog, draft)
}

// tellOfLoss has the ranges doubt all earlier times (S11). Those outside the backup lay on the same disks, and have no other witness.
func (r *run) tellOfLoss(ctx context.Context, found hlc.Timestamp) error {
	err := r.DB.Router().Every(ctx, keys.Users, func(s span.Span) *wire.Request {
		return &wire.Request{Key: s.Start, End: s.End, Witness: &wire.Witness{End: found, LossFound: true}}
	}, func(span.Span, *wire.Response) error { return nil })
	return blameClocks(err, found)
}

// proof has the ranges of scope record a link under a chain's number, and asks those of parentScope for the record that ends at parent.
type proof struct {
	chain              uint32
	parent             hlc.Timestamp
	scope, parentScope span.Set
}

// proofs adds to a draft's own proof one for each chain that the draft will meet or overlap, and with which it must
// therefore share its history. Older chains come first, since a newer one's link makes the ranges drop their records.
func proofs(catalog chain.Part, draft *chainpb.Manifest, own proof) []proof {
	all := []proof{own}
	for _, c := range catalog {
		last := max(c.Tip().End, c.ReachEnd)
		shared := chain.Minus(c.Scope, chain.Minus(c.Scope, own.scope))
		if last == own.parent {
			shared = chain.Minus(shared, own.parentScope)
		}
		if c.Number != draft.Chain && last >= draft.Start && mayBeWitnessed(c) {
			all = append(all, proof{c.Number, last, shared, shared})
		}
	}
	slices.SortFunc(all, func(a, b proof) int { return cmp.Compare(a.chain, b.chain) })
	return all
}

// prove has a link's end witnessed, and returns the latest end whose record some range lacks, or zero.
func (r *run) prove(ctx context.Context, end hlc.Timestamp, proofs []proof) (lacking hlc.Timestamp, err error) {
	for _, p := range proofs {
		diverged, err := r.witness(ctx, &wire.Witness{End: end, Parent: p.parent, Chain: p.chain}, p.scope, p.parentScope)
		if err != nil {
			return 0, err
		}
		if diverged {
			lacking = max(lacking, p.parent)
		}
	}
	return lacking, nil
}

// Oldest returns the time from which all ranges of a scope have every state. A link has no holes, so on a promoted
// standby that is the end of the period that it left with the primary (S8).
func Oldest(ctx context.Context, db *kv.DB, scope span.Set) (oldest hlc.Timestamp, err error) {
	for _, s := range scope {
		err := db.Router().Every(ctx, s, func(s span.Span) *wire.Request {
			return &wire.Request{Key: s.Start, End: s.End, Observe: &wire.Observe{}}
		}, func(_ span.Span, resp *wire.Response) error {
			oldest = max(oldest, resp.Oldest, resp.OwnFrom)
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return oldest, nil
}

// lastWitnessed returns the end and scope of the URL's newest link, even a lost one, or zero if no range
// has been asked to witness it.
func (r *run) lastWitnessed(catalog chain.Part) (end hlc.Timestamp, scope span.Set) {
	// The cluster also records a link of the first release, if its job ended after the upgrade.
	var unwitnessed uint32
	for _, c := range catalog {
		if !mayBeWitnessed(c) {
			unwitnessed = c.Number
		}
	}
	for _, t := range tipsOf(r.published) {
		if t.End > end && t.Chain > unwitnessed {
			end, scope = t.End, chainpb.Set(t.Scope)
		}
	}
	for _, l := range catalog.Links() {
		if l.Witnessed && l.End >= end {
			end, scope = l.End, chainpb.Set(l.Scope)
		}
	}
	for _, c := range catalog {
		if c.ReachEnd > end && mayBeWitnessed(c) {
			end, scope = c.ReachEnd, c.Scope
		}
	}
	return end, scope
}

func mayBeWitnessed(c chain.Chain) bool { return len(c.Links) == 0 || c.Last().Witnessed }

// whyDiverged returns errDiverged unless a rival has made the ranges drop the parent's record.
func (r *run) whyDiverged(ctx context.Context, catalog chain.Part) error {
	if err := r.overtaken(ctx, catalog); err != nil {
		return err
	}
	probeDiverged.Hit()
	return errDiverged
}

// witnessStatuses has a link witnessed by the cluster's own tables, once its copy of the import status table has been read.
// An incremental's copy has only what is new, and so needs the proof as much as its versions do.
func (r *run) witnessStatuses(ctx context.Context, catalog chain.Part, link *chainpb.Manifest) error {
	tables := span.Set{keys.Systems}
	diverged, err := r.witness(ctx, &wire.Witness{End: link.End, Parent: link.Start, Chain: link.Chain}, tables, tables)
	if err == nil && diverged && link.Link > 0 {
		return r.whyDiverged(ctx, catalog)
	}
	return err
}

// witness has a link recorded by the ranges of a scope, and reports whether any of those in the parent's scope
// lacks the parent's record (B10).
func (r *run) witness(ctx context.Context, link *wire.Witness, scope, parentScope span.Set) (diverged bool, err error) {
	url := fnv.New64a()
	url.Write([]byte(identity(r.location)))
	link.Url, link.RacingSince = url.Sum64(), r.racingSince
	if link.UnneededBefore, err = r.unneededBefore(ctx, link.End); err != nil {
		return false, err
	}
	added := chain.Minus(scope, parentScope)
	for _, s := range slices.Concat(chain.Minus(scope, added), added) {
		err := r.DB.Router().Every(ctx, s, func(s span.Span) *wire.Request {
			return &wire.Request{Key: s.Start, End: s.End, Witness: link}
		}, func(_ span.Span, resp *wire.Response) error {
			r.recovered = max(r.recovered, resp.Recovered)
			r.sharedUntil = max(r.sharedUntil, resp.SharedUntil)
			r.reached.Add(resp.Reached...)
			diverged = diverged || resp.Diverged && !chain.Overlaps(added, s)
			return nil
		})
		if err != nil {
			return false, blameClocks(err, link.End)
		}
	}
	return diverged, nil
}

// noteRivals looks at the URL's running backups, before the chain is read. Any link that this job does not find
// there is thus by one of these or a later one, and ends after the oldest of them began.
func (r *run) noteRivals(ctx context.Context) error {
	running, err := job.Active(ctx, r.DB, kind)
	running = slices.DeleteFunc(running, func(record *wire.JobRecord) bool {
		location, ok := locationOf(record)
		return !ok || identity(location) != identity(r.location)
	})
	r.rivals, r.racingSince = max(r.rivals, len(running)-1), hlc.Max
	for _, record := range running {
		r.racingSince = min(r.racingSince, record.Job.Created)
	}
	return err
}

// unneededBefore returns a time before which only links of released URLs end. A first backup that is still
// running has no record yet, and is given as long as its history is held.
func (r *run) unneededBefore(ctx context.Context, now hlc.Timestamp) (hlc.Timestamp, error) {
	held, err := Protections(ctx, r.DB)
	before := now - min(now, uint64(MaxHold))
	for _, p := range held {
		before = min(before, p.End)
	}
	return before, err
}
