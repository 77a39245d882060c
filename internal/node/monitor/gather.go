package monitor

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	answerTimeout = 2 * time.Second
	nodesAtOnce   = 128
)

// gather asks every live node, and returns the answers and the numbers of the nodes that gave none.
func gather[Q, A any](ctx context.Context, s *Service, req *Q, local func(context.Context, *Q) (*A, error),
	remote func(wire.MonitorClient, context.Context, *Q, ...grpc.CallOption) (*A, error),
) (answers []*A, silent []uint32) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	stores := s.cfg.Members.Stores()
	got := make([]*A, len(stores))
	var g errgroup.Group
	g.SetLimit(nodesAtOnce)
	for i, store := range stores {
		g.Go(func() (err error) {
			if store == s.cfg.Members.Self() {
				got[i], err = local(ctx, req)
			} else if conn, failure := s.cfg.Router.Conn(ctx, store); failure == nil && s.cfg.Members.Live(store) {
				got[i], err = remote(wire.NewMonitorClient(conn), ctx, req)
			}
			return err
		})
	}
	_ = g.Wait() // A node that failed is reported as silent.
	for i, answer := range got {
		if answer == nil {
			silent = append(silent, wire.NodeOf(stores[i]))
		} else {
			answers = append(answers, answer)
		}
	}
	slices.Sort(silent)
	return answers, silent
}

// ClusterLeases returns the ranges that overlap a span, in key order, and the nodes that did not answer.
// Each run of keys that no node claimed is one entry, with no ID and no holder.
func (s *Service) ClusterLeases(ctx context.Context, within span.Span) (ranges []*wire.RangeLoad, silent []uint32) {
	answers, silent := gather(ctx, s, &wire.LeasesRequest{Start: within.Start, End: within.End}, s.Leases, wire.MonitorClient.Leases)
	return tile(claimsOf(answers), within), silent
}

// claimsOf gives each range the load of all its replicas, since its lease may have just moved.
func claimsOf(answers []*wire.LeasesResponse) (claims []*wire.RangeLoad) {
	loads := map[uint64]float32{}
	for _, answer := range answers {
		claims = append(claims, answer.Ranges...)
		for _, r := range answer.Ranges {
			loads[r.Id] += r.RequestsPerS
		}
		for id, load := range answer.FormerLoads {
			loads[id] += load
		}
	}
	for _, r := range claims {
		r.RequestsPerS = loads[r.Id]
	}
	return claims
}

// tile puts claims in order. Nodes answer at different moments, so a range whose lease or bounds were
// changing may be claimed twice, or not at all.
func tile(claims []*wire.RangeLoad, rest span.Span) (tiles []*wire.RangeLoad) {
	slices.SortFunc(claims, func(a, b *wire.RangeLoad) int {
		return cmp.Or(bytes.Compare(a.Start, b.Start), cmp.Compare(b.Generation, a.Generation))
	})
	for i, r := range claims {
		if bytes.Compare(r.End, rest.Start) <= 0 || i > 0 && bytes.Equal(r.Start, claims[i-1].Start) {
			continue
		}
		if bytes.Compare(r.Start, rest.Start) > 0 {
			tiles = append(tiles, &wire.RangeLoad{Start: rest.Start, End: r.Start})
		}
		tiles, rest.Start = append(tiles, r), r.End
	}
	if !rest.Empty() {
		tiles = append(tiles, &wire.RangeLoad{Start: rest.Start, End: rest.End})
	}
	return tiles
}
