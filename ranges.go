package waybill

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Range is a part of the key space, and where it is kept.
type Range struct {
	ID   uint64
	Span Span
	// Leaseholder is the node that serves the range, or zero if none does.
	Leaseholder int
	Replicas    []int
	// Problem says why there is no leaseholder.
	Problem string
	// System is empty for users' keys. A range of the cluster's own has no Span, and this says what it holds:
	// "tables", "own_ids" or "nothing".
	System string
}

// Ranges yields the ranges that overlap a span, in key order, each as its leaseholder describes it.
func (db *DB) Ranges(ctx context.Context, s Span) iter.Seq2[Range, error] {
	return db.listRanges(ctx, s, false)
}

// UnavailableRanges yields those of [DB.Ranges] that no node serves within a few seconds. If the span is all keys,
// the cluster's own such ranges come first: see [Range.System].
func (db *DB) UnavailableRanges(ctx context.Context, s Span) iter.Seq2[Range, error] {
	return db.listRanges(ctx, s, true)
}

func (db *DB) listRanges(ctx context.Context, s Span, onlyUnavailable bool) iter.Seq2[Range, error] {
	return func(yield func(Range, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		req := &api.ListRangesRequest{From: s.From, To: s.To, OnlyUnavailable: onlyUnavailable}
		req.WithSystem = onlyUnavailable && len(s.From)+len(s.To) == 0
		// Another node would list the cluster's own ranges from their start.
		listed := map[[2]string]bool{}
		list := func(admin api.AdminClient) error {
			stream, err := admin.ListRanges(ctx, req)
			if err != nil {
				return err
			}
			for {
				r, err := stream.Recv()
				if err != nil {
					return err
				}
				place := [2]string{r.System, string(r.From)}
				switch {
				case listed[place]:
				case !yield(publicRange(r), nil) || r.System == "" && len(r.To) == 0:
					return nil
				case r.System != "":
					listed[place] = true
				default:
					req.From, req.WithSystem = r.To, false // Another node can go on from here.
				}
			}
		}
		err := db.administer(ctx, list)
		if req.WithSystem && errors.Is(err, ErrRefused) {
			req.WithSystem = false // A node of the last release knows no such field, and lists only users' ranges.
			err = db.administer(ctx, list)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			yield(Range{}, err)
		}
	}
}

func publicRange(r *api.Range) Range {
	out := Range{ID: r.Id, Leaseholder: int(r.Leaseholder), Problem: r.Problem, System: r.System}
	if r.System == "" {
		out.Span = Between(bytes.Clone(r.From), bytes.Clone(r.To))
	}
	for _, node := range r.Replicas {
		out.Replicas = append(out.Replicas, int(node))
	}
	return out
}

// Split starts a range at each key, and returns once all serve. Only [DB.Merge] removes such a bound.
// After a failure some of the splits may stand, and the call can be repeated.
func (db *DB) Split(ctx context.Context, keys ...[]byte) error {
	// The node deals the new ranges out for a third of the time that it is given, and a second try finds them made.
	const perKey, most = 20 * time.Millisecond, 2 * time.Minute
	return db.longCommand(ctx, min(time.Duration(len(keys))*perKey, most), func(ctx context.Context, admin api.AdminClient) error {
		_, err := admin.SplitRanges(ctx, &api.SplitRangesRequest{Keys: keys})
		return err
	})
}

// Merge joins the range that holds key with the next one or, if it is the last, with the one before.
// It returns once the joined range serves. It is refused while a replica of either range is away,
// an import into either is undecided, or a long transaction renews its locks in the right one.
func (db *DB) Merge(ctx context.Context, key []byte) error {
	// Naming the bound makes the call safe to repeat.
	req := &api.MergeRangesRequest{}
	for r, err := range db.Ranges(ctx, Between(key, span.Next(key))) {
		if err != nil {
			return err
		}
		if req.Bound = r.Span.To; len(req.Bound) == 0 {
			req.Bound = r.Span.From
		}
	}
	if len(req.Bound) == 0 {
		return api.Errorf(api.Code_REFUSED, "one range holds all keys, so there is nothing to merge")
	}
	return db.command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		_, err := admin.MergeRanges(ctx, req)
		return err
	})
}
