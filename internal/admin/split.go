package admin

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/pace"
	"github.com/tallowmere/waybill/internal/reshape"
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
	return &api.SplitRangesResponse{}, reshape.Split(ctx, s.router, s.cfg.Places(), slices.CompactFunc(tagged, bytes.Equal), true)
}

// awaitGossip keeps the nodes of a new cluster from being taken for dead, and dealt no ranges.
func (s *Service) awaitGossip(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, gossipTime)
	defer cancel()
	for _, store := range s.cfg.Members.Stores() {
		for !s.cfg.Members.Live(store) && pace.Sleep(ctx, pollTime) {
			continue
		}
	}
}
