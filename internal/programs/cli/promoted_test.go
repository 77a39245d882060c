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
	require.Contains(t, standby.fails(1, "not_covered", "changes", "--since", read), "--unproven")
	standby.ok("changes", "--since", "-1ns")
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

// S11.
func TestCommandsGoOnFromAStampOnlyInItsCluster(t *testing.T) {
	here, there := clusterShell(t), clusterShell(t)
	here.ok("put", "k", "1")
	now := here.fields("now")
	at, stamp := now["timestamp"], now["stamp"]
	for _, command := range [][]string{{"get", "k", "--as-of"}, {"scan", "--as-of"}, {"count", "--as-of"}, {"history", "k", "--as-of"}, {"changes", "--since"}} {
		command = append(command, at, "--stamp", stamp)
		here.ok(command...)
		there.fails(1, "refused", command...)
	}
	txn := `{"read_timestamp":"` + at + `","stamp":"` + stamp + `","reads":[{"key":"k"}],"then":[{"put":{"key":"k","value":"2"}}]}`
	here.stdin, there.stdin = txn, txn
	there.fails(1, "refused", "txn")
	here.ok("txn")
	here.ok("changes", "--since", at, "--unproven")
}
