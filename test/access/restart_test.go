package access

import (
	"net/http"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// openingLog calls a function while a node opens its log, by when it listens but does not serve.
type openingLog struct {
	vfs.FS
	meanwhile func()
}

func (fs openingLog) List(dir string) ([]string, error) {
	if path.Base(dir) == "log" {
		fs.meanwhile()
	}
	return fs.FS.List(dir)
}

// A connection that is made then would still be open once the node serves.
func TestStartingNodeRefusesARevokedCertificate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leaked := c.issue(auth.Subject{Name: "leaked", Role: auth.Write})
	ready := func(who *caller) int {
		status, _ := fetch(t, who.web(), "https://"+c.http+"/ready", "")
		return status
	}
	c.must(c.admin.db().RevokeCertificate(t.Context(), leaked.serial(), "leaked"))
	require.Eventually(t, func() bool { return ready(leaked) == 0 }, time.Minute, 50*time.Millisecond)
	c.Stop(0)

	var sound, revoked int
	cfg := c.Config(0)
	cfg.FS = openingLog{cfg.FS, sync.OnceFunc(func() { sound, revoked = ready(c.admin), ready(leaked) })}
	node, err := server.Start(cfg)
	require.NoError(t, err)
	require.NoError(t, node.Close())
	require.Equal(t, http.StatusServiceUnavailable, sound)
	require.Zero(t, revoked)
}

// clearingSpool calls a function late in a node's start, though before it gossips or serves.
type clearingSpool struct {
	vfs.FS
	meanwhile func()
}

func (fs clearingSpool) RemoveAll(dir string) error {
	if path.Base(dir) == "spool" {
		fs.meanwhile()
	}
	return fs.FS.RemoveAll(dir)
}

// The node has not saved the revocation, so it admits the certificate while it starts. That must end before it serves.
func TestReturningNodeRefusesWhatWasRevokedMeanwhile(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*servertest.Cluster, int){"own disk": (*servertest.Cluster).Stop, "empty disk": (*servertest.Cluster).Wipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const returning = 2
			c := startCluster(t, 3)
			leaked := c.issue(auth.Subject{Name: "leaked", Role: auth.Write})
			ready := func(client *http.Client, address string) int {
				status, _ := fetch(t, client, "https://"+address+"/ready", "")
				return status
			}
			leave(c.Cluster, returning)
			c.must(c.admin.db().RevokeCertificate(t.Context(), leaked.serial(), "leaked"))
			for _, peer := range c.https[:returning] {
				require.Eventually(t, func() bool { return ready(leaked.web(), peer) == 0 }, time.Minute, 50*time.Millisecond)
			}

			early, starting, onOld, onNew := leaked.web(), -1, -1, -1
			cfg := c.Config(returning)
			cfg.FS = openingLog{cfg.FS, sync.OnceFunc(func() { starting = ready(early, c.http) })}
			cfg.FS = clearingSpool{cfg.FS, sync.OnceFunc(func() { onOld, onNew = ready(early, c.http), ready(leaked.web(), c.http) })}
			node, err := server.Start(cfg)
			require.NoError(t, err)
			defer func() { require.NoError(t, node.Close()) }()
			require.Eventually(t, func() bool { return node.Store() != 0 }, time.Minute, time.Millisecond)
			require.Equal(t, http.StatusServiceUnavailable, starting)
			require.Zero(t, onNew, "on a new connection")
			require.Zero(t, onOld, "on the connection from before")
			require.NotZero(t, ready(c.admin.web(), c.http))
		})
	}
}
