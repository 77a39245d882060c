package check

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Service serves api.Checks and wire.Replicas.
type Service struct {
	api.UnimplementedChecksServer
	wire.UnimplementedReplicasServer
	cfg Config
	// reading keeps digests to a quarter of the cores, however many are asked for.
	reading chan struct{}
}

// New returns a node's service, which it registers.
func New(server grpc.ServiceRegistrar, cfg Config) *Service {
	s := &Service{cfg: cfg, reading: make(chan struct{}, max(cores.Available()/4, 2))}
	api.RegisterChecksServer(server, s)
	wire.RegisterReplicasServer(server, s)
	return s
}

// Digest implements wire.ReplicasServer.
func (s *Service) Digest(ctx context.Context, page *wire.DigestPage) (*wire.DigestResponse, error) {
	select {
	case s.reading <- struct{}{}:
		defer func() { <-s.reading }()
		answer, err := s.cfg.Store.Digest(ctx, page)
		if err == nil {
			answer.Odd = s.cfg.Store.Odd(page.Start)
		}
		return answer, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Replace implements wire.ReplicasServer.
func (s *Service) Replace(ctx context.Context, req *wire.ReplaceReplicaRequest) (*wire.ReplaceReplicaResponse, error) {
	s.cfg.Logger.Warn("a replica that differs from the others takes a new copy", "range", req.Range)
	return &wire.ReplaceReplicaResponse{}, s.cfg.Store.Replace(ctx, req.Range)
}

// CheckRanges implements api.ChecksServer.
func (s *Service) CheckRanges(ctx context.Context, req *api.CheckRangesRequest) (*api.CheckRangesResponse, error) {
	within := keys.UserSpan(req.From, req.To)
	if req.Own {
		within = span.Span{Start: keys.All.Start, End: keys.Users.Start}
	}
	out := &api.CheckRangesResponse{}
	return out, s.check(ctx, within, 0, func(c comparison) (err error) {
		out.Versions += c.versions
		if c.mismatch == nil {
			return nil
		}
		d := &api.Difference{Range: c.mismatch.Range, OddNodes: oddNodes(c.mismatch)}
		out.Differences = append(out.Differences, d)
		if req.Repair && !c.mismatch.NoMajority {
			d.Repaired, err = s.repair(ctx, c)
		}
		return err
	})
}

func (s *Service) repair(ctx context.Context, c comparison) (agree bool, err error) {
	for _, store := range c.mismatch.Odd {
		if err := s.call(ctx, store, func(client wire.ReplicasClient) error {
			_, err := client.Replace(ctx, &wire.ReplaceReplicaRequest{Range: c.mismatch.Range})
			return err
		}); err != nil {
			return false, err
		}
	}
	agree = true
	err = s.check(ctx, c.keys, 0, func(again comparison) error {
		agree = agree && again.mismatch == nil
		return nil
	})
	return agree, err
}
