package kvservice_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// Bug 4041: by their own rows the budget admits all the commits at once, and their entries are several times what it allows.
func TestCommitsTakeTurnsForTheRoomOfTheirEntries(t *testing.T) {
	const commits, rows, indexes = 6, 5000, 8
	simulate(t, func(c *cluster) {
		var lacking wire.LacksEntries
		for id := range uint64(indexes) {
			lacking = append(lacking, &wire.Index{Id: id + 1, Prefix: []byte("s/"), Fields: []string{"a"}})
		}
		holder := c.route(key("s/")).Holder
		budget := c.nodes[holder].budget
		var mu sync.Mutex
		var inMemory, most int64
		c.intercept(holder, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			if req.Commit == nil {
				done(serve())
				return
			}
			if len(req.Commit.Txn.Indexes) == 0 {
				done(wire.Failure(lacking))
				return
			}
			mu.Lock()
			defer mu.Unlock()
			inMemory += int64(req.Rows())
			most = max(most, inMemory)
			assert.GreaterOrEqual(t, budget.Usage()[admission.Finishing].Held.Rows, inMemory, "all that is made has been charged")
			time.AfterFunc(100*time.Millisecond, func() {
				mu.Lock()
				inMemory -= int64(req.Rows())
				mu.Unlock()
				done(serve())
			})
		})

		client := c.open(holder)
		var callers sync.WaitGroup
		for n := range uint64(commits) {
			txn := &wire.Txn{}
			for i := range rows {
				txn.Writes = append(txn.Writes, &wire.Write{Key: key(fmt.Sprintf("s/%d/%04d", n, i)), Value: []byte(`{"a":1}`)})
			}
			callers.Go(func() {
				_, err := client.Commit(c.within(time.Minute), &wire.Commit{Id: &wire.TxnID{Anchor: txn.Writes[0].Key, Born: 1, Nonce: n + 1}, Txn: txn})
				assert.NoError(t, err)
			})
		}
		callers.Wait()
		time.Sleep(time.Second)
		require.Greater(t, most, int64(rows*indexes))
		require.LessOrEqual(t, most, budget.Limit().Rows)
		require.Zero(t, budget.Usage()[admission.Finishing].Held.Rows)
	})
}
