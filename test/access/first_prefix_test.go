package access

import (
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// wholeTeam is team without its prefixes.
var wholeTeam = auth.Subject{Name: team.Name, Role: auth.Write}

func countUnder(id string) *waybill.Txn { return waybill.NewTxn().Add([]byte("own/"+id), 1).WithID(id) }

// Bug 1546.
func TestRepeatAfterARestartWithOtherPrefixes(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	whole, limited := c.issue(wholeTeam), c.issue(team)
	for change, holders := range map[string][2]*caller{"gained": {whole, limited}, "lost": {limited, whole}} {
		before, after, plain := holders[0].db(), holders[1].db(), api.NewKVClient(holders[1].dial(0))
		t.Run(change+"/commit", func(t *testing.T) {
			id := t.Name()
			first, err := before.Exec(ctx, countUnder(id))
			require.NoError(t, err)
			repeat, err := after.Exec(ctx, countUnder(id))
			require.NoError(t, err)
			require.Equal(t, first, repeat)
			relayed, err := plain.Txn(ctx, &api.TxnRequest{Id: id, Writes: []*api.TxnRequest_Write{{Kind: api.TxnRequest_Write_ADD, Key: []byte("own/" + id), Delta: 1}}})
			require.NoError(t, err)
			require.Equal(t, uint64(first.Timestamp), relayed.Timestamp)
			_, err = after.Exec(ctx, countUnder(id).Delete([]byte("own/more")))
			require.ErrorIs(t, err, waybill.ErrIDReused)
		})
		t.Run(change+"/status", func(t *testing.T) {
			first, err := before.Exec(ctx, countUnder(t.Name()))
			require.NoError(t, err)
			status, err := after.TxnStatus(ctx, t.Name())
			require.NoError(t, err)
			require.Equal(t, first.Timestamp, status.Timestamp)
			relayed, err := plain.TxnStatus(ctx, &api.TxnStatusRequest{Id: t.Name()})
			require.NoError(t, err)
			require.Equal(t, uint64(first.Timestamp), relayed.Timestamp)
		})
		create := func(id string) *waybill.Txn { return countUnder(id).IfAbsent([]byte("own/" + id)) }
		t.Run(change+"/condition that the commit has ended", func(t *testing.T) {
			for _, db := range []*waybill.DB{before, after} {
				_, err := db.Exec(ctx, create(t.Name()))
				require.NoError(t, err)
			}
		})
		t.Run(change+"/counter that is one no longer", func(t *testing.T) {
			c.must(before.Exec(ctx, countUnder(t.Name())))
			c.must(before.Put(ctx, []byte("own/"+t.Name()), []byte("text")))
			_, err := after.Exec(ctx, countUnder(t.Name()))
			require.NoError(t, err)
		})
		t.Run(change+"/failed condition", func(t *testing.T) {
			c.must(before.Put(ctx, []byte("own/"+t.Name()), []byte("0")))
			for _, db := range []*waybill.DB{before, after} {
				_, err := db.Exec(ctx, create(t.Name()))
				require.ErrorIs(t, err, waybill.ErrConditionFailed)
				c.must(db.Delete(ctx, []byte("own/"+t.Name())))
			}
		})
	}
}

// A program's old and new copies run side by side while it is rolled out.
func TestRepeatsRaceUnderCertificatesWithOtherPrefixes(t *testing.T) {
	c := startCluster(t, 1)
	var calls sync.WaitGroup
	copies := []*waybill.DB{c.issue(wholeTeam).db(), c.issue(team).db()}
	for i := range 50 {
		for _, db := range copies {
			calls.Go(func() {
				result, err := db.Exec(t.Context(), countUnder(strconv.Itoa(i)))
				if assert.NoError(t, err) {
					assert.Equal(t, "1", string(result.Counters[0].Value), fmt.Sprint("ID ", i))
				}
			})
		}
		calls.Wait()
	}
}

func TestNoSplitPartsTheAnchorsOfAnOwnID(t *testing.T) {
	c := startCluster(t, 1)
	first, err := c.issue(wholeTeam).db().Exec(t.Context(), countUnder("order"))
	require.NoError(t, err)
	named := keys.Txn("order")
	keys.InIDSpace(named, keys.IDSpace([]byte(team.Name)))
	for _, anchor := range [][]byte{named, keys.Txn("order")} {
		require.NoError(t, c.Node(0).KV().Router().Split(t.Context(), anchor, true))
	}
	repeat, err := c.issue(team).db().Exec(t.Context(), countUnder("order"))
	require.NoError(t, err)
	require.Equal(t, first, repeat)
}

// A client before protocol 6 does not send the shared anchor.
func TestOldClientThatGainsPrefixesFindsItsOutcome(t *testing.T) {
	c := startCluster(t, 1)
	first, err := c.issue(wholeTeam).db().Exec(t.Context(), countUnder("mine"))
	require.NoError(t, err)
	c.must(c.admin.db().Exec(t.Context(), countUnder("another's")))
	stream := c.issue(team).stream(0)
	status := func(name string) *wire.Response {
		id := &wire.TxnID{Anchor: keys.Txn(name)}
		keys.InIDSpace(id.Anchor, keys.IDSpace([]byte(team.Name)))
		return ask(t, stream, &wire.RequestBatch{Requests: []*wire.Request{{Id: 1, Key: id.Anchor, Settle: &wire.Settle{Id: id}}}})
	}
	require.Equal(t, uint64(first.Timestamp), status("mine").Timestamp)
	require.Equal(t, api.Code_NOT_FOUND, status("another's").Error.GetCode())
	_, err = c.KV(0).Exec(t.Context(), (*api.TxnRequest)(countUnder("with no author")))
	require.NoError(t, err)
	require.Equal(t, api.Code_TOO_OLD, status("with no author").Error.GetCode())
}

// Bug 1772.
func TestRepeatOfAnothersCommitAfterAFirstPrefix(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	other, whole, limited := c.admin.db(), c.issue(wholeTeam).db(), c.issue(team).db()
	t.Run("repeat", func(t *testing.T) {
		for _, db := range []*waybill.DB{other, whole, limited, whole, other} {
			result, err := db.Exec(ctx, countUnder(t.Name()))
			require.NoError(t, err)
			require.Equal(t, "1", string(result.Counters[0].Value), "the repeat has applied")
		}
	})
	t.Run("status", func(t *testing.T) {
		first, err := other.Exec(ctx, countUnder(t.Name()))
		require.NoError(t, err)
		for _, db := range []*waybill.DB{whole, limited, whole} {
			status, err := db.TxnStatus(ctx, t.Name())
			require.NoError(t, err)
			require.Equal(t, first.Timestamp, status.Timestamp)
		}
	})
	t.Run("failed condition", func(t *testing.T) {
		key := []byte("own/" + t.Name())
		c.must(other.Put(ctx, key, []byte("0")))
		for _, db := range []*waybill.DB{other, whole, limited} {
			_, err := db.Exec(ctx, countUnder(t.Name()).IfAbsent(key))
			require.ErrorIs(t, err, waybill.ErrConditionFailed)
			c.must(db.Delete(ctx, key))
		}
	})
	t.Run("other content shares nothing", func(t *testing.T) {
		c.must(other.Exec(ctx, countUnder(t.Name()).Delete([]byte("more"))))
		_, err := whole.Exec(ctx, countUnder(t.Name()))
		require.ErrorIs(t, err, waybill.ErrIDReused)
		result, err := limited.Exec(ctx, countUnder(t.Name()))
		require.NoError(t, err)
		require.Equal(t, "2", string(result.Counters[0].Value))
	})
	t.Run("the share ends with the outcome", func(t *testing.T) {
		c.must(other.Exec(ctx, countUnder(t.Name())))
		c.must(whole.Exec(ctx, countUnder(t.Name())))
		c.must(c.KV(0).Delete(ctx, keys.Txn(t.Name()))) // as its expiry does
		for i, db := range []*waybill.DB{other, limited} {
			result, err := db.Exec(ctx, countUnder(t.Name()))
			require.NoError(t, err)
			require.Equal(t, strconv.Itoa(2+i), string(result.Counters[0].Value))
		}
	})
}
