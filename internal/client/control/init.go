package control

import (
	"context"
	"crypto/rand"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// InitHeader has a random name for one use of Init, by which the node that has founded a cluster for it knows a repeat.
const InitHeader = "waybill-init"

// Init founds a cluster on the first endpoint that answers, and returns the cluster's ID.
func Init(ctx context.Context, endpoints []string, o rpc.Options, assumeNew bool) (cluster string, err error) {
	ctx = metadata.AppendToOutgoingContext(ctx, InitHeader, rand.Text())
	next, mayHaveFounded := 0, ""
	// reason is what a node last said that it waits for. unanswered is from a call that may have been acted on.
	var reason, unanswered error
	err = whileUnavailable(ctx, func() error {
		if mayHaveFounded != "" {
			if cluster = foundedAt(ctx, mayHaveFounded, o); cluster != "" {
				return nil
			}
		}
		nodes := o.Resolve(ctx, endpoints).Addresses
		if err := route.CheckNoCluster(ctx, nodes, o); err != nil {
			return err
		}
		address := nodes[next%len(nodes)]
		conn, err := rpc.Dial(address, o)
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
				unanswered, mayHaveFounded = err, address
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

// foundedAt returns the cluster that a node has founded for this caller, once that is replicated, or else nothing.
func foundedAt(ctx context.Context, address string, o rpc.Options) (cluster string) {
	conn, err := rpc.Dial(address, o)
	if err != nil {
		return ""
	}
	defer conn.Close()
	resp, _ := api.NewSetupClient(conn).Init(ctx, &api.InitRequest{DryRun: true}) // The caller's next try meets any failure too.
	return resp.GetCluster()
}
