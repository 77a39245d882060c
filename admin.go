package waybill

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// Status describes a cluster's health. Its counts include the cluster's own ranges.
type Status struct {
	Cluster string `json:"cluster"`
	Healthy bool   `json:"healthy"`
	// Problems says what is wrong, and Notes what else is worth knowing, a sentence each.
	Problems              []string `json:"problems"`
	Notes                 []string `json:"notes"`
	Nodes                 []Node   `json:"nodes"`
	Ranges                int      `json:"ranges"`
	UnavailableRanges     int      `json:"unavailable_ranges"`
	UnderReplicatedRanges int      `json:"under_replicated_ranges"`
}

// AssumeNew tells [Init] that none of the nodes has ever had a cluster, so that it need not wait for them.
// It is off because there may be two clusters afterwards if that is wrong. Use it when a listed node is not built yet.
// It saves only that wait, which was not measured. See journal/decisions/cluster-identity.md.
func AssumeNew() Option { return func(o *options) { o.assumeNew = true } }

// Init founds a cluster on the first endpoint that answers, and returns the cluster's ID. It waits
// for one to listen, for every node of its join list, and then until the ranges are replicated. It is
// refused if any of those or of the endpoints has a cluster, or is still counted as a member by one.
// If a node was reached but none answered, it fails with [ErrOutcomeUnknown].
func Init(ctx context.Context, endpoints []string, opts ...Option) (cluster string, err error) {
	if len(endpoints) == 0 {
		return "", api.Errorf(api.Code_INVALID, "no endpoint was given; name the node to initialise as HOST:PORT")
	}
	var o options
	for _, opt := range opts {
		opt(&o)
	}
	if o.rpc.Cluster != "" {
		return "", api.Errorf(api.Code_REFUSED, "cluster %s is expected, and a new one would have another ID", o.rpc.Cluster)
	}
	next := 0
	// reason is what a node last said that it waits for. unanswered is from a call that may have been acted on.
	var reason, unanswered error
	err = whileUnavailable(ctx, func() error {
		nodes := o.rpc.Resolve(ctx, endpoints).Addresses
		if err := route.CheckNoCluster(ctx, nodes, o.rpc); err != nil {
			return err
		}
		conn, err := rpc.Dial(nodes[next%len(nodes)], o.rpc)
		next++
		if err != nil {
			return err
		}
		defer conn.Close()
		call := func(dryRun bool) error {
			var reached peer.Peer
			resp, err := api.NewSetupClient(conn).Init(ctx, &api.InitRequest{AssumeNew: o.assumeNew, DryRun: dryRun}, grpc.Peer(&reached))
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

// whileUnavailable repeats a call until it gets an answer or ctx ends.
func whileUnavailable(ctx context.Context, call func() error) error {
	var last error
	for range route.Soon.Attempts(ctx) {
		err := call()
		if last != nil {
			err = noNews(err)
		}
		if !api.HasCode(err, api.Code_UNAVAILABLE) {
			return err
		}
		if last == nil || pace.InTime(ctx) {
			last = err // It says more than that time ran out.
		}
	}
	return last
}

// noNews takes a node's lack of room for no answer. That is all it is to a caller whose earlier call may have taken effect.
func noNews(err error) error {
	if api.HasCode(err, api.Code_OVERLOADED) {
		return api.Errorf(api.Code_UNAVAILABLE, "%v", err)
	}
	return err
}

// administer makes a call that is safe to repeat, on whichever node answers.
func (db *DB) administer(ctx context.Context, call func(api.AdminClient) error) error {
	round := db.router.Round()
	retrying, stop := db.router.WhileOpen(ctx)
	defer stop()
	return whileUnavailable(retrying, func() error {
		conn, err := round.NextWatched(ctx)
		if err != nil {
			return err
		}
		return call(api.NewAdminClient(conn))
	})
}

// command is administer for a call that needs ranges. A node that answers may be cut off from those, so each has only
// so long, which doubles from try to try.
func (db *DB) command(ctx context.Context, call func(context.Context, api.AdminClient) error) error {
	return db.longCommand(ctx, 0, call)
}

// longCommand is command for a call whose work may take some time more.
func (db *DB) longCommand(ctx context.Context, work time.Duration, call func(context.Context, api.AdminClient) error) error {
	patience := 5*time.Second + work
	return db.administer(ctx, func(admin api.AdminClient) error {
		limited, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		err := call(limited, admin)
		if !pace.InTime(limited) {
			patience *= 2
		}
		return err
	})
}

// Status asks every node and every range. An unhealthy cluster is not an error.
func (db *DB) Status(ctx context.Context) (Status, error) {
	var s *api.StatusResponse
	err := db.administer(ctx, func(admin api.AdminClient) (err error) {
		s, err = admin.Status(ctx, &api.StatusRequest{})
		return err
	})
	if err != nil {
		return Status{}, err
	}
	return Status{
		Cluster: s.Cluster, Healthy: len(s.Problems) == 0, Nodes: publicNodes(s.Nodes),
		Problems: append([]string{}, s.Problems...), Notes: append([]string{}, s.Notes...), Ranges: int(s.Ranges),
		UnavailableRanges: int(s.UnavailableRanges), UnderReplicatedRanges: int(s.UnderReplicatedRanges),
	}, nil
}
