package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// X17: the first add's anchor has a clock that is ahead, and its part stays unresolved. These are the ways in which its caller can hear of it.
func TestAddLiesAboveOneThatWasAcknowledged(t *testing.T) {
	for name, acknowledge := range map[string]func(c *Cluster, decision *wire.Request, at uint64){
		"its coordinator tells the counter's holder, which hands off": func(c *Cluster, _ *wire.Request, at uint64) {
			c.Must(&wire.Request{Key: Key("c"), Resolve: &wire.Resolve{Timestamp: at}})
			c.Transfer("c", 3)
		},
		"it is sent again": func(c *Cluster, decision *wire.Request, _ uint64) { c.Must(decision) },
		"its outcome is asked for": func(c *Cluster, decision *wire.Request, _ uint64) {
			c.Must(&wire.Request{Key: decision.Key, Settle: &wire.Settle{Id: decision.Commit.Id}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Split("zz")
				c.Transfer("zz", 2)
				c.Skew(200*time.Millisecond, 2)
				time.Sleep(2 * time.Second)
				parts := adders(2)
				first := parts[0].Prepare
				decision := &wire.Request{Key: first.Id.Anchor, Commit: &wire.Commit{
					Id: first.Id, Attempt: first.Attempt, Txn: &wire.Txn{}, Slotted: true, MinTimestamp: c.Must(parts[0]).Timestamp, Parts: [][]byte{Key("c")},
				}}
				at := c.Must(decision).Timestamp
				acknowledge(c, decision, at)
				require.Greater(t, c.Must(parts[1]).Timestamp, at)
			})
		})
	}
}
