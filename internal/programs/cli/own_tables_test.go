package cli_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestTxnWithAReadTimestampNeedsOnlyItsRange(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 5, func(cfg *server.Config) { cfg.Limits.NoLevelling, cfg.Limits.ThreeVoters = true, true })
	router := c.KV(0).Router()
	describe := func(key []byte) *wire.Route {
		resp, err := router.Do(t.Context(), &wire.Request{Key: key, Describe: &wire.Describe{}})
		require.NoError(t, err)
		return resp.Routes[0]
	}
	// The users' range leaves two of the tables' nodes.
	var lost []wire.StoreID
	require.Eventually(t, func() bool {
		tables, users := describe(keys.Systems.Start).Range, describe(keys.Users.Start)
		var shared, free []wire.StoreID
		lost = nil
		for _, store := range router.Stores() {
			switch hasTables, hasUsers := tables.ReplicaOn(store) != nil, users.Range.ReplicaOn(store) != nil; {
			case hasTables && !hasUsers:
				lost = append(lost, store)
			case hasTables && store != users.Holder:
				shared = append(shared, store)
			case !hasTables && !hasUsers:
				free = append(free, store)
			}
		}
		if len(lost) < 2 && len(shared) > 0 && len(free) > 0 {
			change := &wire.ChangeReplicas{Add: free[0], Remove: shared[0], Generation: users.Range.Generation}
			_, _ = router.Do(t.Context(), &wire.Request{Key: keys.Users.Start, ChangeReplicas: change}) // The next look sees what came of it.
		}
		return len(lost) >= 2 && len(tables.Replicas) == 3 && users.Range.Settled()
	}, time.Minute, 50*time.Millisecond)

	var s shell
	for i, endpoint := range c.Endpoints() {
		if slices.Contains(lost[:2], c.KV(i).Router().Node().Self) {
			c.Crash(i)
		} else {
			s = shell{t: t, endpoints: endpoint}
		}
	}
	at := s.fields("put", "k", "1")["timestamp"]
	s.with(`{"read_timestamp":"` + at + `","reads":[{"key":"k"}],"then":[{"put":{"key":"k","value":"2"}}]}`).ok("txn")
}
