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
