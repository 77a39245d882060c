package restore

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// A standby is a restore that never ends. This file has the life of its job: the start, the following, and the promotion.

const (
	// pollEvery spaces a standby's looks for its next link, and for an order.
	pollEvery = 250 * time.Millisecond
	// retryAfter spaces its tries after a failure.
	retryAfter = 2 * time.Second
	// stretchPatience is how long one of those waits out an outage. The next goes on from its checkpoint, so little is lost.
	stretchPatience = 10 * time.Second
)

var (
	errOrdered = errors.New("an order to promote has come, or has ended")
	// errPromoted ends a job whose record a recovery has taken back to before its end (S9).
	errPromoted = errors.New("the cluster has been promoted")
)

// standbyRunner is the job.Runner for standbys.
type standbyRunner struct{ Config }

// standby is one owner's work on a standby. Its run restores one stretch of the chain after another.
type standby struct {
	*run
	// rejoin is that of the job's order, or nil.
	rejoin *api.Rejoin
	// published says that all ranges show the checkpoint's complete time.
	published bool
	// careful makes stretches one link long after a failure, so that the standby stops at the last good time.
	careful bool
	// wentBack is when this owner last did goBack.
	wentBack time.Time
	// toldScopeFrom is the last addition of keys that it has told the ranges of.
	toldScopeFrom hlc.Timestamp
	savedAt       time.Time
	// unsettled is the last attempt that is over, unless it is settled: seen to have left no word that stops the primary.
	unsettled, settled uint64
	// passed names the files of the chains before the standby's own, as they were when it last was at the backup's end.
	passed []chain.File
}

func (r standbyRunner) open(h *job.Handle) (*standby, error) {
	var req api.StartStandbyRequest
	saved := &wire.RestoreCheckpoint{}
	err := errors.Join(req.UnmarshalVT(h.Spec()), saved.UnmarshalVT(h.Checkpoint()))
	return &standby{run: &run{Config: r.Config, handle: h, req: &api.StartRestoreRequest{Url: req.Url}, saved: saved}, rejoin: req.Rejoin}, err
}

