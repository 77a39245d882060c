package cli_test

import (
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
