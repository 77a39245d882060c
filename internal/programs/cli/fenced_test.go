package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// S12.
func TestSwitchFencesThePrimaryWhoseReadsThenSaySo(t *testing.T) {
	url, _ := backupBucket(t)
	primary, standby := clusterShell(t), clusterShell(t)
	primary.ok("backup", "create", url)
	standby.ok("standby", "start", url)
	primary.ok("put", "k", "in no link")
	require.Contains(t, standby.fails(1, "refused", "standby", "promote"), "--switch")
	standby.run(2, "standby", "promote", "--switch", "--drill")

	require.Contains(t, standby.ok("standby", "promote", "--switch", "--json"), `"fenced":true`)
	require.Equal(t, "in no link", standby.fields("get", "k")["value"])
	primary.fails(1, "read_only", "put", "k", "late")
	for began, warning := time.Now(), ""; !strings.Contains(warning, "is fenced"); time.Sleep(10 * time.Millisecond) {
		require.Less(t, time.Since(began), time.Minute, "no read warns")
		_, warning = primary.run(0, "get", "k")
	}
}
