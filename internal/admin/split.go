package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/keys"
)

const splitsAtOnce = 128

// SplitRanges implements api.Admin. It checks all keys before it splits at any.
func (s *Service) SplitRanges(ctx context.Context, req *api.SplitRangesRequest) (*api.SplitRangesResponse, error) {
	tagged := make([][]byte, len(req.Keys))
	for i, key := range req.Keys {
		var err error
		if tagged[i], err = userKey(key); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(tagged, bytes.Compare)
	err := bisect(ctx, slices.CompactFunc(tagged, bytes.Equal), func(ctx context.Context, key []byte) error {
		if err := s.router.Split(ctx, key, true); err != nil {
			return fmt.Errorf("splitting at %q: %w", keys.Bare(key), err)
		}
		return nil
	})
	return &api.SplitRangesResponse{}, err
}

// bisect splits at the middle key, then at the quarters, and so on. The splits of one round fall in
// different ranges, so they run together.
func bisect(ctx context.Context, sorted [][]byte, split func(context.Context, []byte) error) error {
	for groups := [][][]byte{sorted}; len(groups) > 0; {
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(splitsAtOnce)
		var halves [][][]byte
		for _, group := range groups {
			if middle := len(group) / 2; len(group) > 0 {
				g.Go(func() error { return split(ctx, group[middle]) })
				halves = append(halves, group[:middle], group[middle+1:])
			}
		}
		if err := g.Wait(); err != nil {
			return err
		}
		groups = halves
	}
	return nil
}
