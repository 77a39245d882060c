package control

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// Init founds a cluster on the first endpoint that answers, and returns the cluster's ID.
func Init(ctx context.Context, endpoints []string, o rpc.Options, assumeNew bool) (cluster string, err error) {
	next := 0
	// reason is what a node last said that it waits for. unanswered is from a call that may have been acted on.
	var reason, unanswered error
	err = whileUnavailable(ctx, func() error {
		nodes := o.Resolve(ctx, endpoints).Addresses
		if err := route.CheckNoCluster(ctx, nodes, o); err != nil {
			return err
		}
		conn, err := rpc.Dial(nodes[next%len(nodes)], o)
		next++
		if err != nil {
			return err
		}
		defer conn.Close()
		call := func(dryRun bool) error {
			var reached peer.Peer
			resp, err := api.NewSetupClient(conn).Init(ctx, &api.InitRequest{AssumeNew: assumeNew, DryRun: dryRun}, grpc.Peer(&reached))
			cluster = resp.GetCluster()
			switch {
			case !api.HasCode(err, api.Code_UNAVAILABLE) || reached.Addr == nil:
			case conn.GetState() == connectivity.Ready && pace.InTime(ctx):
				next-- // The node is there, and says what it waits for.
				reason = err
			case !dryRun:
				unanswered = err
			}
			return err
		}
		// A wait ends by cutting a call short, so it is made of calls that can found nothing.
		if reason != nil {
			if err := call(true); err != nil || cluster != "" {
				return err
			}
		}
		return call(false)
	})
	switch {
	case err != nil && unanswered != nil:
		return "", api.Errorf(api.Code_OUTCOME_UNKNOWN, "a cluster may or may not have been founded, which 'waybill status' tells: %v", api.AsError(err))
	case api.HasCode(err, api.Code_UNAVAILABLE) && reason != nil:
		return "", reason
	}
	return cluster, err
}
