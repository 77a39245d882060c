package kv_test

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/test/known"
)

// Bug 1379.
func TestLostResultsOutliveTheHistory(t *testing.T) { requireLostResults(t, "a", true) }

func TestLostResultsOutliveTheHistoryOfALargeValue(t *testing.T) {
	if !known.Issue(t, "A one-shot that has committed can fail with `outcome_unknown` if `history` is under an hour", "its results could not be read back") {
		requireLostResults(t, "c", true)
	}
}

func TestLostResultsOutliveAHistoryThatIsShortenedLater(t *testing.T) {
	if !known.Issue(t, "A one-shot that has committed can fail with `outcome_unknown` if `history` is under an hour", "its results could not be read back") {
		requireLostResults(t, "a", false)
	}
}

// requireLostResults changes one of the keys that were got, among others, before the caller hears of its commit.
func requireLostResults(t *testing.T, changed string, shortFromTheStart bool) {
	for name, splits := range map[string][]string{"one range": nil, "several": {"h", "p"}} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 1, splits)
			if shortFromTheStart {
				f.shortenHistory()
			}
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
			f.shortenHistory()
			collect := &wire.Collect{Oldest: uint64(f.put(changed, "", "n", "7", "z", ""))}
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

func (f *fixture) shortenHistory() {
	_, err := f.SetSetting(f.ctx, "history", "10m")
	require.NoError(f.t, err)
}

func (f *fixture) bytesUnder(path string) (bytes int64) {
	disk := f.cluster.Disk(0)
	info, err := disk.Stat(path)
	if err != nil {
		return 0 // It has just been deleted.
	} else if !info.IsDir() {
		return info.Size()
	}
	names, err := disk.List(path)
	require.NoError(f.t, err)
	for _, name := range names {
		bytes += f.bytesUnder(disk.PathJoin(path, name))
	}
	return bytes
}

func TestGetsOfOneShotsFillNoDisk(t *testing.T) {
	f := start(t, 1, nil)
	large := make([]byte, waybill.MaxValueBytes)
	_, _ = rand.Read(large) // It never fails.
	f.put("large", string(large))
	requireNoGrowth := func() {
		const calls = 32
		before := f.bytesUnder(servertest.Dir)
		for range calls {
			_, err := f.Exec(f.ctx, waybill.NewTxn().Get([]byte("large")).Delete([]byte("other")))
			require.NoError(t, err)
		}
		require.Less(t, f.bytesUnder(servertest.Dir)-before, int64(calls/2*len(large)))
	}
	requireNoGrowth()

	f.shortenHistory()
	requireNoGrowth()
}
