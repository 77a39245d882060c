package cli_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestCommandWhoseClockIsAheadPurgesNoNewRows(t *testing.T) {
	s := shell{t: t, endpoints: servertest.Start(t, 1, func(cfg *server.Config) {
		cfg.Wall = func() time.Time { return time.Now().Add(-3 * time.Hour) }
	}).Endpoints()[0]}
	s.ok("put", "p/1", "live")
	require.EqualValues(t, 0, s.jobFields(0, "purge", "--prefix", "p/", "--before", "-3h")["deleted"])
	s.fails(1, "not_covered", "import", "run", s.importFile("key,value\np/1,stale\n"), "--on-existing", "replace", "--unchanged-since", "-3h")
}

func TestClusterWhoseClockIsAheadPurgesNoNewRows(t *testing.T) {
	var ahead atomic.Int64
	c := servertest.Start(t, 1, func(cfg *server.Config) {
		cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	})
	s := shell{t: t, endpoints: c.Endpoints()[0]}
	s.ok("put", "p/1", "live")
	c.Stop(0)
	ahead.Store(int64(4 * time.Hour))
	c.Restart(0)
	require.EqualValues(t, 0, s.jobFields(0, "purge", "--prefix", "p/", "--before", "-3h")["deleted"])
}

// The command's own clock is no help here: it agrees with the cluster's after the jump.
func TestJumpOfTheClustersClockCountsInNoAge(t *testing.T) {
	var ahead atomic.Int64
	ahead.Store(int64(-4 * time.Hour))
	s := shell{t: t, endpoints: servertest.Start(t, 1, func(cfg *server.Config) {
		cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	}).Endpoints()[0]}
	s.ok("put", "p/1", "live")
	ahead.Store(0)
	s.ok("put", "p/2", "live")
	require.EqualValues(t, 0, s.jobFields(0, "purge", "--prefix", "p/", "--before", "-3h")["deleted"])
	require.Contains(t, s.ok("revert", "--prefix", "p/", "--to", "-3h", "--dry-run"), "1 deletes", "a revert goes by the timestamps")
}
