package admin

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/placement/splitmerge"
)

// gossipTime is how long a node that has just started or joined may take to be heard by all.
const gossipTime = 2 * time.Second

// SplitRanges implements api.Admin. It checks all keys before it splits at any.
func (s *Service) SplitRanges(ctx context.Context, req *api.SplitRangesRequest) (*api.SplitRangesResponse, error) {
	tagged := make([][]byte, len(req.Keys))
	for i, key := range req.Keys {
		var err error
		if tagged[i], err = userKey(key); err != nil {
			return nil, err
		}
	}
	if len(tagged) > 4*len(s.cfg.Members.Members()) {
		s.awaitGossip(ctx)
	}
	slices.SortFunc(tagged, bytes.Compare)
	return &api.SplitRangesResponse{}, splitmerge.Split(ctx, s.router, s.cfg.Places(), slices.CompactFunc(tagged, bytes.Equal), true)
}

// Scatter deals out the empty ranges at some keys, for a job that is about to fill them, and brings so many bytes in all.
func (s *Service) Scatter(ctx context.Context, starts [][]byte, bytes uint64) {
	if len(starts) > 0 {
		s.awaitGossip(ctx)
		splitmerge.Scatter(ctx, s.router, s.cfg.Places(), starts, bytes)
	}
}

// awaitGossip keeps the nodes of a new cluster from being unknown or taken for dead, and dealt no ranges.
func (s *Service) awaitGossip(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, gossipTime)
	defer cancel()
	members := s.cfg.Members
	heard := func(m *wire.Member) bool { return m != nil && (members.Live(m.Store) || members.Removed(m.Store)) }
	numbers, _ := enrol.Numbers(ctx, s.cfg.DB)
	for _, node := range numbers {
		for len(numbers) > balance.Replicas && !heard(members.Node(node)) && pace.Sleep(ctx, pollTime) {
			continue
		}
	}
}
