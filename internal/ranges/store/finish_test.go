package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// adders returns the prepares of parts that each add one to "c". Their anchors are in the last range, and in different slots (X13).
func adders(n int) (prepares []*wire.Request) {
	const slots = 1 << 14
	taken := map[uint32]bool{}
	for i := 0; len(prepares) < n; i++ {
		if anchor := Key(fmt.Sprint("zz", i)); !taken[wire.KeyHash(anchor)%slots] {
			taken[wire.KeyHash(anchor)%slots] = true
			req := preparePut("c", "")
			req.Prepare.Id.Anchor, req.Prepare.Shares = anchor, true
			req.Prepare.Txn.Writes[0] = &wire.Write{Key: Key("c"), Kind: wire.Write_ADD, Delta: 1, Commutes: true}
			prepares = append(prepares, req)
		}
	}
	return prepares
}

func resolution(prepare *wire.Request, ts uint64) *wire.Request {
	return &wire.Request{Key: prepare.Key, Resolve: &wire.Resolve{Attempt: prepare.Prepare.Attempt.Nonce, Timestamp: ts}}
}

// The holder has heard of each commit once. Then those callers give up, and no anchor can be asked.
func TestHolderWritesCommittedPartsWithoutTheirCallers(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		parts := adders(51)
		defer strand(c, parts[0])()
		for _, part := range parts[1:] {
			c.Start(1, resolution(part, c.Must(part).Timestamp))
		}
		time.Sleep(2 * time.Second)
		began := time.Now()
		resolveAt(c, parts[0], 0)
		require.Equal(t, "50", Value(c.Must(Get("c", 0))))
		require.Less(t, time.Since(began), 200*time.Millisecond)
	})
}

// X2: each of these requests waits for one part at a time.
func TestAbandonedPartsAreSettledTogether(t *testing.T) {
	const parts = 400
	for name, req := range map[string]*wire.Request{"a scan": scanOf("a", "d"), "a get": Get("c", 0)} {
		for lost, limit := range map[string]time.Duration{"the anchor's holder": time.Second, "only the coordinator": 4500 * time.Millisecond} {
			t.Run(name+" after the loss of "+lost, func(t *testing.T) {
				Run(t, 3, func(c *Cluster) {
					c.Split("zz")
					for _, part := range adders(parts) {
						c.Start(1, part)
					}
					time.Sleep(10 * time.Millisecond)
					if lost == "the anchor's holder" {
						c.Transfer("zz", 2)
					}
					began := time.Now()
					c.Must(req)
					require.Less(t, time.Since(began), limit)
				})
			})
		}
	}
}

// X13: the range has as many parts as may share a counter, and the first of them is written.
func TestAddBesideTheMostSharersDoesNotConflict(t *testing.T) {
	Run(t, 1, func(c *Cluster) {
		parts := adders(wire.MaxSharers + 1)
		first, last := parts[0], parts[wire.MaxSharers]
		vote := c.Must(first).Timestamp
		for _, part := range parts[1:wire.MaxSharers] {
			c.Start(1, part)
		}
		time.Sleep(50 * time.Millisecond)
		c.Start(1, resolution(first, vote))
		last.Prepare.Alone = true
		answer := c.Start(1, last)
		resolveAt(c, parts[1], 0)
		voted := <-answer
		require.NoError(t, voted.Err())
		require.Greater(t, voted.Timestamp, vote)
	})
}
