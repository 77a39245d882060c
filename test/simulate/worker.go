package simulate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/test/bubble"
	"github.com/tallowmere/waybill/test/sim"
)

const (
	latency = 500 * time.Microsecond
	// simulatedLimit is for one test what go test's default is for a package.
	simulatedLimit = 10 * time.Minute
)

// runInBubble never returns. It wraps all of m.Run, since the T that a bubble gives can have no subtests.
func runInBubble(m *testing.M) {
	var beats atomic.Int64
	go watch(&beats)
	today := time.Now()
	if bubble.Exact {
		today = time.Date(2027, time.June, 1, 0, 0, 0, 0, time.UTC)
		cryptotest.SetGlobalRandom(new(testing.T), 1)
	}
	bubble.Test(new(testing.T), func(t *testing.T) {
		time.Sleep(time.Until(today)) // A bubble begins in 2000, before the times in stored fixtures.
		go bubble.CollectGarbage(t.Context())
		socket.Simulated = sim.NewLoopback(1, latency)
		http.DefaultTransport.(*http.Transport).DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return socket.Dial(ctx, address)
		}
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				beats.Add(1)
			}
		}()
		code := m.Run()
		if bubble.Exact {
			fmt.Printf("runs that did the same end with the same number: %x\n", rand.Uint64())
		}
		os.Exit(code)
	})
}
