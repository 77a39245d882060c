package frombackup

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// A page takes no more rows once it has pageBytes, of which each row has rowBytes beside its key and value.
	pageBytes, rowBytes = 1 << 20, 32
	// A scan that wants no more than fewRows starts with a small window, however long it has taken so far.
	fewRows = 1000
)

func (s *Store) get(ctx context.Context, v *view, req *wire.Request) (*wire.Response, error) {
	plan, err := v.plan(req.Get.Timestamp, span.Set{span.Key(req.Key)})
	if err != nil {
		return nil, err
	}
	if err := s.gets.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.gets.Release(1)
	row, err := s.cache.Get(ctx, plan)
	// A get of several keys takes the highest Oldest for its time, so that is one which the backup covers.
	resp := &wire.Response{Timestamp: plan.AsOf, Oldest: plan.AsOf}
	if row != nil {
		resp.Rows = []*wire.Row{{Value: row.Value, Timestamp: row.Timestamp}}
	}
	return resp, err
}

// covers answers a refresh over no time, by which a client asks whether it could read some keys as of then.
func covers(v *view, req *wire.Request) (*wire.Response, error) {
	wanted := span.Key(req.Key)
	if len(req.End) > 0 {
		wanted = req.Span().Intersect(keys.Users)
	}
	if _, err := v.plan(req.Refresh.To, span.NewSet(wanted)); err != nil {
		return nil, err
	}
	return &wire.Response{}, nil
}

func (s *Store) scan(ctx context.Context, v *view, req *wire.Request) (*wire.Response, error) {
	scan, wanted := req.Scan, req.Span().Intersect(keys.Users)
	plan, err := v.plan(scan.Timestamp, span.NewSet(wanted))
	if err != nil {
		return nil, err
	}
	resp := &wire.Response{Timestamp: plan.AsOf, Bound: keys.All.End}
	if scan.Reverse {
		resp.Bound = keys.All.Start
	}
	w, err := s.firstRows(ctx, plan, wanted, scan)
	if err != nil {
		return nil, err
	}
	taken := fill(resp, w, scan)
	rest := w.Rest
	if taken < len(w.Rows) {
		if last := w.Rows[taken-1].Key; scan.Reverse {
			rest = span.Span{Start: wanted.Start, End: last}
		} else {
			rest = span.Span{Start: span.Next(last), End: wanted.End}
		}
		s.cache.Keep(plan, rest, scan.Reverse, archive.Window{Rows: w.Rows[taken:], Rest: w.Rest})
	}
	switch {
	case rest.Empty():
	case scan.Reverse:
		resp.Resume = bytes.Clone(rest.End)
	default:
		resp.Resume = bytes.Clone(rest.Start)
	}
	return resp, nil
}

// firstRows passes ever larger windows until one has rows, the keys have ended, or it has done a page's worth of work.
func (s *Store) firstRows(ctx context.Context, plan *chainpb.Plan, wanted span.Span, scan *wire.Scan) (w archive.Window, err error) {
	weight := uint64(archive.SmallWindow)
	if scan.Long && (scan.Limit == 0 || scan.Limit > fewRows) {
		weight = archive.LargeWindow
	}
	for w.Rest = wanted; err == nil && len(w.Rows) == 0 && !w.Rest.Empty() && weight <= archive.LargeWindow; weight *= 8 {
		w, err = s.cache.Window(ctx, plan, w.Rest, scan.Reverse, weight)
	}
	return w, err
}

// fill gives a page the first of a window's rows, and returns how many. The page shares no memory with the cache.
func fill(resp *wire.Response, w archive.Window, scan *wire.Scan) (taken int) {
	limit := cmp.Or(int(scan.Limit), math.MaxInt)
	for size := 0; taken < len(w.Rows) && len(resp.Rows) < limit && size < pageBytes; taken++ {
		e := &w.Rows[taken]
		if scan.CountUpTo != 0 {
			if e.Timestamp <= scan.CountUpTo {
				resp.Counted++
			}
			continue
		}
		row := &wire.Row{Key: bytes.Clone(e.Key), Timestamp: e.Timestamp}
		if !scan.KeysOnly {
			row.Value = bytes.Clone(e.Value)
		}
		resp.Rows, size = append(resp.Rows, row), size+rowBytes+len(row.Key)+len(row.Value)
	}
	return taken
}

func (s *Store) history(ctx context.Context, v *view, req *wire.Request) (*wire.Response, error) {
	key, below := span.Set{span.Key(req.Key)}, req.History.Below
	plan, err := v.plan(req.History.Timestamp, key)
	if err != nil {
		return nil, err
	}
	if err := s.histories.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.histories.Release(1)
	// A later page starts where the last has ended, unless that would take it across a gap.
	from := plan.AsOf
	if below != 0 && below <= from && slices.ContainsFunc(v.catalog.Windows(key), func(w *api.Window) bool { return w.Start < below && from <= w.End }) {
		from = below - 1
	}
	resp, size := &wire.Response{Timestamp: plan.AsOf}, 0
	for e, err := range archive.History(ctx, s.cache.Source(), v.catalog, req.Key, from) {
		switch {
		case len(resp.Rows) > 0 && (err != nil || size >= pageBytes): // The next page meets the same failure, after these rows.
			resp.Resume, resp.ResumeBelow = req.Key, resp.Rows[len(resp.Rows)-1].Timestamp
			return resp, nil
		case err != nil:
			return nil, err
		case below == 0 || e.Timestamp < below:
			e = e.Clone()
			resp.Rows = append(resp.Rows, &wire.Row{Value: e.Value, Timestamp: e.Timestamp, Deleted: e.Deleted, Import: e.Import, Author: e.Author})
			size += rowBytes + len(e.Value) + len(e.Author)
		}
	}
	return resp, nil
}
