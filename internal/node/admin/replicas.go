package admin

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// Gossip carries the spans that have five voters, so they are few and short.
const mostFiveVoterSpans, longestFiveVoterBound = 64, 256

// VoterRule says how many voters each range should have: at present, or under some policy among nodes of some zones.
type VoterRule interface {
	Voters() balance.Voters
	VotersOf(p *wire.Policy, zones []string) balance.Voters
}

func (s *Service) voters() balance.Voters { return s.cfg.Voters.Voters() }

func zonesOf(nodes []*api.Node) (zones []string) {
	for _, n := range nodes {
		zones = append(zones, n.Zone)
	}
	return zones
}

// ListReplicas implements api.Admin.
func (s *Service) ListReplicas(ctx context.Context, _ *api.ListReplicasRequest) (*api.ListReplicasResponse, error) {
	p, err := s.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	five, list := p.FiveVoterKeys(), &api.ListReplicasResponse{}
	for replicas, set := range map[uint32]span.Set{balance.MostReplicas: five, balance.Replicas: five.Gaps(keys.Users)} {
		for _, in := range set {
			list.Spans = append(list.Spans, &api.SpanReplicas{From: keys.Bare(in.Start), To: keys.Bare(in.End), Replicas: replicas})
		}
	}
	slices.SortFunc(list.Spans, func(a, b *api.SpanReplicas) int { return bytes.Compare(a.From, b.From) })
	return list, nil
}

// SetReplicas implements api.Admin. It only changes the policy, by which each holder then adds or removes voters.
func (s *Service) SetReplicas(ctx context.Context, req *api.SetReplicasRequest) (*api.SetReplicasResponse, error) {
	amend, asked := s.amender(req.NextRevision), req.GetSpan()
	in, five := keys.UserSpan(asked.GetFrom(), asked.GetTo()), asked.GetReplicas() == balance.MostReplicas
	switch {
	case !five && asked.GetReplicas() != balance.Replicas:
		return nil, api.Errorf(api.Code_INVALID, "keys can have 3 or 5 replicas, not %d", asked.GetReplicas())
	case in.Empty():
		return nil, api.Errorf(api.Code_INVALID, "no key lies from %q up to %q", asked.From, asked.To)
	case max(len(asked.From), len(asked.To)) > longestFiveVoterBound:
		return nil, api.Errorf(api.Code_INVALID, "the span's bounds may have %d bytes at most", longestFiveVoterBound)
	}
	edit := func(p *wire.Policy) error {
		p.SetFiveVoters(in, five)
		if len(p.FiveVoters) > mostFiveVoterSpans {
			return api.Errorf(api.Code_REFUSED, "at most %d separate spans can have five replicas: join some", mostFiveVoterSpans)
		}
		return protocol.FiveVoters.Require("a number of replicas", p.ClusterVersion)
	}
	before, err := s.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	after := before.CloneVT()
	if err := edit(after); err != nil {
		return nil, err
	}
	if five {
		if err := s.checkRoomForFive(ctx, before, after); err != nil {
			return nil, err
		}
	}
	if err := s.splitAtChanges(ctx, in, after.FiveVoterKeys()); err != nil {
		return nil, err
	}
	_, err = amend(ctx, edit)
	return &api.SetReplicasResponse{}, err
}

// splitAtChanges starts a range at each bound of a span where the number of voters changes. Such ranges do not merge.
func (s *Service) splitAtChanges(ctx context.Context, in span.Span, five span.Set) error {
	for _, bound := range [][]byte{in.Start, in.End} {
		changes := slices.ContainsFunc(five, func(f span.Span) bool { return bytes.Equal(f.Start, bound) || bytes.Equal(f.End, bound) })
		if changes && len(keys.Bare(bound)) > 0 {
			if err := s.router.Cut(ctx, bound, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRoomForFive refuses a policy whose new replicas have too few nodes, or plainly cannot fit on them.
func (s *Service) checkRoomForFive(ctx context.Context, before, after *wire.Policy) error {
	nodes := slices.DeleteFunc(s.nodes(ctx), (*api.Node).GetDecommissioning)
	if len(nodes) < balance.MostReplicas {
		return api.Errorf(api.Code_REFUSED, "five replicas take five nodes, and the cluster has %d", len(nodes))
	}
	was, will := s.cfg.Voters.VotersOf(before, zonesOf(nodes)), s.cfg.Voters.VotersOf(after, zonesOf(nodes))
	// Nodes tell only the sum of their replicas' sizes. So those are known to grow by two thirds only if all ranges do.
	if len(before.FiveVoters) > 0 || will.LeastForUsers() == was.LeastForUsers() {
		return nil
	}
	work := balance.Work{Copies: balance.MostReplicas - balance.Replicas, Moves: true}
	var stores []*balance.Store
	for _, n := range nodes {
		stores, work.Bytes = append(stores, storeOf(n)), work.Bytes+sureShare*float64(n.Bytes)/balance.Replicas
	}
	if short := work.ShortageOn(stores); short != nil {
		return api.Errorf(api.Code_DISK_FULL, "two more replicas of all keys need %v. Free some space or add nodes", short)
	}
	return nil
}

// noteFiveVoters tells of keys that were given five voters, and cannot have them.
func (f findings) noteFiveVoters(r report) {
	staying := slices.DeleteFunc(slices.Clone(f.nodes), (*api.Node).GetDecommissioning)
	if len(f.policy.GetFiveVoters()) > 0 && len(staying) < balance.MostReplicas {
		r.note("Some keys are to have five replicas, and have three until the cluster has five nodes again. See 'waybill replicas list'.")
	}
}
