package rescue

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
)

const (
	// knockTime bounds each of the two waits of a knock: for a connection, and for an answer.
	knockTime    = 3 * time.Second
	knocksAtOnce = 64
)

// CheckStopped refuses if any node of the cluster may still be running with a store. A lost one that does is not lost,
// and a surveyed one has left its survey behind, or was surveyed from a copy. If the surveys are of running stores, only lost nodes are asked.
func (p *Plan) CheckStopped(ctx context.Context) error {
	addresses := p.addresses()
	if p.running() {
		addresses = p.lostAddresses()
	}
	refusals := make([]error, len(addresses))
	var group errgroup.Group
	group.SetLimit(knocksAtOnce)
	for i, address := range addresses {
		group.Go(func() error {
			refusals[i] = p.checkAddress(ctx, address)
			return nil
		})
	}
	_ = group.Wait() // none fails
	return cmp.Or(ctx.Err(), cmp.Or(refusals...), p.checkAllAsked())
}

func (p *Plan) addresses() []string {
	addresses := slices.Collect(maps.Values(p.LostAt))
	for _, s := range p.surveys {
		addresses = slices.AppendSeq(addresses, maps.Values(s.Addresses))
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// checkAllAsked refuses to take a node for stopped only because nobody knows where it is.
func (p *Plan) checkAllAsked() error {
	for _, node := range p.lost {
		if p.LostAt[node] == "" && !slices.ContainsFunc(p.stores(), func(store wire.StoreID) bool {
			return p.surveys[store].Addresses[node] != "" || slices.Contains(p.surveys[store].Removed, p.latest[node])
		}) {
			return refuse("no survivor knows the address of node %d, which may still be running: add --lost-at %[1]d=HOST:PORT", node)
		}
	}
	return nil
}

func (p *Plan) checkAddress(ctx context.Context, address string) error {
	if !p.knock(ctx, address) {
		return nil
	}
	dial := enrol.Dial(func(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, p.RPC) })
	switch seen := dial.Identify(ctx, []string{address})[0]; {
	case seen.Err != nil:
		return refuse("something listens at %s, the address of one of the nodes, and does not say what it is (%v): "+
			"if the cluster has TLS, give a node's --certs-dir; otherwise stop it, or cut this machine off from it", address, seen.Err)
	case !slices.Contains(p.clusters, seen.Cluster) && seen.Cluster != p.ID(), seen.Store == 0 && (seen.Roll == nil || seen.Roll.Plan == p.ID()):
		return nil
	case seen.Store == 0:
		return refuse("node %d is waiting at %s with another plan: stop all surviving nodes first", wire.NodeOf(seen.Roll.From), address)
	case slices.Contains(p.lost, wire.NodeOf(seen.Store)):
		return refuse("node %d is not lost: it is running at %s with its store, and may have writes that the others lack", wire.NodeOf(seen.Store), address)
	case p.running():
		return nil // A survivor has taken the address over.
	default:
		return refuse("node %d is running at %s: stop all surviving nodes first", wire.NodeOf(seen.Store), address)
	}
}

// knock reports whether a program is behind an address, even one that is paused or that this one cannot talk to. A node
// answers a TLS greeting with something, whether or not it has TLS. A proxy with nothing behind it just hangs up.
func (p *Plan) knock(ctx context.Context, address string) bool {
	dialling, stop := context.WithTimeout(ctx, knockTime)
	defer stop()
	dial := p.RPC.Dial
	if dial == nil {
		dial = socket.Dial
	}
	conn, err := dial(dialling, address)
	if err != nil {
		return false
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, knockTime)
	defer cancel()
	err = tls.Client(conn, &tls.Config{ServerName: "waybill", MinVersion: tls.VersionTLS13}).HandshakeContext(ctx)
	return !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE)
}
