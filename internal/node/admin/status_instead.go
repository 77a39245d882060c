package admin

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// findInstead asks at the addresses of the nodes whose stores are silent. One that runs without its store needs
// another remedy than one that is down. Each text goes on from the node's name.
func (s *Service) findInstead(ctx context.Context, nodes []*api.Node) map[uint32]string {
	var silent []uint32
	var addresses []string
	for _, n := range nodes {
		if !n.Live && n.Address != "" {
			silent, addresses = append(silent, n.Id), append(addresses, n.Address)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, silentNodeTimeout)
	defer cancel()
	instead := map[uint32]string{}
	dial := enrol.Dial(func(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, s.router.Node().RPC) })
	for i, seen := range dial.Identify(ctx, addresses) {
		switch {
		case seen.Err != nil:
			if err := s.router.Node().RPC.Last.Failure(seen.Address); err != nil {
				instead[silent[i]] = fmt.Sprintf("does not answer, and its name cannot be looked up (%v): it may well be running, so check the resolver first", err)
			}
		case seen.Cluster != 0 && seen.Cluster != s.cfg.Members.Cluster():
			instead[silent[i]] = fmt.Sprintf("is away, and a node of another cluster, %s, has its address: check that one's --store", ClusterName(seen.Cluster))
		case seen.Store == 0:
			instead[silent[i]] = "is running, but takes part in no range: " + cmp.Or(seen.WhyNotServing, "see its log")
		}
	}
	return instead
}

// noteLookups names the first node that answers only because its last address is remembered.
func (s *Service) noteLookups(nodes []*api.Node) []string {
	for _, n := range nodes {
		if err := s.router.Node().RPC.Last.Failure(n.Address); err != nil && n.Live {
			return []string{fmt.Sprintf("The name of node %d, %s, could not be looked up (%v), so its last address is used. "+
				"A node that restarts has no such address: mend the resolver first.", n.Id, n.Address, err)}
		}
	}
	return nil
}
