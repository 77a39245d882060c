//go:build clients

package clients

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Bug 1325: two nodes were only cut off, and go on serving after the third has been recovered without them at another address.
func TestClientThatHasSeenARecoveryLeavesTheLostNodes(t *testing.T) {
	t.Parallel()
	eachLanguage(t, allLanguages, func(t *testing.T, d *driver) {
		listen := func() net.Listener {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			return listener
		}
		next, web := listen(), map[string]string{}
		c := servertest.Start(t, 3, func(cfg *server.Config) {
			cfg.HTTP, next = next, listen()
			web[cfg.Listener.Addr().String()] = cfg.HTTP.Addr().String()
		})
		t.Cleanup(func() { _ = next.Close() })
		key := []byte("key")
		put := func(node int, value string) {
			_, err := c.KV(node).Put(t.Context(), keys.User(key), []byte(value))
			require.NoError(t, err)
		}
		awaitHealth(t, c.Endpoints()[0])
		c.Stop(0)
		put(1, "given up")

		survivor := c.Add()
		endpoints := []string{c.Endpoints()[survivor], c.Endpoints()[1]}
		if d.http {
			endpoints = []string{next.Addr().String(), web[endpoints[1]]}
		}
		open := func() client { return d.open(t, endpoints, impatient, time.Second, "") }
		await := func(db client, value string) {
			require.Eventually(t, func() bool {
				got, err := db.call("get", key, "-")
				return err == nil && string(unhex(got[0])) == value
			}, longestWait, 50*time.Millisecond, "it never read %q", value)
		}
		var dbs []client
		if !d.http { // That client stays with its node, and so would not see the survivor.
			dbs = append(dbs, open())
			await(dbs[0], "given up")
		}

		c.SetDisk(survivor, c.CopyDisk(0))
		recoverOutOfReach(t, c.Disk(survivor), c.Endpoints()[0])
		c.SetAlone(survivor)
		c.Restart(survivor)
		put(survivor, "recovered")

		dbs = append(dbs, open())
		// A new client may go on without a survivor that is slow to answer.
		slices.Reverse(endpoints)
		for tries := 0; ; tries++ {
			if got, err := open().call("get", key, "-"); err == nil && string(unhex(got[0])) == "recovered" {
				break
			}
			require.Less(t, tries, 20, "it prefers the lost node, which is listed first")
		}
		for _, db := range dbs {
			await(db, "recovered")
		}
		c.Stop(survivor)
		for _, db := range dbs {
			got, err := db.call("get", key, "-")
			require.Equal(t, "unavailable", codeOf(err), "it read %s", got)
		}
		put(1, "the lost nodes still serve")
	})
}

// recoverOutOfReach gives up nodes 2 and 3, which the survivor looks for only at an address where nobody answers.
func recoverOutOfReach(t *testing.T, disk *crashfs.FS, nowhere string) {
	store, err := server.OpenStopped(disk, servertest.Dir)
	require.NoError(t, err)
	table, err := store.LoadMembers()
	require.NoError(t, err)
	for _, m := range table.Members {
		m.Address = nowhere
	}
	require.NoError(t, member.Save(disk, store.Members, table))
	require.NoError(t, store.Close())

	survey, err := server.Survey(disk, servertest.Dir)
	require.NoError(t, err)
	plan, err := rescue.NewPlan([]*rescue.Survey{survey}, []uint32{2, 3})
	require.NoError(t, err)
	plan.LostAt = map[uint32]string{2: nowhere, 3: nowhere}
	require.NoError(t, server.Apply(t.Context(), plan, disk, servertest.Dir))
}
