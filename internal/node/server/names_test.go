package server_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const sharedName = "ledger.test:7400"

// names is a resolver and a network of its own, in which the node at index i has the address 10.0.0.i, and all share one name.
// No such address reaches the system.
type names struct {
	*servertest.Cluster
	mu     sync.Mutex
	listed []int
}

func startNamed(t *testing.T, listed ...int) *names {
	n := &names{listed: listed}
	n.Cluster = servertest.New(t, 3, func(cfg *server.Config) {
		for i, endpoint := range n.Endpoints() {
			if endpoint == cfg.Listener.Addr().String() {
				cfg.Advertise = fmt.Sprintf("10.0.0.%d:7400", i)
			}
		}
		cfg.Join, cfg.Dial, cfg.Lookup = []string{sharedName}, n.dial, n.lookUp
	})
	for i := range 3 {
		n.Launch(i)
	}
	return n
}

func (n *names) list(indexes ...int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listed = indexes
}

func (n *names) lookUp(context.Context, string) (ips []netip.Addr, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, i := range n.listed {
		ips = append(ips, netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}))
	}
	if ips == nil {
		return nil, errors.New("no such host")
	}
	return ips, nil
}

// dial takes a name to its first address that accepts, as the system does.
func (n *names) dial(ctx context.Context, address string) (conn net.Conn, err error) {
	ips := []netip.Addr{}
	if strings.HasPrefix(address, "10.") {
		ips = append(ips, netip.MustParseAddrPort(address).Addr())
	} else {
		ips, err = n.lookUp(ctx, address)
	}
	for _, ip := range ips {
		if conn, err = socket.Dial(ctx, n.Endpoints()[ip.As4()[3]]); err == nil {
			break
		}
	}
	return conn, err
}

// U5, U7. Bug 2112.
func TestOneNameForAllNodesWorksAsTheirList(t *testing.T) {
	t.Parallel()
	n := startNamed(t, 0, 1, 2)
	require.NoError(t, n.Init(0))
	for i := range 3 {
		n.AwaitReady(i)
	}
	n.Restart(0)
	n.AwaitReady(0)

	for i := range 3 {
		n.Stop(i)
	}
	n.list(0)
	n.Launch(0) // It does not take itself for a cluster of one while the name lacks the others.
	n.Wipe(0)
	n.Launch(0)
	require.ErrorContains(t, n.Init(0), "leads to this node alone")
	n.list()
	require.ErrorContains(t, n.Init(0), "no node answers at "+sharedName)
	n.list(0, 1, 2)
	require.ErrorContains(t, n.Init(0), "no node answers at 10.0.0.1:7400, 10.0.0.2:7400")
	require.Zero(t, n.Node(0).Store())

	n.Launch(1)
	require.True(t, api.HasCode(n.Init(0), api.Code_REFUSED))
}

// R6, U7. The cluster may have grown since the disk was written, by nodes that the resolver leaves out while they are off.
func TestLoneStoreWaitsWhileASharedNameLeadsOnlyToIt(t *testing.T) {
	t.Parallel()
	n := startNamed(t, 0)
	n.Stop(1)
	n.Stop(2)
	_, err := waybill.Init(t.Context(), n.Endpoints()[:1], waybill.AssumeNew())
	require.NoError(t, err)
	n.Stop(0)
	n.Launch(0)
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, n.Node(0).Ready(), sharedName) })
}

// U4. Bug 2112.
func TestClientAsksEveryAddressOfANameAfresh(t *testing.T) {
	t.Parallel()
	n := startNamed(t, 1, 2)
	n.Stop(0)
	require.NoError(t, n.Init(1))
	lookups := 0
	router, err := route.Open(t.Context(), []string{sharedName}, rpc.Options{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		return n.dial(ctx, strings.Replace(address, sharedName, "10.0.0.0:7400", 1)) // It is off.
	}, Lookup: func(context.Context, string) ([]netip.Addr, error) {
		ips := []netip.Addr{netip.MustParseAddr("10.0.0.0"), netip.MustParseAddr("10.0.0.1")}
		lookups++
		return ips[:min(lookups, 2)], nil
	}})
	require.NoError(t, err)
	router.Close()
}

// Bug 2129.
func TestOutageOfNamesStopsNoRequestAndIsNamed(t *testing.T) {
	t.Parallel()
	var out atomic.Bool
	lookUp := func(_ context.Context, host string) ([]netip.Addr, error) {
		if out.Load() {
			return nil, &net.DNSError{Name: host, Err: "no such host"}
		}
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if port, named := strings.CutPrefix(address, "node.test"); named {
			if _, err := lookUp(ctx, "node.test"); err != nil {
				return nil, err
			}
			address = "127.0.0.1" + port
		}
		return socket.Dial(ctx, address)
	}
	c := servertest.Start(t, 3, func(cfg *server.Config) {
		cfg.Advertise, cfg.Dial, cfg.Lookup = strings.Replace(cfg.Listener.Addr().String(), "127.0.0.1", "node.test", 1), dial, lookUp
	})
	db, err := waybill.Open(t.Context(), c.Endpoints()[:1], waybill.WithDialer(dial))
	require.NoError(t, err)
	defer db.Close()
	says := func(problems int, text string) {
		eventually(t, func(t *assert.CollectT) {
			status, err := db.Status(context.Background())
			require.NoError(t, err)
			require.Equal(t, problems > 0, len(status.Problems) > 0, status.Problems)
			require.Contains(t, fmt.Sprint(status.Problems, status.Notes), text)
		})
	}
	says(0, "")
	out.Store(true)
	time.Sleep(2 * time.Minute) // Idle connections close.
	says(0, "could not be looked up")
	_, err = db.Put(t.Context(), []byte("k"), []byte("v"))
	require.NoError(t, err)
	c.Stop(2)
	says(1, "its name cannot be looked up")
}
