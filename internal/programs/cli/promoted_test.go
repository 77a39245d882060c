package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// S11.
func TestPromotedStandbyTakesNoReadTimestampOfAnUnnamedCluster(t *testing.T) {
	url, _ := backupBucket(t)
	primary, standby := clusterShell(t), clusterShell(t)
	primary.ok("backup", "create", url)
	standby.ok("standby", "start", url)
	standby.ok("standby", "promote", "--drill")

	read := primary.fields("put", "k", "100")["timestamp"]
	standby.stdin = `{"read_timestamp":"` + read + `","reads":[{"key":"k"}],"then":[{"put":{"key":"k","value":"50"}}]}`
	require.Contains(t, standby.fails(1, "refused", "txn"), "--cluster")
}

// S11, I12.
func TestPromotedStandbyTakesNoUnchangedSinceOfAnUnnamedCluster(t *testing.T) {
	url, _ := backupBucket(t)
	primary, standby := clusterShell(t), clusterShell(t)
	primary.ok("backup", "create", url)
	standby.ok("standby", "start", url)
	standby.ok("standby", "promote", "--drill")
	standby.ok("put", "k", "500")

	read := primary.fields("put", "k", "100")["timestamp"]
	file := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(file, []byte("key,value\nk,101\n"), 0o600))
	load := []string{"import", "run", file, "--on-existing", "replace", "--unchanged-since", read}
	require.Contains(t, standby.fails(1, "refused", load...), "--cluster")
	require.Equal(t, "500", standby.fields("get", "k")["value"])
	primary.ok(load...)
}
