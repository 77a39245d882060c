package archive

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probeFellBack = probe.New("merged_link_damaged")

// State yields, in key order, the rows that are live at the plan's time. Their timestamps say when
// they appeared, and they carry no import's tag. A row is valid until the next. It ends after an error.
func State(ctx context.Context, src pack.Source, plan *chainpb.Plan) iter.Seq2[rows.Entry, error] {
	return StateInSheets(ctx, src, plan, nil)
}

// StateInSheets is State for a caller that can use stored sheets. Unless it is nil, take is offered each sheet with a fingerprint whose
// live rows are the state's next. If it returns true, those are not yielded.
func StateInSheets(ctx context.Context, src pack.Source, plan *chainpb.Plan, take func(*sheet.Sheet) bool) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		var decided []byte
		whole := func(s *sheet.Sheet) bool {
			if take == nil || bytes.Equal(s.Key(0), decided) || !hasAppeared(s, plan) || !take(s) {
				return false
			}
			decided = append(decided[:0], s.LastKey()...)
			return true
		}
		err := OrOriginals(plan, func(plan *chainpb.Plan) error {
			if decided != nil {
				plan = chain.Clip(plan, span.Span{Start: span.Next(decided), End: keys.Users.End})
			}
			return mergeSheets(ctx, src, plan, whole, func(e *rows.Entry, appeared hlc.Timestamp) bool {
				if appeared > plan.AsOf || bytes.Equal(e.Key, decided) {
					return true
				}
				decided = append(decided[:0], e.Key...)
				return e.Deleted || yield(rows.Entry{Key: e.Key, Value: e.Value, Timestamp: appeared, Author: e.Author}, nil)
			})
		})
		if err != nil {
			yield(rows.Entry{}, err)
		}
	}
}

// hasAppeared reports whether all of a sheet's versions count at a plan's time, by the same guard as any one of them (B7).
func hasAppeared(s *sheet.Sheet, plan *chainpb.Plan) bool {
	for _, id := range s.Imports {
		if appeared, err := chain.Statuses(plan.Ledger).VisibleFrom(&rows.Entry{Import: id, Timestamp: s.Newest}); err != nil || appeared > plan.AsOf {
			return false
		}
	}
	return s.Newest <= plan.AsOf
}

// OrOriginals calls read with a plan and, if that meets damage, with the plan that uses no merged link.
func OrOriginals(plan *chainpb.Plan, read func(*chainpb.Plan) error) error {
	err := read(plan)
	if len(plan.Originals) > 0 && api.HasCode(err, api.Code_DAMAGED) {
		probeFellBack.Hit()
		return read(chain.Unmerged(plan))
	}
	return err
}

// Compact gives w the versions of a plan that can still count at its time or later: each key's deciding
// version, and any above it whose import may yet commit. A deciding deletion is needed only to hide the
// links below the plan's, so it is dropped at the bottom of the chain.
func Compact(ctx context.Context, src pack.Source, plan *chainpb.Plan, bottom bool, w *pack.Writer) error {
	var decided []byte
	var failure error
	err := merge(ctx, src, plan, func(e *rows.Entry, appeared hlc.Timestamp) bool {
		if bytes.Equal(e.Key, decided) {
			return true
		}
		if appeared <= plan.AsOf {
			if decided = append(decided[:0], e.Key...); e.Deleted && bottom {
				return true
			}
		}
		failure = w.Add(ctx, *e)
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// ReadAll reads and checks every version of a plan.
func ReadAll(ctx context.Context, src pack.Source, plan *chainpb.Plan) error {
	return merge(ctx, src, plan, func(*rows.Entry, hlc.Timestamp) bool { return true })
}

// visible yields the versions that had appeared by the plan's time, in key order and newest first.
func visible(ctx context.Context, src pack.Source, plan *chainpb.Plan) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		err := merge(ctx, src, plan, func(e *rows.Entry, appeared hlc.Timestamp) bool {
			return appeared > plan.AsOf || yield(rows.Entry{Key: e.Key, Value: e.Value, Timestamp: appeared, Deleted: e.Deleted, Import: e.Import, Attributes: e.Attributes, Author: e.Author}, nil)
		})
		if err != nil {
			yield(rows.Entry{}, err)
		}
	}
}

// merge visits the versions of all of a plan's layers at once, in key order and newest first, until
// visit returns false. There are no partial merges in which a deletion could be lost.
func merge(ctx context.Context, src pack.Source, plan *chainpb.Plan, visit func(e *rows.Entry, appeared hlc.Timestamp) bool) error {
	return mergeSheets(ctx, src, plan, nil, visit)
}

// mergeSheets is merge, and offers whole each sheet with a fingerprint among whose keys no other layer has one. It passes over those that are taken.
func mergeSheets(ctx context.Context, src pack.Source, plan *chainpb.Plan, whole func(*sheet.Sheet) bool, visit func(e *rows.Entry, appeared hlc.Timestamp) bool) error {
	readers := openReaders(ctx, src, plan.Layers)
	defer func() {
		for _, r := range readers {
			r.Close()
		}
	}()
	firsts := make([][]byte, len(readers))
	for i, r := range readers {
		if r.Next() {
			firsts[i] = r.Entry.Key
		} else if r.Err() != nil {
			return r.Err()
		}
	}
	// Layers cover separate times and the newest comes first, which is how the tournament breaks ties.
	statuses, order := chain.Statuses(plan.Ledger), newTournament(firsts)
	for i, more := order.winner(); more; i, more = order.winner() {
		r, shared := readers[i], math.MaxInt
		if s := r.Sheet(); s != nil && whole != nil && order.leadsThrough(s.LastKey()) && whole(s) {
			r.SkipSheet()
			shared = keys.Shared(s.Key(0), s.LastKey())
		} else if appeared, err := statuses.VisibleFrom(&r.Entry); err != nil || !visit(&r.Entry, appeared) {
			return err
		}
		switch {
		case r.Next():
			order.replace(r.Entry.Key, min(shared, r.Shared))
		case r.Err() != nil:
			return r.Err()
		default:
			order.replace(nil, 0)
		}
	}
	return nil
}

// Weight returns the uncompressed size of the links that layers come from.
func Weight(layers []*chainpb.Layer) (weight uint64) {
	for _, layer := range layers {
		weight += chainpb.Weight(layer.Root)
	}
	return weight
}
