package waybill

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
)

func (a *Archive) plan(asOf Timestamp, s *Span) (*chainpb.Plan, error) {
	want, err := chain.Wanted(s.message())
	if err != nil {
		return nil, err
	}
	return a.catalog.PlanState(uint64(asOf), want)
}

// Get returns a key's row as of a time, or ErrNotFound. It fetches only the blocks that may hold the key.
func (a *Archive) Get(ctx context.Context, asOf Timestamp, key []byte) (Row, error) {
	if err := checkArchivedKey(key); err != nil {
		return Row{}, err
	}
	plan, err := a.plan(asOf, &Span{From: key, To: append(bytes.Clone(key), 0)})
	if err != nil {
		return Row{}, err
	}
	row, err := archive.Get(ctx, a.store, plan)
	if row == nil {
		return Row{}, cmp.Or(err, error(api.Errorf(api.Code_NOT_FOUND, "key %q not found", key)))
	}
	row.Import, row.Author = 0, nil // as in a live read
	return *archivedRow(row), nil
}

// Scan yields the rows of a span as of a time, in key order. It ends after an error.
func (a *Archive) Scan(ctx context.Context, asOf Timestamp, s *Span) iter.Seq2[Row, error] {
	plan, err := a.plan(asOf, s)
	return archivedRows(archive.State(ctx, a.store, plan), err)
}

// History yields a key's versions up to a time, newest first, as far back as the backup has no gap. If it has the key
// from before that gap too, the last item is [ErrNotCovered].
func (a *Archive) History(ctx context.Context, asOf Timestamp, key []byte) iter.Seq2[Row, error] {
	return archivedRows(archive.History(ctx, a.store, a.catalog, keys.User(key), uint64(asOf)), checkArchivedKey(key))
}

func checkArchivedKey(key []byte) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return api.Errorf(api.Code_INVALID, "a key of %d bytes is outside the limit of 1 to %d bytes", len(key), MaxKeyBytes)
	}
	return nil
}

// archivedRows yields entries as rows or, if it is not nil, only failure.
func archivedRows(entries iter.Seq2[rows.Entry, error], failure error) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if failure != nil {
			yield(Row{}, failure)
			return
		}
		for e, err := range entries {
			if err != nil {
				yield(Row{}, err)
			} else if !yield(*archivedRow(&e), nil) {
				return
			}
		}
	}
}

func archivedRow(e *rows.Entry) *Row {
	if e == nil {
		return nil
	}
	return &Row{Key: bytes.Clone(keys.Bare(e.Key)), Value: bytes.Clone(e.Value), Timestamp: Timestamp(e.Timestamp), Deleted: e.Deleted, Import: JobID(e.Import), Author: string(e.Author)}
}

// Fingerprint returns what DB.Fingerprint returned for the span as of that time.
func (a *Archive) Fingerprint(ctx context.Context, asOf Timestamp, s *Span) (Fingerprint, error) {
	const unitBytes, merges = 64 << 20, 4
	plan, err := a.plan(asOf, s)
	if err != nil {
		return Fingerprint{}, err
	}
	units, err := archive.Units(ctx, a.store, plan, unitBytes)
	if err != nil {
		return Fingerprint{}, err
	}
	var mu sync.Mutex
	var total fingerprint.Sum
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(merges)
	for _, unit := range units {
		group.Go(func() error {
			var sum fingerprint.Sum
			for e, err := range archive.State(ctx, a.store, chain.Clip(plan, unit.Span)) {
				if err != nil {
					return err
				}
				sum.Add(keys.Bare(e.Key), e.Value)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Merge(sum)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Fingerprint{}, err
	}
	return Fingerprint{Rows: total.Rows, Sum: total.String()}, nil
}

// Change is a key whose value differs between two times. The row is nil on a side where it is absent.
type Change struct {
	Key           []byte
	Before, After *Row
}

// Diff yields, in key order, what differs between a span's states at two times. It ends after an error.
func (a *Archive) Diff(ctx context.Context, since, until Timestamp, s *Span) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		before, after, err := a.diffPlans(since, until, s)
		if err != nil {
			yield(Change{}, err)
			return
		}
		for c, err := range archive.Diff(ctx, a.store, before, after) {
			change := Change{Before: archivedRow(c.Before), After: archivedRow(c.After)}
			if err == nil {
				change.Key = bytes.Clone(cmp.Or(change.After, change.Before).Key)
			}
			if !yield(change, err) {
				return
			}
		}
	}
}

// diffPlans plans both times for the same keys, although they may lie in chains of different scope.
func (a *Archive) diffPlans(since, until Timestamp, s *Span) (before, after *chainpb.Plan, err error) {
	if after, err = a.plan(until, s); err != nil {
		return nil, nil, err
	}
	if before, err = a.catalog.PlanState(uint64(since), chainpb.Set(after.Spans)); err != nil {
		return nil, nil, err
	}
	if before.AsOf > after.AsOf {
		return nil, nil, api.Errorf(api.Code_INVALID, "a diff's start, %d, lies after its end, %d", before.AsOf, after.AsOf)
	}
	return before, after, nil
}