func (r standbyRunner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	s, err := r.open(h)
	if err == nil && s.saved.Standby == nil {
		err = s.begin(ctx)
	}
	if err != nil {
		return nil, err
	}
	// From here on the job has taken effect, so it waits out any failure.
	if s.saved.Standby.GivingUp != nil {
		if err := s.insist(ctx, s.giveUp); err != nil {
			return nil, err
		}
	}
	for !s.saved.Standby.Promoting {
		if err := s.heed(ctx); errors.Is(err, errPromoted) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	for _, step := range []func(context.Context) error{s.rewind, s.openForWrites} {
		if err := s.insist(ctx, step); err != nil {
			return nil, err
		}
	}
	return nil, s.insist(ctx, func(ctx context.Context) error { return s.end(ctx, s.saved.Standby.Applied) })
}

// insist repeats some work until it succeeds, or the job is no longer this owner's.
func (s *standby) insist(ctx context.Context, work func(context.Context) error) error {
	for {
		if err := work(ctx); err == nil || s.note(ctx, err) != nil || !pace.Sleep(ctx, pollEvery) {
			return err
		}
	}
}

// Storage implements job.StorageUser.
func (standbyRunner) Storage(h *job.Handle) (*wire.TryStorageRequest, error) {
	var req api.StartStandbyRequest
	err := req.UnmarshalVT(h.Spec())
	return &wire.TryStorageRequest{Url: req.Url}, err
}

// Undo gives the ranges back if none has a version yet.
func (r standbyRunner) Undo(ctx context.Context, h *job.Handle) error {
	s, err := r.open(h)
	if err != nil {
		return err
	}
	if s.saved.Standby != nil {
		return job.ErrTookEffect
	}
	if s.rejoin != nil {
		return s.undoRejoin(ctx)
	}
	var claimed bool
	if err := r.EditPolicy(ctx, func(p *wire.Policy) error {
		claimed = p.GetStandby().GetJob() == h.ID() && Following(p)
		if s.mayClaim(p) {
			p.Standby = &wire.StandbyPolicy{Job: h.ID(), Created: h.Created(), Ended: true} // A claim may still be on its way.
		}
		return nil
	}); err != nil || !claimed {
		return err
	}
	return s.end(ctx, 0)
}

// begin takes the cluster for the job, if it is empty and the backup can be followed and may fit.
func (s *standby) begin(ctx context.Context) error {
	if s.rejoin != nil {
		return s.beginRejoin(ctx)
	}
	catalog, err := s.readWhole(ctx, s.req.Url)
	if err != nil {
		return err
	}
	first, err := catalog.FirstStretch()
	if err != nil {
		return err
	}
	if err := s.claim(ctx, first.Plan); err != nil {
		return err
	}
	if err := s.tell(ctx, keys.BackedUp, &wire.ImportStep{Step: wire.ImportStep_FOLLOW}); err != nil {
		return err
	}
	s.introduce(ctx, first.Link.Cluster, first.Link.Key)
	s.saved.Standby = &wire.StandbyCheckpoint{}
	return s.checkpoint(ctx)
}

// claim names the job in the policy. FOLLOW is the check that counts: the one here keeps a start by mistake from refusing live writes.
func (s *standby) claim(ctx context.Context, first *chainpb.Plan) error {
	p, err := s.ReadPolicy(ctx)
	if err != nil {
		return err
	}
	if !Following(p) {
		for row, err := range s.DB.Scan(ctx, keys.Users, kv.ScanOptions{Limit: 1, KeysOnly: true}) {
			if err != nil {
				return err
			}
			return api.Errorf(api.Code_ALREADY_EXISTS, "a standby needs an empty cluster, and this one has the key %q. "+
				"An old primary or a drilled standby can follow again with --rejoin", keys.Bare(row.Key))
		}
		// Any other trouble is left to the load, which waits until it is mended.
		if err := s.checkRoom(ctx, "the standby's backup", first); api.HasCode(err, api.Code_DISK_FULL) {
			return err
		}
	}
	return s.EditPolicy(ctx, func(p *wire.Policy) error {
		if s.mayClaim(p) {
			p.Standby = &wire.StandbyPolicy{Job: s.handle.ID(), Created: s.handle.Created(), Url: s.req.Url}
		} else if p.Standby.Job != s.handle.ID() || p.Standby.Ended {
			return errClaimed(p)
		}
		return nil
	})
}

func errClaimed(p *wire.Policy) error {
	return api.Errorf(api.Code_ALREADY_EXISTS, "job %d has made this cluster a standby already: see 'waybill standby status'", p.Standby.Job)
}

// mayClaim reports whether all jobs that the policy has named came before this one, and were undone.
func (s *standby) mayClaim(p *wire.Policy) bool {
	return p.Standby == nil || p.Standby.Ended && p.Standby.Promoted == 0 && p.Standby.Created < s.handle.Created()
}

// heed goes one stretch further, or closes the standby for a promotion. It fails only if the job is over, or no longer this owner's.
func (s *standby) heed(ctx context.Context) error {
	order, err := s.pendingOrder(ctx)
	var ready bool
	var fence *chainpb.Word
	if err == nil {
		err = s.unlessOrdered(retry.WithPatience(ctx, stretchPatience), order, func(ctx context.Context) (err error) {
			if order == nil {
				stranded := s.settleWords(ctx)
				return cmp.Or(s.handle.PassOrFail(ctx, s.keepUp(ctx)), stranded)
			}
			ready, err = s.approach(ctx, order.PromoteStandbyRequest)
			if ready {
				fence, err = s.agree(ctx, order)
				ready = err == nil
			}
			return err
		})
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, errPromoted), job.Passes(err):
		return err
	case errors.Is(err, errOrdered), errors.Is(err, errInterrupted):
		return nil
	case ready:
		s.saved.Standby.Promoting, s.saved.Standby.Obeyed, s.saved.Standby.Problem = true, order.PromoteStandbyRequest, nil
		s.saved.Standby.Fence = fence
		// The primary's clocks may have been ahead of this one (S8).
		s.saved.Standby.OwnFrom = hlc.Add(s.DB.Router().Time(), hlc.MaxOffset)
		return s.checkpoint(ctx)
	case err != nil && order != nil:
		s.refuse(ctx, order, err)
		return nil
	}
	if failure := s.note(ctx, err); failure != nil || err == nil {
		return failure
	}
	_ = s.unlessOrdered(ctx, nil, func(ctx context.Context) error {
		pace.Sleep(ctx, retryAfter)
		return nil
	})
	return nil
}

// approach does the next thing that an order needs, and reports whether the standby may now take over at its applied time.
func (s *standby) approach(ctx context.Context, order *api.PromoteStandbyRequest) (ready bool, err error) {
	if order.AsApplied {
		// A range that refuses the last stretch may still have all before it.
		if err := s.publish(ctx); err != nil && !api.HasCode(err, api.Code_REFUSED) {
			return false, err
		}
		if s.saved.Standby.Applied == 0 {
			return false, api.Errorf(api.Code_REFUSED, "the standby is still loading its backup, and has no time to take over at")
		}
		return true, nil
	}
	// The order was read before the catalog is, so this end has every link that was published by then.
	moved, err := s.applyMore(ctx)
	if err != nil {
		return false, err
	}
	if moved || len(order.Expect) == 0 {
		return !moved, nil
	}
	err = s.checkTerms(ctx, s.req.Url, order, s.saved.Standby.Applied)
	return err == nil, err
}

