package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Get returns the row of a plan's one key, or nil if it has none. It asks the newest link first, and
// twice as many older ones each time, so it reads few blocks beyond the link that decides.
func Get(ctx context.Context, src pack.Source, plan *chainpb.Plan) (row *rows.Entry, err error) {
	err = OrOriginals(plan, func(plan *chainpb.Plan) error {
		for rest, n := plan.Layers, 1; len(rest) > 0; rest, n = rest[n:], min(2*n, parallelReads, len(rest)-n) {
			for e, err := range visible(ctx, src, &chainpb.Plan{AsOf: plan.AsOf, Ledger: plan.Ledger, Layers: rest[:n]}) {
				if err == nil && !e.Deleted {
					row = &e // stays valid, since nothing more is read
				}
				return err
			}
		}
		return nil
	})
	return row, err
}

// History yields a key's versions up to a time, newest first, deletions included. It goes back as far
// as the backup covers the key without a gap, and ends with the version that stood at that point. If the backup
// has the key from before that gap too, it then fails with NOT_COVERED.
func History(ctx context.Context, src pack.Source, catalog chain.Catalog, key []byte, asOf hlc.Timestamp) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		if err := history(ctx, src, catalog, span.Set{span.Key(key)}, asOf, yield); err != nil {
			yield(rows.Entry{}, err)
		}
	}
}

// history follows one plan down to the introduction that it starts from, and then plans for that moment.
func history(ctx context.Context, src pack.Source, catalog chain.Catalog, key span.Set, asOf hlc.Timestamp, yield func(rows.Entry, error) bool) error {
	for last := hlc.Max; ; {
		plan, err := catalog.Plan(asOf, key)
		if err != nil {
			return err
		}
		plan = chain.Unmerged(plan)
		floor := plan.Layers[len(plan.Layers)-1].Start
		oldest := floor == asOf
		for e, err := range visible(ctx, src, plan) {
			if err != nil {
				return err
			}
			if e.Timestamp <= floor && !oldest {
				break
			}
			// A resent ingest can leave an import's row twice.
			if e.Timestamp < last && !yield(e, nil) {
				return nil
			}
			if last = e.Timestamp; oldest {
				break
			}
		}
		if oldest {
			return whyNoEarlier(catalog, key, floor)
		}
		asOf = floor
	}
}

// whyNoEarlier fails unless the backup has never had a key from before a time, or has let that expire.
func whyNoEarlier(catalog chain.Catalog, key span.Set, at hlc.Timestamp) error {
	if at == 0 {
		return nil
	}
	// The state at the time itself has just been read, whatever a note says of its link.
	if cover, why := catalog.Cover(key, 0, at-1); cover == chain.Damaged {
		return fmt.Errorf("the key's history is whole only from %s: %w", hlc.Format(at), why)
	}
	// The versions before a gap may be of a history that the cluster has lost.
	windows := catalog.Windows(key)
	for _, w := range slices.Backward(windows) {
		if w.End < at {
			err := api.Errorf(api.Code_NOT_COVERED, "the key's history is whole only from %s: before that the backup has a gap, or the cluster "+
				"lost writes; ask as of %d for the versions from before then", hlc.Format(at), w.End)
			err.Windows = windows
			return err
		}
	}
	return nil
}

// Change is a key whose row differs between two states. An absent side is nil. It is valid until the next.
type Change struct{ Before, After *rows.Entry }

// Diff yields, in key order, what differs between the states that two plans give.
func Diff(ctx context.Context, src pack.Source, since, until *chainpb.Plan) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		if err := diff(State(ctx, src, since), State(ctx, src, until), yield); err != nil {
			yield(Change{}, err)
		}
	}
}

func diff(since, until iter.Seq2[rows.Entry, error], yield func(Change, error) bool) error {
	nextOld, stopOld := iter.Pull2(since)
	defer stopOld()
	nextNew, stopNew := iter.Pull2(until)
	defer stopNew()
	var failure error
	pull := func(next func() (rows.Entry, error, bool)) *rows.Entry {
		e, err, ok := next()
		if failure = errors.Join(failure, err); !ok {
			return nil
		}
		return &e
	}
	for before, after := pull(nextOld), pull(nextNew); failure == nil && (before != nil || after != nil); {
		var change Change
		if after == nil || before != nil && bytes.Compare(before.Key, after.Key) <= 0 {
			change.Before = before
		}
		if before == nil || after != nil && bytes.Compare(after.Key, before.Key) <= 0 {
			change.After = after
		}
		same := change.Before != nil && change.After != nil && bytes.Equal(before.Value, after.Value)
		if !same && !yield(change, nil) {
			return nil
		}
		if change.Before != nil {
			before = pull(nextOld)
		}
		if change.After != nil {
			after = pull(nextNew)
		}
	}
	return failure
}
