package route

import (
	"context"
	"maps"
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

	mu         sync.Mutex
	advertised map[wire.StoreID]string
	// seeds says which store answered at which endpoint. Behind a tunnel or a proxy, that is the only
	// address that works.
	seeds map[wire.StoreID]string
}

// Open returns a client's router, once the endpoints have shown which cluster they mean. It keeps trying
// them until ctx ends. The router finds the other nodes by itself, and never talks to another cluster.
func Open(ctx context.Context, endpoints []string, options rpc.Options) (*Router, error) {
	lists, err := findCluster(ctx, endpoints, options)
	if err != nil {
		return nil, err
	}
	options.Cluster = lists[0].Cluster
	r := newRouter(options, nil)
	r.cluster, r.roster = options.Cluster, &roster{stale: make(chan struct{}, 1), seeds: map[wire.StoreID]string{}}
	r.clockOffset.Store(r.offsetOf(lists[0].Clock + uint64(time.Since(lists[0].received))))
	for _, list := range slices.Backward(lists) {
		r.roster.note(list.NodesResponse, list.endpoint)
	}
	// Calls cope if the node has gone again, but not with a refusal.
	first := r.link(lists[0].Store)
	if _, err := first.await(ctx); err != nil && first.refused.Load() {
		r.Close()
		return nil, api.Errorf(api.Code_REFUSED, "%v", err)
	}
	for _, endpoint := range endpoints {
		answered := slices.ContainsFunc(lists, func(list memberList) bool { return list.endpoint == endpoint })
		r.tasks.Go(func(ctx context.Context) { r.watchEndpoint(ctx, endpoint, answered) })
	}
	r.tasks.Go(r.watchRoster)
	return r, nil
}

// watchEndpoint finds out who is at an endpoint, and does so again whenever no node answers.
func (r *Router) watchEndpoint(ctx context.Context, endpoint string, answered bool) {
	for failures := 0; ctx.Err() == nil; {
		switch {
		case answered:
			for failures = 0; pace.Sleep(ctx, rosterAtMost) && r.connected(); {
				continue
			}
		case r.connected():
			for range rosterEvery / rosterAtMost {
				if !pace.Sleep(ctx, rosterAtMost) || !r.connected() {
					break
				}
			}
		default:
			failures++
			askAgain.Wait(ctx, failures)
		}
		list, err := askEndpoint(ctx, endpoint, r.rpc)
		if answered = err == nil && list.Cluster == r.cluster; answered {
			r.roster.note(list, endpoint)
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

func (r *Router) watchRoster(ctx context.Context) {
	for turn := 0; ; {
		select {
		case <-r.roster.stale:
		case <-time.After(rosterEvery):
		case <-ctx.Done():
			return
		}
		if r.askAny(ctx, turn, r.askNodes) != nil {
			turn++
		}
		pace.Sleep(ctx, rosterAtMost)
	}
}

func (r *Router) askNodes(ctx context.Context, client wire.RoutingClient) error {
	list, err := client.Nodes(ctx, &wire.NodesRequest{})
	if err == nil {
		r.roster.note(list, "")
	}
	return err
}

// note takes in a node's list of members. If the node was reached by an endpoint, that is given.
func (ro *roster) note(list *wire.NodesResponse, endpoint string) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	ro.advertised = map[wire.StoreID]string{}
	for _, node := range list.Nodes {
		ro.advertised[node.Store] = node.Address
	}
	if endpoint != "" {
		ro.seeds[list.Store] = endpoint
	}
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
