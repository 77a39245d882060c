package route

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A client asks for the cluster's members this often, and sooner when it cannot reach one.
	rosterEvery  = 10 * time.Second
	rosterAtMost = 500 * time.Millisecond
)

// roster is a client's list of the cluster's members.
type roster struct {
	stale chan struct{}
	known chan struct{} // closed when the first endpoint has answered

	mu         sync.Mutex
	cluster    string
	first      wire.StoreID // the store that answered first
	advertised map[wire.StoreID]string
	// seeds says which store answered at which endpoint. Behind a tunnel or a proxy, that is the only
	// address that works.
	seeds   map[wire.StoreID]string
	lastErr error
}

// Open returns a client's router, once one of the endpoints has answered. It keeps trying them until
// ctx ends. The router finds the other nodes by itself.
func Open(ctx context.Context, endpoints []string, options rpc.Options) (*Router, error) {
	if len(endpoints) == 0 {
		return nil, api.Errorf(api.Code_INVALID, "no endpoints were given; name at least one node as HOST:PORT")
	}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil && options.Dial == nil {
			return nil, api.Errorf(api.Code_INVALID, "the endpoint %q is not of the form HOST:PORT", endpoint)
		}
	}
	r := newRouter(options, nil)
	r.roster = &roster{
		stale: make(chan struct{}, 1), known: make(chan struct{}),
		seeds: map[wire.StoreID]string{}, lastErr: context.DeadlineExceeded,
	}
	for _, endpoint := range endpoints {
		r.tasks.Go(func(ctx context.Context) { r.watchEndpoint(ctx, endpoint) })
	}
	select {
	case <-r.roster.known:
	case <-ctx.Done():
		r.Close()
		return nil, api.Errorf(api.Code_UNAVAILABLE, "no node answered at %v; check the endpoints and that the cluster is running: %v", endpoints, r.roster.lastErr)
	}
	r.cluster = r.roster.cluster
	// Calls cope if the node has gone again, but not with a refusal.
	first := r.link(r.roster.first)
	if _, err := first.await(ctx); err != nil && first.refused.Load() {
		r.Close()
		return nil, api.Errorf(api.Code_REFUSED, "%v; use a client of the same version as the nodes", err)
	}
	r.tasks.Go(r.watchRoster)
	return r, nil
}

// watchEndpoint finds out who is at an endpoint, and does so again whenever no node answers.
func (r *Router) watchEndpoint(ctx context.Context, endpoint string) {
	for failures := 1; ; failures++ {
		err := r.askEndpoint(ctx, endpoint)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			failures = 0
			for pace.Sleep(ctx, rosterAtMost) && r.connected() {
				continue
			}
			continue
		}
		r.roster.mu.Lock()
		r.roster.lastErr = err
		r.roster.mu.Unlock()
		if r.connected() {
			pace.Sleep(ctx, rosterEvery)
		} else {
			Backoff(ctx, failures+4)
		}
	}
}

func (r *Router) connected() bool {
	for _, l := range *r.links.Load() {
		if l.up() != nil {
			return true
		}
	}
	return false
}

func (r *Router) askEndpoint(ctx context.Context, endpoint string) error {
	conn, err := rpc.Dial(endpoint, r.rpc)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return r.askNodes(ctx, wire.NewRoutingClient(conn), endpoint)
}

func (r *Router) watchRoster(ctx context.Context) {
	for turn := 0; ; {
		select {
		case <-r.roster.stale:
		case <-time.After(rosterEvery):
		case <-ctx.Done():
			return
		}
		ask := func(ctx context.Context, client wire.RoutingClient) error { return r.askNodes(ctx, client, "") }
		if r.askAny(ctx, turn, ask) != nil {
			turn++
		}
		pace.Sleep(ctx, rosterAtMost)
	}
}

// askNodes takes in a node's list of members. If the node was reached by an endpoint, that is given.
func (r *Router) askNodes(ctx context.Context, client wire.RoutingClient, endpoint string) error {
	list, err := client.Nodes(ctx, &wire.NodesRequest{})
	if err != nil {
		return err
	}
	ro := r.roster
	ro.mu.Lock()
	defer ro.mu.Unlock()
	if ro.advertised == nil {
		ro.cluster, ro.first = list.Cluster, list.Store
		r.clockOffset.Store(r.offsetOf(list.Clock))
		close(ro.known)
	}
	if list.Cluster != ro.cluster {
		return api.Errorf(api.Code_REFUSED, "the endpoint %s belongs to another cluster", endpoint)
	}
	ro.advertised = map[wire.StoreID]string{}
	for _, node := range list.Nodes {
		ro.advertised[node.Store] = node.Address
	}
	if endpoint != "" {
		ro.seeds[list.Store] = endpoint
	}
	return nil
}

func (ro *roster) stores() []wire.StoreID {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	return slices.Sorted(maps.Keys(ro.advertised))
}

// address returns where to try a store. Successive turns alternate between its addresses.
func (ro *roster) address(store wire.StoreID, turn int) (string, bool) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	addr, listed := ro.advertised[store]
	if !listed || turn > 0 {
		pace.Signal(ro.stale)
	}
	if seed, ok := ro.seeds[store]; ok && (turn%2 == 0 || !listed) {
		return seed, true
	}
	return addr, listed
}
