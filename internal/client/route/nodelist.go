package route

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A client asks for the cluster's members this often, and sooner when it cannot reach one.
	rosterEvery  = 10 * time.Second
	rosterAtMost = 500 * time.Millisecond
)

var askEndpointsAgain = retry.Policy{First: rosterAtMost, Max: 2 * time.Second}

// nodeList is a client's list of the cluster's members.
type nodeList struct {
	stale  chan struct{}
	relays *relays
	// idSpace never changes, or the repeat of an own ID could apply again.
	idSpace []byte
	// limited says that the certificate had a remit at Open.
	limited bool
	history history
	// fencedAt is as in the last list.
	fencedAt atomic.Uint64

	mu         sync.Mutex
	advertised map[wire.StoreID]string
	// seeds says which store answered at which endpoint. Behind a tunnel or a proxy, that is the only
	// address that works.
	seeds map[wire.StoreID]string
	// givenUp counts the stores that the last list had as given up.
	givenUp int
}

// IDSpace returns that of a client whose certificate had IDs of its own at Open, and otherwise nil.
func (r *Router) IDSpace() []byte {
	if r.nodeList == nil {
		return nil
	}
	return r.nodeList.idSpace
}

// FencedAt is that of a client's last list of the members.
func (r *Router) FencedAt() uint64 { return r.nodeList.fencedAt.Load() }

// Open returns a client's router, once the endpoints have shown which cluster they mean. It keeps trying
// them until ctx ends. The router finds the other nodes by itself, and never talks to another cluster.
func Open(ctx context.Context, endpoints []string, options rpc.Options) (*Router, error) {
	lists, err := findCluster(ctx, endpoints, options)
	if err != nil {
		return nil, err
	}
	options.Cluster, options.Last = lists[0].Cluster, &rpc.LastAddresses{}
	r := newRouter(options, nil)
	r.cluster, r.nodeList = options.Cluster, &nodeList{stale: make(chan struct{}, 1), relays: &r.relays, seeds: map[wire.StoreID]string{}}
	r.nodeList.idSpace = lists[0].IdSpace[:min(len(lists[0].IdSpace), keys.IDSpaceBytes)]
	r.nodeList.limited = lists[0].Limited || len(lists[0].IdSpace) > 0
	r.clockOffset.Store(r.offsetOf(lists[0].Clock + uint64(time.Since(lists[0].received))))
	for _, list := range slices.Backward(lists) {
		r.nodeList.note(list.NodesResponse, list.endpoint)
	}
	if ctx.Value(alwaysRelayKey{}) != nil {
		r.relays.until.Store(math.MaxInt64)
	}
	// Calls cope if the node has gone again, but not with a refusal.
	first := r.link(lists[0].Store)
	if _, err := first.await(ctx); err != nil && first.refused.Load() {
		r.Close()
		return nil, api.Errorf(api.Code_REFUSED, "%v", err)
	}
	r.beginDetours(first)
	r.tasks.Go(func(ctx context.Context) { r.watchEndpoints(ctx, endpoints) })
	r.tasks.Go(r.watchRoster)
	return r, nil
}

// watchEndpoints finds out who is at the endpoints that are no member's own address, and asks them all
// whenever no node answers, since the members may have moved.
func (r *Router) watchEndpoints(ctx context.Context, endpoints []string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var busy sync.Map // by endpoint
	ask := func(skip map[string]bool) {
		unknown := slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool { return skip[endpoint] })
		for _, endpoint := range resolve(ctx, unknown, r.rpc).Addresses {
			if skip[endpoint] {
				continue
			}
			if _, asked := busy.LoadOrStore(endpoint, true); asked {
				continue
			}
			calls.Go(func() {
				defer busy.Delete(endpoint)
				if list, err := askEndpoint(ctx, endpoint, r.rpc); err == nil && list.Cluster == r.cluster {
					r.nodeList.note(list, endpoint)
				}
			})
		}
	}
	for next, pause, tries := time.Now(), time.Duration(0), 0; pace.Sleep(ctx, pause); {
		if pause = rosterAtMost; !r.connected() {
			ask(nil)
			tries++
			pause = askEndpointsAgain.Delay(tries)
		} else if tries = 0; !time.Now().Before(next) {
			ask(r.nodeList.addresses())
			next = time.Now().Add(rosterEvery)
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
	for tries := 0; ; {
		select {
		case <-r.nodeList.stale:
		case <-time.After(rosterEvery):
		case <-ctx.Done():
			return
		}
		if r.askAny(ctx, tries, r.askNodes) != nil {
			tries++
		}
		pace.Sleep(ctx, rosterAtMost)
	}
}

func (r *Router) askNodes(ctx context.Context, client wire.RoutingClient) error {
	list, err := client.Nodes(ctx, &wire.NodesRequest{})
	if err == nil {
		r.nodeList.note(list, "")
	}
	return err
}

// note takes in a node's list of members. If the node was reached by an endpoint, that is given.
func (ro *nodeList) note(list *wire.NodesResponse, endpoint string) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	if ro.history.see(len(list.GivenUp)) == nil {
		return
	}
	if len(list.GivenUp) > ro.givenUp {
		ro.givenUp = len(list.GivenUp)
		maps.DeleteFunc(ro.seeds, func(store wire.StoreID, _ string) bool {
			return !slices.ContainsFunc(list.Nodes, func(n *wire.NodesResponse_Node) bool { return n.Store == store })
		})
	}
	ro.fencedAt.Store(list.FencedAt)
	ro.relays.choose(list.Nodes)
	ro.advertised = map[wire.StoreID]string{}
	for _, node := range list.Nodes {
		ro.advertised[node.Store] = node.Address
	}
	if endpoint != "" {
		ro.seeds[list.Store] = endpoint
	}
}

// addresses returns those at which it is known which store is there.
func (ro *nodeList) addresses() map[string]bool {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	known := map[string]bool{}
	for _, stores := range []map[wire.StoreID]string{ro.advertised, ro.seeds} {
		for _, address := range stores {
			known[address] = true
		}
	}
	return known
}

func (ro *nodeList) stores() []wire.StoreID {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	return slices.Sorted(maps.Keys(ro.advertised))
}

// address returns where to try a store. Successive tries alternate between its addresses.
func (ro *nodeList) address(store wire.StoreID, tries int) (string, bool) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	addr, listed := ro.advertised[store]
	if !listed || tries > 0 {
		pace.Signal(ro.stale)
	}
	if seed, ok := ro.seeds[store]; ok && (tries%2 == 0 || !listed) {
		return seed, true
	}
	return addr, listed
}
