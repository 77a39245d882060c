package admin

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// FinishUpgrade implements api.Admin.
func (s *Service) FinishUpgrade(ctx context.Context, _ *api.FinishUpgradeRequest) (*api.FinishUpgradeResponse, error) {
	if _, err := s.RaiseVersion(ctx); err != nil {
		return nil, err
	}
	return &api.FinishUpgradeResponse{Version: s.cfg.Members.ClusterVersion()}, nil
}

// RaiseVersion gives the cluster this node's newest protocol version, unless a member lacks it (U3). It reports whether this call did.
func (s *Service) RaiseVersion(ctx context.Context) (bool, error) {
	members := s.cfg.Members
	version := members.Node(wire.NodeOf(members.Self())).Protocol
	if members.ClusterVersion() >= version {
		return false, nil
	}
	dial := enrol.Dial(func(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, s.router.Node().RPC) })
	if err := dial.CheckRunning(ctx, members, version); err != nil {
		return false, err
	}
	return enrol.RaiseVersion(ctx, s.cfg.DB, members, version)
}

// noteUpgrade says how far an upgrade has come, if some member speaks a newer protocol version than the cluster has.
func noteUpgrade(r report, members *member.Table) {
	var version uint32
	for _, m := range members.Members() {
		if !members.Removed(m.Store) {
			version = max(version, m.Protocol)
		}
	}
	switch behind := enrol.Behind(members, version, 0); {
	case version <= members.ClusterVersion():
	case len(behind) > 0:
		r.note("The upgrade to protocol version %d is unfinished: it has yet to reach %s, such as node %d. See 'waybill node list'.",
			version, count(len(behind), "node"), behind[0])
	default:
		r.note("The upgrade to protocol version %d is unfinished, so the last release can still be put back. "+
			"That ends a day after the last node's upgrade, or with 'waybill upgrade finish'.", version)
	}
}
