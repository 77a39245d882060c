package admin

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// describeTimeout outlasts a failover, so that only a range that stays away is unavailable.
	describeTimeout = 4 * time.Second
	// noMajorityTimeout is for a range most of whose nodes are silent.
	noMajorityTimeout = time.Second
	// visitRanges asks rangesAtOnce ranges at a time, and goes on asking up to rangesAhead past one that is slow.
	rangesAtOnce = 2048
	rangesAhead  = 32 << 10
	// Callers have so many such visits under way, apart from those that have taken over visitTime.
	visitsAtOnce = 4
	visitTime    = 5 * time.Second
)

// describe asks the holder of key's range for its route.
func (s *Service) describe(ctx context.Context, key []byte) (*wire.Route, error) {
	resp, err := s.router.Do(ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
	if err != nil {
		return nil, err
	}
	if len(resp.Routes) == 0 {
		return nil, api.Errorf(api.Code_INTERNAL, "the holder of %q described no range", keys.Bare(key))
	}
	return resp.Routes[0], nil
}

// describeOr is describe within a bounded time. Failing that, it gives the hint without a holder.
func (s *Service) describeOr(ctx context.Context, key []byte, hint *wire.Descriptor) *wire.Route {
	timeout := describeTimeout
	if _, lost := awayOf(hint, s.cfg.Members.Live); lost {
		timeout = noMajorityTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if r, err := s.describe(ctx, key); err == nil {
		return r
	}
	return &wire.Route{Range: hint}
}

// inquiry is a question to the ranges that the directory lists for some keys. Each route is set once its range has answered.
type inquiry struct {
	hints  []*wire.Descriptor
	routes []*wire.Route
	open   sync.WaitGroup
}

// visitRanges visits the ranges that overlap a span, in key order. An unavailable one has no holder.
func (s *Service) visitRanges(ctx context.Context, in span.Span, visit func(*wire.Route) error) error {
	// A span within one range needs no queue of inquiries.
	if known := s.router.Cached(in.Start, false); known != nil && !in.Empty() && known.Range.Span().Covers(in) {
		if r := s.describeOr(ctx, in.Start, known.Range); r.Holder != 0 && r.Range.Span().Covers(in) {
			return visit(r)
		}
	}
	var counted census
	if in.Covers(keys.Users) {
		counted = s.takeCensus(ctx)
	}
	return s.visitUnknownRanges(ctx, in, counted.route, visit)
}

// visitSomeRanges is visitRanges, but asks only the ranges whose descriptors in the directory matter. The others are
// visited as those have them, with no holder.
func (s *Service) visitSomeRanges(ctx context.Context, in span.Span, matters func(*wire.Descriptor) bool, visit func(*wire.Route) error) error {
	return s.visitUnknownRanges(ctx, in, func(d *wire.Descriptor) *wire.Route {
		if matters(d) {
			return nil
		}
		return &wire.Route{Range: d}
	}, visit)
}

// visitUnknownRanges is visitRanges, but asks only the ranges for which known has no route.
func (s *Service) visitUnknownRanges(ctx context.Context, in span.Span, known func(*wire.Descriptor) *wire.Route, visit func(*wire.Route) error) error {
	rest, inquiries := in, make(chan *inquiry, rangesAhead/rangesAtOnce)
	ctx, cancel := context.WithCancel(ctx)
	var asking errgroup.Group
	asking.Go(func() error { return s.inquire(ctx, in, known, inquiries) })
	defer func() {
		cancel()
		_ = asking.Wait()
	}()
	for q := range inquiries {
		q.open.Wait()
		for i, hint := range q.hints {
			// A hint may have split since, or have been covered by the range before it.
			for r := q.routes[i]; !rest.Empty() && bytes.Compare(rest.Start, hint.End) < 0; rest.Start = r.Range.End {
				if !r.Range.Span().Contains(rest.Start) {
					r = s.describeOr(ctx, rest.Start, hint)
				}
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := visit(r); err != nil {
					return err
				}
			}
		}
	}
	return asking.Wait()
}

// inquire asks each range that the directory lists in a span and that is not known, and closes inquiries once all have answered.
func (s *Service) inquire(ctx context.Context, rest span.Span, known func(*wire.Descriptor) *wire.Route, inquiries chan<- *inquiry) error {
	defer close(inquiries)
	var asked errgroup.Group
	asked.SetLimit(rangesAtOnce)
	defer func() { _ = asked.Wait() }()
	for !rest.Empty() {
		q := &inquiry{hints: s.hints(ctx, rest)}
		q.routes = make([]*wire.Route, len(q.hints))
		for i, hint := range q.hints {
			q.routes[i] = known(hint)
			if q.routes[i] == nil {
				key := rest.Start
				q.open.Add(1)
				asked.Go(func() error {
					defer q.open.Done()
					q.routes[i] = s.describeOr(ctx, key, hint)
					return nil
				})
			}
			rest.Start = hint.End
		}
		select {
		case inquiries <- q:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// hints returns what the directory says of the first ranges in a span: at least one. After all nodes have
// restarted, it has nothing on a range whose replicas are all away, and a descriptor with no ID stands for those.
func (s *Service) hints(ctx context.Context, in span.Span) (hints []*wire.Descriptor) {
	news, cancel := context.WithTimeout(ctx, noMajorityTimeout)
	defer cancel()
	for !in.Empty() && len(hints) < rangesAtOnce {
		known, _ := s.router.Locate(news, in.Start, false)
		hint := known.GetRange()
		if hint == nil {
			hint = &wire.Descriptor{Start: in.Start, End: s.router.Table().GapEnd(in.Start, []byte{in.Start[0] + 1})}
		}
		hints, in.Start = append(hints, hint), hint.End
	}
	return hints
}

// ListRanges implements api.Admin.
func (s *Service) ListRanges(req *api.ListRangesRequest, stream grpc.ServerStreamingServer[api.Range]) error {
	leave, err := s.visits.Take(stream.Context())
	if err != nil {
		return err
	}
	defer leave()
	send := func(r *wire.Route) error {
		if req.OnlyUnavailable && r.Holder != 0 && r.AwaitsIndex == "" {
			return nil
		}
		out := &api.Range{Id: r.Range.Id, From: keys.Bare(r.Range.Start), To: keys.Bare(r.Range.End), Leaseholder: wire.NodeOf(r.Holder), System: systemOf(r.Range)}
		for _, store := range voters(r.Range) {
			out.Replicas = append(out.Replicas, wire.NodeOf(store))
		}
		slices.Sort(out.Replicas)
		if r.Holder == 0 {
			out.Problem = whyUnavailable(r.Range, s.cfg.Members.Live)
		} else if r.AwaitsIndex != "" {
			out.Problem = whyWithheld(r.AwaitsIndex)
		}
		return stream.Send(out)
	}
	listed := span.Set{keys.UserSpan(req.From, req.To)}
	if req.WithSystem {
		listed = span.NewSet(span.Span{Start: keys.All.Start, End: keys.Users.Start}, listed[0])
	}
	for _, in := range listed {
		if err := s.visitRanges(stream.Context(), in, send); err != nil {
			return err
		}
	}
	return nil
}

// systemOf returns [api.Range.System].
func systemOf(d *wire.Descriptor) string {
	switch {
	case keys.IsUser(d.Start):
		return ""
	case keys.IsTxn(d.Start):
		return "own_ids"
	case keys.Systems.Contains(d.Start):
		return "tables"
	case keys.IsEntry(d.Start):
		return "indexes"
	}
	return "nothing"
}

// AwaitReplicas returns once every range is served and has settled on that many voters.
func (s *Service) AwaitReplicas(ctx context.Context, want int) error {
	return tryAgain.Do(ctx, nil, func() error {
		return s.visitRanges(ctx, keys.All, func(r *wire.Route) error {
			if have := len(voters(r.Range)); r.Holder == 0 || have < want || have != len(r.Range.Replicas) {
				return api.Errorf(api.Code_UNAVAILABLE, "range %d has %d of %d replicas", r.Range.Id, have, want)
			}
			return nil
		})
	})
}
