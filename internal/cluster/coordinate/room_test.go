package coordinate_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// P10: the limit on results is for all parts together, and however unevenly they share it, what fits is served.
func TestPartsShareTheLimitOnResults(t *testing.T) {
	ctx, b := openBank(t, servertest.Start(t, 1))
	large, counter := bytes.Repeat([]byte("v"), api.MaxValueBytes), account(1)
	for i := 0; i < accounts; i += 6 {
		_, err := b.db.Put(ctx, account(i), large)
		require.NoError(t, err)
	}
	commits := 0
	for _, c := range []struct {
		largeGets [4]int // in each range
		fits      bool
	}{
		{[4]int{0, 15, 0, 0}, true}, {[4]int{15, 0, 0, 0}, true}, {[4]int{1, 12, 1, 1}, true},
		{[4]int{0, 6, 6, 6}, false}, {[4]int{9, 0, 0, 9}, false}, {[4]int{0, 17, 0, 0}, false},
	} {
		txn := &wire.Txn{Writes: []*wire.Write{{Key: counter, Kind: wire.Write_ADD, Delta: 1}}}
		want := 0
		for i, n := range c.largeGets {
			txn.Gets = slices.Concat(txn.Gets, slices.Repeat([][]byte{account(6 * i)}, n), slices.Repeat([][]byte{account(6*i + 2)}, 20))
			want += n * len(large)
		}
		for _, id := range []*wire.TxnID{{Anchor: counter, Born: b.db.Router().Time(), Nonce: rand.Uint64()}, {Anchor: keys.Txn(fmt.Sprint(rand.Uint64()))}} {
			resp, err := b.db.Router().Commit(ctx, &wire.Commit{Id: id, Txn: txn})
			if !c.fits {
				require.True(t, api.HasCode(err, api.Code_INVALID), "%v: %v", c.largeGets, err)
				continue
			}
			require.NoError(t, err, c.largeGets)
			commits++
			if !resp.Repeated {
				require.Equal(t, want, resp.ValueBytes(len(txn.Gets)))
			}
		}
	}
	counted, err := balance(b.db.Get(ctx, counter, 0))
	require.NoError(t, err)
	require.EqualValues(t, commits, counted, "a refused transaction applies nothing")
}
