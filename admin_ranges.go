package waybill

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/control"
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
		if err := db.control.ListRanges(ctx, s.From, s.To, onlyUnavailable, func(r *api.Range) bool { return yield(publicRange(r), nil) }); err != nil {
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
	return db.control.LongCommand(ctx, min(time.Duration(len(keys))*perKey, most), func(ctx context.Context, admin api.AdminClient) error {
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
	return db.control.Command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		_, err := admin.MergeRanges(ctx, req)
		return err
	})
}

// TransferLease returns once the node serves the range that holds key. If the node has no replica of
// that range, one is moved there first.
func (db *DB) TransferLease(ctx context.Context, key []byte, node int) error {
	if err := control.CheckNode(node); err != nil {
		return err
	}
	return db.control.TransferLease(ctx, key, node)
}

// MoveLease returns once the range that holds key is served by another of its replicas. It fails with
// [ErrRefused] if none can take over.
func (db *DB) MoveLease(ctx context.Context, key []byte) error {
	return db.control.TransferLease(ctx, key, 0)
}

// SpanReplicas is how many replicas some keys are to have.
type SpanReplicas struct {
	Span     Span
	Replicas int
}

// Replicas lists how many replicas all keys are to have, in key order.
func (db *DB) Replicas(ctx context.Context) (spans []SpanReplicas, err error) {
	err = db.control.Command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		resp, err := admin.ListReplicas(ctx, &api.ListReplicasRequest{})
		for _, s := range resp.GetSpans() {
			spans = append(spans, SpanReplicas{Span{s.From, s.To}, int(s.Replicas)})
		}
		return err
	})
	return spans, err
}

// SetReplicas gives some keys three replicas or five. It returns before they have them: [DB.Status] is healthy once they do.
// Five survive the loss of any two nodes, and are refused in a cluster of fewer than five.
func (db *DB) SetReplicas(ctx context.Context, s Span, replicas int) error {
	asked := &api.SpanReplicas{From: s.From, To: s.To, Replicas: uint32(min(max(replicas, 0), math.MaxInt32))}
	return db.control.Amend(ctx, func(ctx context.Context, admin api.AdminClient, next uint64) error {
		_, err := admin.SetReplicas(ctx, &api.SetReplicasRequest{Span: asked, NextRevision: next})
		return err
	})
}

// CheckOptions changes what [DB.CheckRanges] does.
type CheckOptions struct {
	// Repair gives a replica that differs from a majority a new copy of its range. What it held is then gone.
	Repair bool
	// Progress, if set, is told after each range how many are done. Calls do not overlap.
	Progress func(done, total int)
}

// CheckReport is what [DB.CheckRanges] has found.
type CheckReport struct {
	// Ranges counts those of users' keys that were compared.
	Ranges      int
	Versions    uint64
	Differences []Difference
}

// Difference is a range whose replicas would answer some read differently.
type Difference struct {
	Range uint64
	// OddNodes differ from a majority or, if there is none, are all that have a replica.
	OddNodes []int
	// Repaired says that they have taken new copies, and now agree.
	Repaired bool
}

// CheckRanges compares all the history that the replicas hold of a span, while traffic goes on. For all keys, that includes the
// cluster's own. [DB.Status] is unhealthy from a difference until a later check finds none there. Every replica must answer.
func (db *DB) CheckRanges(ctx context.Context, s Span, o CheckOptions) (report CheckReport, err error) {
	var requests []*api.CheckRangesRequest
	nodes := map[int]bool{}
	for r, err := range db.Ranges(ctx, s) {
		if err != nil {
			return report, err
		}
		part := keys.UserSpan(s.From, s.To).Intersect(keys.UserSpan(r.Span.From, r.Span.To))
		requests = append(requests, &api.CheckRangesRequest{From: keys.Bare(part.Start), To: keys.Bare(part.End), Repair: o.Repair})
		nodes[r.Leaseholder] = true
	}
	total := len(requests)
	if len(s.From)+len(s.To) == 0 {
		requests = append(requests, &api.CheckRangesRequest{Own: true, Repair: o.Repair})
	}
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(max(len(nodes)/2, 4))
	for _, req := range requests {
		calls.Go(func() error {
			resp, err := db.control.CheckRange(ctx, req)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			report.add(resp)
			if !req.Own {
				report.Ranges++
			}
			if o.Progress != nil {
				o.Progress(report.Ranges, total)
			}
			return nil
		})
	}
	err = calls.Wait()
	slices.SortFunc(report.Differences, func(a, b Difference) int { return cmp.Compare(a.Range, b.Range) })
	return report, err
}

func (r *CheckReport) add(resp *api.CheckRangesResponse) {
	r.Versions += resp.Versions
	for _, d := range resp.Differences {
		out := Difference{Range: d.Range, Repaired: d.Repaired}
		for _, node := range d.OddNodes {
			out.OddNodes = append(out.OddNodes, int(node))
		}
		r.Differences = append(r.Differences, out)
	}
}