// applyMore is advance for an order.
func (s *standby) applyMore(ctx context.Context) (moved bool, err error) {
	moved, err = s.advance(ctx)
	if err = s.handle.PassOrFail(ctx, err); err != nil && !job.Passes(err) {
		err = api.Errorf(api.Code_REFUSED, "the backup cannot be applied to its end: %v. To take over without the rest, use --as-applied", err)
	}
	return moved, err
}

// note keeps the outcome of the last try for users to see. It also saves now and then, which shows that the job ends no nodes.
func (s *standby) note(ctx context.Context, failure error) error {
	if failure != nil {
		retry.WatcherOf(ctx).Failed(failure)
	}
	problem := storable(failure)
	if problem.GetMessage() == s.saved.Standby.Problem.GetMessage() && time.Since(s.savedAt) < time.Minute {
		return nil
	}
	s.saved.Standby.Problem = problem
	return s.checkpoint(ctx)
}

func (s *standby) checkpoint(ctx context.Context) error {
	s.savedAt = time.Now()
	return s.save(ctx, s.saved)
}

// rewind readies the ranges to be ordinary ones at the applied time. No range serves a later time while another has half of a
// stretch, and none takes a write while another would refuse to be read at its time (S5).
func (s *standby) rewind(ctx context.Context) error {
	s.handle.Report("promoting", 0, 0, "")
	at := s.saved.Standby.Applied
	for _, step := range []wire.ImportStep_Step{wire.ImportStep_REWIND, wire.ImportStep_RELEASE} {
		if err := s.tell(ctx, keys.BackedUp, &wire.ImportStep{
			Step: step, Timestamp: at, OwnFrom: s.saved.Standby.OwnFrom,
			Mirrored: wireSpans(s.saved.Standby.Scope), MirroredFrom: s.saved.Standby.ScopeFrom, Widened: wireSpans(s.saved.Standby.Widened),
		}); err != nil {
			return err
		}
	}
	return nil
}

// end lets the ranges take writes again. The range that tells nodes whether they are a standby's comes first.
func (s *standby) end(ctx context.Context, promoted uint64) error {
	for _, part := range []span.Span{span.Key(keys.BackedUp.Start), keys.BackedUp} {
		if err := s.tell(ctx, part, &wire.ImportStep{Step: wire.ImportStep_END, Timestamp: promoted}); err != nil {
			return err
		}
	}
	err := s.EditPolicy(ctx, func(p *wire.Policy) error {
		if p.GetStandby().GetJob() == s.handle.ID() {
			p.Standby.Ended, p.Standby.Promoted, p.Standby.Obeyed = true, promoted, s.saved.Standby.GetObeyed()
			p.Standby.Fence, p.Standby.Place = s.saved.Standby.GetFence(), s.saved.Standby.CloneVT()
		}
		return nil
	})
	if store, failure := s.Blobs(ctx, s.req.Url); err == nil && failure == nil {
		if promoted != 0 && s.saved.Standby.Fence == nil && s.saved.Standby.Obeyed.GetMode() != api.PromoteStandbyRequest_DRILL {
			archive.NotePromotion(ctx, store, &chainpb.Promotion{Cluster: s.DB.Router().Cluster(), AsOf: promoted})
		}
		archive.Unpin(ctx, store, s.handle.ID())
	}
	return err
}

func (s *standby) tell(ctx context.Context, part span.Span, step *wire.ImportStep) error {
	step.Import, step.Created = s.handle.ID(), s.handle.Created()
	return s.Protocol.Tell(ctx, part, step)
}

func wireSpans(parts []*chainpb.Span) (spans []*wire.Span) {
	for _, part := range parts {
		spans = append(spans, wire.NewSpan(part.Span()))
	}
	return spans
}

// follower returns how far the standby has come, as package chain needs it.
func (s *standby) follower() chain.Follower { return followerAt(s.saved.Standby) }

func followerAt(at *wire.StandbyCheckpoint) chain.Follower {
	return chain.Follower{At: at.Complete, Scope: chainpb.Set(at.Scope), Cluster: at.Cluster, Key: at.Key, Reached: at.Reached}
}
