package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// prepareAdds returns a part that shares the counters "b", "p" and "x".
func prepareAdds(delta int64) *wire.Request {
	part := preparePut("b", "")
	part.Prepare.Shares, part.Prepare.Txn.Writes = true, nil
	for _, key := range []string{"b", "p", "x"} {
		part.Prepare.Txn.Writes = append(part.Prepare.Txn.Writes, &wire.Write{Key: Key(key), Kind: wire.Write_ADD, Delta: delta, Commutes: true})
	}
	return part
}

// Bug 1000: a coordinator that cannot reach its anchor gives up, and knows nothing of pieces.
func TestAbortOfADividedPartFreesItsPieces(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		part := prepareAdds(1)
		defer strand(c, part)()
		c.Split("m")
		c.Split("w")
		resolveAt(c, part, 0)
		requireValues(c, 0, map[string]string{"b": "", "p": "", "x": ""})
	})
}

// X13, X16: the later commit is resolved first, so each of its halves waits for the other's.
func TestDividedPartsAddOnceToTheirSharedCounters(t *testing.T) {
	for name, meanwhile := range map[string]func(*Cluster){
		"as it is":          func(*Cluster) {},
		"after lease moves": func(c *Cluster) { c.Transfer("b", 2); c.Transfer("x", 3) },
		"after a crash":     func(c *Cluster) { c.Crash(c.Route("p").Holder) },
		"merged again":      func(c *Cluster) { c.Must(c.Merge("b")); c.Must(c.Merge("b")) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				first, second := prepareAdds(1), prepareAdds(10)
				defer strand(c, second)()
				first.Prepare.Id.Anchor = second.Prepare.Id.Anchor
				c.Must(first)
				c.Split("m")
				c.Split("w")
				earlier, later := c.Must(Put("a", "")).Timestamp, c.Must(Put("a", "")).Timestamp
				resolved := make(chan error, 1)
				go func() {
					_, err := c.Do(&wire.Request{Key: second.Key, Resolve: &wire.Resolve{Attempt: second.Prepare.Attempt.Nonce, Timestamp: later}})
					resolved <- err
				}()
				time.Sleep(50 * time.Millisecond)
				meanwhile(c)
				resolveAt(c, first, earlier)
				require.NoError(c.T, <-resolved)
				resolveAt(c, second, later)
				requireValues(c, earlier, map[string]string{"b": "1", "p": "1", "x": "1"})
				requireValues(c, 0, map[string]string{"b": "11", "p": "11", "x": "11"})
			})
		})
	}
}

// X7, X16: a recovery may keep any one of the ranges.
func TestEachPieceUnderAnOwnIDLeavesAReceipt(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		part, anchor := prepareAdds(1), keys.Txn("mine")
		part.Prepare.Id = &wire.TxnID{Anchor: anchor}
		c.Split("a")
		c.Split("z")
		lost := c.Store(1).Lookup(anchor, false).Range.Id
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Range != lost })
		defer c.SetFilter(nil)
		commit := c.Must(part).Timestamp
		c.Split("m")
		c.Split("w")
		resolveAt(c, part, commit)
		for _, key := range []string{"a", "m", "w"} {
			receipts := c.Must(&wire.Request{Key: Key(key), End: Key("z"), OwnIds: &wire.OwnIDs{ReceiptsAfter: commit - 1}}).Rows
			require.Len(t, receipts, 1, key)
			require.Equal(t, anchor, receipts[0].Key)
		}
	})
}
