package kv_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Bug 1379.
func TestLostResultsOutliveTheHistory(t *testing.T) {
	for name, splits := range map[string][]string{"one range": nil, "several": {"h", "p"}} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 1, splits)
			var network lossyNetwork
			db := f.connect(waybill.WithDialer(network.dial))
			a, b, n, z := []byte("a"), []byte("b"), []byte("n"), []byte("z")
			_, err := db.Exec(f.ctx, waybill.NewTxn().Put(a, []byte("first")).Put(z, []byte("last")))
			require.NoError(t, err)
			txn, large := waybill.NewTxn().Get(z).Get(n).Get(a).Add(n, 1).Add(b, 2), strings.Repeat("x", waybill.MaxValueBytes)
			for _, key := range []string{"c", "d", "x", "y"} {
				f.put(key, large)
				txn.Get([]byte(key))
			}
			f.shown(db.GetMany(f.ctx, [][]byte{a, n, z})) // It can look up no routes while it is deaf.

			network.deaf.Store(true)
			var result waybill.Result
			var call errgroup.Group
			call.Go(func() (err error) {
				result, err = db.Exec(f.ctx, txn)
				return err
			})
			f.awaitValue("n", "1")
			f.awaitValue("b", "2")
			collect := &wire.Collect{Oldest: uint64(f.put("a", "", "n", "7", "z", ""))}
			for _, key := range [][]byte{a, n, z} {
				at, err := f.cluster.KV(0).Router().Locate(f.ctx, keys.User(key), false)
				require.NoError(t, err)
				_, err = f.cluster.KV(0).Router().Do(f.ctx, &wire.Request{Key: at.Range.Start, End: at.Range.End, Collect: collect})
				require.NoError(t, err)
			}
			network.deaf.Store(false)

			require.NoError(t, call.Wait())
			for _, row := range result.Gets[3:] {
				require.Len(t, row.Value, len(large))
			}
			require.Equal(t, []string{"z=last", "n", "a=first", "n=1", "b=2"}, f.shown(append(result.Gets[:3], result.Counters...), nil))
		})
	}
}
