package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestReplicasCommands(t *testing.T) {
	s := shell{t: t, endpoints: strings.Join(servertest.Start(t, 5).Endpoints(), ",")}
	require.Equal(t, `{"from":"","to":"","replicas":3}`+"\n", s.ok("replicas", "list", "--json"))
	require.Equal(t, `{"from":"b","to":"c","replicas":5}`+"\n", s.ok("replicas", "set", "--prefix", "b", "5", "--json"))
	s.ok("replicas", "set", "--from", "c", "5")
	require.Equal(t, `{"from":"","to":"b","replicas":3}`+"\n"+`{"from":"b","to":"","replicas":5}`+"\n", s.ok("replicas", "list", "--json"))
	s.fails(2, "invalid", "replicas", "set", "4")
	s.fails(1, "invalid", "replicas", "set", "--from", strings.Repeat("k", 257), "5")
	s.fails(1, "invalid", "replicas", "set", "--from", "k", "--to", "k", "5")
	require.Equal(t, "any\n", s.ok("settings", "get", "lease_zones"))
	s.fails(1, "invalid", "settings", "set", "lease_zones", "a,,b")
}
