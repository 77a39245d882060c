package restore

import (
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// This file has what becomes of a restore of all keys whose cluster stops its writes while the job deletes later outcomes (X6).
// The job goes on if the stop is lifted. If the cluster rejoins instead, the job ends, and the rejoin deletes what is left.

// phaseAwaitsWrites is that of such a job. A rejoin does not wait for it.
const phaseAwaitsWrites = "waiting for the cluster to take writes"

// untilRejoin is a restore's runner that takes no step after its cluster has rejoined.
type untilRejoin struct{ runner }

func (r untilRejoin) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	if h.Irrevocable() {
		if err := r.checkNotRejoined(ctx, h); err != nil {
			return nil, err
		}
	}
	return r.runner.Run(ctx, h)
}

// checkNotRejoined ends a job that has committed, if the cluster has rejoined since it began.
func (c Config) checkNotRejoined(ctx context.Context, h *job.Handle) error {
	p, err := c.ReadPolicy(ctx)
	if named := p.GetStandby(); named.GetRejoin() != nil && named.Created > h.Created() {
		return job.Partial("the restore had committed when the cluster rejoined as a standby, and its rows stay only if the new primary has them")
	}
	return err
}

func (r *run) dropOnceWritable(ctx context.Context, anchors [][]byte, before hlc.Timestamp) error {
	for {
		err := r.drop(ctx, anchors, before)
		if !api.HasCode(err, api.Code_READ_ONLY) {
			return err
		}
		r.handle.Report(phaseAwaitsWrites, 0, 0, "")
		retry.WatcherOf(ctx).Failed(err)
		if err := cmp.Or(pace.Wait(ctx, retryAfter), r.checkNotRejoined(ctx, r.handle)); err != nil {
			return err
		}
	}
}

// endReplacedOutcomes deletes, in an old primary, the outcomes that its last restore of all keys had yet to delete at the shared time.
// Its standby has ended those at the restore's commit, so no link of the new primary's deletes them.
func (s *standby) endReplacedOutcomes(ctx context.Context, shared hlc.Timestamp) error {
	if s.saved.Standby.Complete == shared {
		return nil // It was a standby at that time, and made no restore.
	}
	listed, _, err := s.Protocol.Outcomes(ctx, 0)
	replaced := lastReplacement(&chainpb.Plan{Ledger: listed, AsOf: shared})
	if err != nil || replaced == 0 {
		return err
	}
	w := s.Protocol.NewMirror(ctx, s.handle.ID(), shared+1)
	for row, failure := range s.ownRows(ctx, keys.Txns, shared) {
		err = failure
		if err == nil && row.Timestamp < replaced {
			err = w.Mirror(rows.Entry{Key: row.Key, Timestamp: shared + 1, Deleted: true})
		}
		if err != nil {
			break
		}
	}
	_, closeErr := w.Close()
	return cmp.Or(err, closeErr)
}
