package kvservice_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Their own nodes have room for the answers, or had until the callers left. The holder has room for a few.
func TestSmallTransactionsWithLargeResultsTakeTurnsAtTheirHolder(t *testing.T) {
	const calls, room = 30, 4 << 20
	for _, prepare := range []bool{false, true} {
		simulate(t, func(c *cluster) {
			var begun atomic.Int32
			released := make(chan struct{})
			c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
				if req.Rows() == 0 {
					done(serve())
					return
				}
				begun.Add(1)
				go func() { <-released; done(&wire.Response{Timestamp: 1}) }()
			})
			var sent sync.WaitGroup
			for i := range uint64(calls) {
				commit := increment("a", i+1)
				commit.Txn.Gets, commit.Txn.Room = [][]byte{key("a")}, room
				req := &wire.Request{Key: key("a"), Commit: commit}
				if prepare {
					req.Commit, req.Prepare = nil, &wire.Prepare{Id: commit.Id, Attempt: &wire.Attempt{Nonce: i + 1}, Txn: &wire.Txn{Gets: commit.Txn.Gets, Room: room}}
				}
				sent.Go(func() {
					_, err := c.nodes[wire.StoreID(1+i%3)].router.Do(c.t.Context(), req)
					assert.NoError(c.t, err)
				})
			}
			time.Sleep(5 * time.Second)
			assert.EqualValues(c.t, budgetBytes/8/room, begun.Load(), "prepare: %v", prepare)
			assert.Zero(c.t, c.mustGet(c.open(1), "b"), "small requests go on")
			close(released)
			sent.Wait()
			c.requireBudgetIsFree()
		})
	}
}

func TestTooManyRowsAreRefusedAlsoIfTheyAreForwardedToTheirHolder(t *testing.T) {
	simulate(t, func(c *cluster) {
		commit, stream := increment("a", 1), c.stream()
		commit.Txn.Gets = slices.Repeat([][]byte{key("a")}, 2*int(c.nodes[1].budget.Limit().Rows))
		require.NoError(c.t, stream.Send(&wire.RequestBatch{Forwarded: []*wire.Request{{Key: key("a"), Commit: commit}}}))
		in, err := stream.Recv()
		require.NoError(c.t, err)
		require.Equal(c.t, api.Code_INVALID, in.Responses[0].Error.GetCode())
		require.Zero(c.t, c.takeRequests())
	})
}
