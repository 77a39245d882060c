package kvservice_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const answersRoom = budgetBytes * 2 / 3

// serveLarge has node 1 answer each request with the largest value.
func (c *cluster) serveLarge() {
	value := make([]byte, api.MaxValueBytes)
	c.intercept(1, func(_ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		done(&wire.Response{Rows: []*wire.Row{{Value: value}}})
	})
}

// slowLink reads 100 KB a second.
type slowLink struct {
	net.Conn
	read *atomic.Int64
}

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 10_000)])
	l.read.Add(int64(n))
	time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	return n, err
}

func TestSteadySlowReadersWaitForRoomAndAreAnsweredOnce(t *testing.T) {
	simulate(t, func(c *cluster) {
		const clients = 2 * answersRoom / api.MaxValueBytes
		c.serveLarge()
		var left atomic.Int64
		var calls sync.WaitGroup
		for range clients {
			var read atomic.Int64
			options := rpc.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := c.options(client).Dial(ctx, addr)
				return slowLink{conn, &read}, err
			}}
			r, err := route.Open(c.t.Context(), []string{address(1)}, options)
			require.NoError(c.t, err)
			left.Add(1)
			calls.Go(func() {
				defer left.Add(-1)
				defer r.Close()
				_, err := r.Do(c.t.Context(), get("a"))
				assert.NoError(c.t, err)
				assert.InEpsilon(c.t, api.MaxValueBytes, read.Load(), 0.02, "nothing is sent twice")
			})
		}
		var most int64
		for ; left.Load() > 0; time.Sleep(time.Second) {
			most = max(most, c.nodes[1].book.Usage()[account.Client].Bytes)
		}
		calls.Wait()
		assert.InEpsilon(c.t, answersRoom, most, 0.1)
		c.requireBudgetIsFree()
	})
}

func TestStreamsThatStopReadingAreClosedOnlyForOthersAndTheOldestFirst(t *testing.T) {
	simulate(t, func(c *cluster) {
		const fit, more = answersRoom / api.MaxValueBytes, 10
		c.serveLarge()
		var streams []rawStream
		for i := range fit + more {
			if i == fit {
				time.Sleep(15 * time.Second)
				require.Equal(c.t, fit, c.nodes[1].book.Usage()[account.Client].Connections)
			}
			stream := c.stream()
			require.NoError(c.t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{get("a")}}))
			streams = append(streams, stream)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		require.LessOrEqual(c.t, c.nodes[1].book.Usage()[account.Client].Bytes, int64(answersRoom))
		for i, stream := range streams {
			// Each that waits asks for an eighth more than it needs, which may cost two further ones.
			if _, err := stream.Recv(); i < more || i >= more+2 {
				require.Equal(c.t, i < more, err != nil, "stream %d: %v", i, err)
			}
		}
	})
}
