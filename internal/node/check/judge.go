package check

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// Judge implements wire.ReplicasServer.
func (s *Service) Judge(ctx context.Context, f *wire.Finding) (*wire.JudgeResponse, error) {
	return &wire.JudgeResponse{}, s.cfg.Store.Judge(ctx, f)
}

// conclude tells the stores that a comparison concerns, and records it. A row of the table stays until its store has
// heard that it is odd no more, since the row brings on the next comparison.
func (s *Service) conclude(ctx context.Context, c comparison) error {
	err := s.tell(ctx, c)
	if err != nil && c.mismatch == nil {
		return err
	}
	return cmp.Or(s.record(ctx, c), err)
}

// tell changes nothing where no majority agrees.
func (s *Service) tell(ctx context.Context, c comparison) (err error) {
	if c.mismatch.GetNoMajority() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pageTime)
	defer cancel()
	odd := c.mismatch.GetOdd()
	for _, store := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(odd, c.wereOdd)))) {
		finding := &wire.Finding{Compared: wire.NewSpan(c.keys)}
		if slices.Contains(odd, store) {
			finding.Odd = wire.NewSpan(keysOf(c.mismatch))
		}
		err = cmp.Or(err, s.call(ctx, store, func(client wire.ReplicasClient) error {
			_, err := client.Judge(ctx, finding)
			return err
		}))
	}
	return err
}
