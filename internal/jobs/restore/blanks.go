package restore

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

// This file tells the ranges of the periods that have no state (S11).
//
// A restore brings no past. A cluster that stood empty until it got another's rows would call those absent at times when they
// existed, so it refuses the times at which it stood empty. Any other past is the cluster's own, and stays.

const (
	// lookBytes is small, since the first row settles the matter in a cluster that has any.
	lookBytes = 64 << 10
	// lookTries allows for a collection that passes the oldest time just after that was asked for.
	lookTries = 5
)

var errHasRows = errors.New("the cluster has rows")

// noteEmpty finds since when the cluster has been empty. It follows the reservation, and comes before the rows that it would have to pass over.
func (r *run) noteEmpty(ctx context.Context, plan *chainpb.Plan) (err error) {
	if r.req.DryRun || r.sharedFrom(plan) == 0 || r.saved.Empty != nil || len(r.saved.Done) > 0 {
		return nil
	}
	for range lookTries {
		if r.saved.Empty, err = r.emptyPeriod(ctx); !api.HasCode(err, api.Code_NOT_COVERED) {
			break
		}
	}
	return err
}

// emptyPeriod returns the time from the last deletion to the present, or nil if there is a live row. It reaches back no further than the history.
func (r *run) emptyPeriod(ctx context.Context) (*chainpb.Reverted, error) {
	oldest, err := backup.Oldest(ctx, r.DB, span.Set{keys.Users})
	if err != nil {
		return nil, err
	}
	now, err := r.DB.Router().Now(ctx)
	if err != nil {
		return nil, err
	}
	period := &chainpb.Reverted{After: max(oldest, 1) - 1, Until: now + 1, BeforeFill: true}
	var last []byte
	err = r.eachVersion(ctx, keys.Users, &wire.Export{Start: oldest, End: now, Introduce: true}, func(v rows.Entry) error {
		if bytes.Equal(v.Key, last) {
			return nil
		}
		if !v.Deleted {
			return errHasRows
		}
		last, period.After = bytes.Clone(v.Key), max(period.After, v.Timestamp)
		return nil
	})
	if errors.Is(err, errHasRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return period, nil
}

// eachVersion goes by key, and gives each key's newest version first.
func (r *run) eachVersion(ctx context.Context, of span.Span, export *wire.Export, visit func(rows.Entry) error) error {
	export.MaxBytes = lookBytes
	return r.DB.Router().Each(ctx, of, 1, func(span.Span) *wire.Request { return &wire.Request{Export: export.CloneVT()} },
		func(_ span.Span, page *wire.Response) error {
			for v, err := range rows.All(page.Block) {
				if err == nil {
					err = visit(v)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
}

// closeEmpty follows the commit. The period goes on until then, unless keys beside the target have been written meanwhile.
func (r *run) closeEmpty(ctx context.Context, committed hlc.Timestamp) error {
	if r.saved.Empty == nil {
		return nil
	}
	period := r.saved.Empty.CloneVT()
	period.Until = committed
	for _, beside := range (span.Set{r.target()}).Gaps(keys.Users) {
		since := &wire.Export{Start: min(r.saved.Empty.Until, committed) - 1, End: committed - 1}
		err := r.eachVersion(ctx, beside, since, func(rows.Entry) error { return errHasRows })
		if errors.Is(err, errHasRows) || api.HasCode(err, api.Code_NOT_COVERED) {
			period.Until = since.Start + 1
		} else if err != nil {
			return err
		}
	}
	if err := backup.NoteFill(ctx, r.DB, period); err != nil {
		return err
	}
	// A restore must not fail for an unfinished upgrade.
	if has, err := r.Has(ctx, protocol.Blanks); !has {
		return err
	}
	return r.tellBlanks(ctx, period)
}

// passOnBlanks has a standby refuse what its backup does, before any range serves the stretch's times. Each owner also tells of
// the chain's earlier periods, which an earlier release may have passed over.
func (r *run) passOnBlanks(ctx context.Context, next *chain.Stretch) error {
	fresh := slices.ContainsFunc(next.Reverted, func(p *chainpb.Reverted) bool { return p.Until > next.Since })
	if !fresh && len(next.Reverted) == r.toldBlanks {
		return nil
	}
	has, err := r.Has(ctx, protocol.Blanks)
	switch {
	case has:
		if err = r.tellBlanks(ctx, next.Reverted...); err == nil {
			r.toldBlanks = len(next.Reverted)
		}
	case fresh && err == nil:
		err = api.Errorf(api.Code_REFUSED, "%v has times that the primary refuses, and this cluster can refuse them too only at protocol 7: "+
			"upgrade all its nodes, and run 'waybill upgrade finish'", next.Link.ID())
	}
	return err
}

func (r *run) tellBlanks(ctx context.Context, periods ...*chainpb.Reverted) error {
	step := &wire.ImportStep{Import: r.handle.ID(), Step: wire.ImportStep_BLANK}
	for _, p := range periods {
		blank := &wire.Blank{After: p.After, Until: p.Until, Cause: wire.Blank_REVERTED}
		if p.BeforeFill {
			blank.Cause = wire.Blank_BEFORE_FILL
		}
		step.Blanks = append(step.Blanks, blank)
	}
	return r.Protocol.Tell(ctx, keys.Users, step)
}
