package kvservice_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

type namedConn struct {
	net.Conn
	host string
}

func (c namedConn) RemoteAddr() net.Addr { return &net.UnixAddr{Name: c.host + ":1"} }

// tenant is some clients of one name, and what became of the gets that they began after warmUp.
type tenant struct {
	routers []*route.Router

	mu     sync.Mutex
	took   []time.Duration
	failed int
}

const warmUp, measured = 4 * time.Second, 3 * time.Second

func (c *cluster) tenant(name string, connections int) *tenant {
	options, t := rpc.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != address(1) {
			return c.options(client).Dial(ctx, addr)
		}
		near, far := net.Pipe()
		c.nodes[1].listener.conns <- namedConn{far, name}
		return near, nil
	}}, &tenant{}
	for range connections {
		r, err := route.Open(c.within(time.Second), []string{address(1)}, options)
		require.NoError(c.t, err)
		c.t.Cleanup(r.Close)
		t.routers = append(t.routers, r)
	}
	return t
}

// offer starts gets at a steady rate, however they are answered.
func (t *tenant) offer(calls *sync.WaitGroup, perSecond int) {
	calls.Go(func() {
		for i, began := 0, time.Now(); time.Since(began) < warmUp+measured; i++ {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), time.Second)
				defer cancel()
				due := time.Now()
				_, err := t.routers[i%len(t.routers)].Do(ctx, get("a"))
				t.mu.Lock()
				defer t.mu.Unlock()
				switch at := time.Since(began); {
				case err != nil && at > warmUp:
					t.failed++
				case at > warmUp && at < warmUp+measured:
					t.took = append(t.took, time.Since(due))
				}
			})
			time.Sleep(time.Second / time.Duration(perSecond))
		}
	})
}

func (t *tenant) perSecond() float64 { return float64(len(t.took)) / measured.Seconds() }

func (t *tenant) p99() time.Duration {
	slices.Sort(t.took)
	return t.took[len(t.took)*99/100]
}

// capacity is the gets a second that node 1 serves in beside.
const capacity = 2000

// beside runs a ledger on one connection, and a batch job that offers three times the capacity on sixteen.
func beside(t *testing.T, ledgerPerSecond int, rules ...*api.CallerRule) (ledger, batch *tenant) {
	simulate(t, func(c *cluster) {
		c.throttle(1, time.Second/capacity)
		c.nodes[1].budget.Callers.SetRules(rules)
		ledger, batch = c.tenant("ledger", 1), c.tenant("batch", 16)
		var calls sync.WaitGroup
		ledger.offer(&calls, ledgerPerSecond)
		batch.offer(&calls, 3*capacity)
		calls.Wait()
		time.Sleep(2 * time.Second)
		c.requireBudgetIsFree()
	})
	t.Logf("ledger: %.0f/s, p99 %v, %d failed; batch: %.0f/s", ledger.perSecond(), ledger.p99(), ledger.failed, batch.perSecond())
	return ledger, batch
}

func TestCallerOfLowPriorityLeavesAnotherAloneAndIsNotStarved(t *testing.T) {
	ledger, batch := beside(t, capacity/2, &api.CallerRule{Name: "batch", Priority: api.CallerRule_LOW})
	require.Zero(t, ledger.failed)
	require.Less(t, ledger.p99(), 10*time.Millisecond)
	require.Greater(t, batch.perSecond(), capacity/8.0)

	ledger, _ = beside(t, capacity/2)
	require.Positive(t, ledger.failed, "without a rule")
}

func TestCallerOfLowPriorityIsNotStarvedByOneThatWantsAll(t *testing.T) {
	ledger, batch := beside(t, 2*capacity, &api.CallerRule{Name: "batch", Priority: api.CallerRule_LOW})
	require.Greater(t, ledger.perSecond(), capacity*0.75)
	require.Greater(t, batch.perSecond(), capacity/32.0)
}

func TestNamesShareEquallyWhateverTheirConnections(t *testing.T) {
	ledger, batch := beside(t, capacity, &api.CallerRule{Name: "batch"})
	require.InEpsilon(t, capacity/2, ledger.perSecond(), 0.25)
	require.InEpsilon(t, capacity/2, batch.perSecond(), 0.25)
}

func TestRateHoldsAcrossManyConnections(t *testing.T) {
	ledger, batch := beside(t, capacity/4, &api.CallerRule{Name: "batch", Rate: 300})
	require.Zero(t, ledger.failed)
	require.InEpsilon(t, 300, batch.perSecond(), 0.1)
}
