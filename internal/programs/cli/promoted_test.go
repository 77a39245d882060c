package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// S11.
func TestPromotedStandbyTakesNoReadTimestampOfAnUnnamedCluster(t *testing.T) {
	url, _ := backupBucket(t)
	primary, standby := clusterShell(t), clusterShell(t)
	primary.ok("backup", "create", url)
	standby.ok("standby", "start", url)
	standby.ok("standby", "promote")

	read := primary.fields("put", "k", "100")["timestamp"]
	standby.stdin = `{"read_timestamp":"` + read + `","reads":[{"key":"k"}],"then":[{"put":{"key":"k","value":"50"}}]}`
	require.Contains(t, standby.fails(1, "refused", "txn"), "--cluster")
}
