package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// dropReplica takes the range that starts at a key off a stopped node, as if it had moved away.
func (c *cluster) dropReplica(i int, start []byte) {
	store := must(server.OpenStopped(c.Disk(i), servertest.Dir))
	for _, id := range must(replica.Stored(store.Engine)) {
		m := must(replica.Load(store.Engine.Local, id))
		if d := m.State.Range; string(d.Start) == string(keys.User(start)) {
			group := raftlog.GroupID{Range: id, Serial: d.ReplicaOn(store.Identity.Store).Serial}
			require.NoError(c.t, replica.RemoveStopped(store.Engine, group, m))
		}
	}
	require.NoError(c.t, store.Close())
}

// Node 1 misses two splits, and is then the only survivor with the keys between them.
func TestSurvivorThatMissedASplitKeepsTheKeysThatNoOtherHas(t *testing.T) {
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(2)
	for i := range 3 {
		c.put(key(i), "old")
	}
	c.Restart(2)
	c.awaitHealth()
	c.Stop(0)
	require.NoError(t, c.db.Split(c.ctx, key(1), key(2)))
	for i := range 3 {
		c.put(key(i), "new")
	}
	c.Stop(1)
	c.Stop(2)
	c.dropReplica(1, key(1))

	c.rescue(3)
	c.Wipe(2)
	c.Launch(2)
	c.awaitHealth()
	c.Stop(0)
	for i, want := range []string{"new", "old", "new"} {
		require.Equal(t, want, string(must(c.db.Get(c.ctx, key(i)))))
		c.put(key(i), "later")
	}
}
