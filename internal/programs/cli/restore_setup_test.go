package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreShowsTheSetupAndAppliesItOnlyIfAsked(t *testing.T) {
	url, _ := backupBucket(t)
	scheduled := strings.Replace(url, "?", "-hourly?", 1)
	source, heir := clusterShell(t), clusterShell(t)
	source.ok("put", "k", "v")
	source.ok("settings", "set", "history", "77h")
	source.ok("backup", "schedule", "set", scheduled, "--every", "3h", "--keep", "500h", "--prefix", "k")
	source.ok("backup", "create", url)

	shown := heir.ok("restore", url, "--as-of", "latest", "--into-prefix", "copy/")
	require.Contains(t, shown, "history 77h")
	require.Contains(t, shown, "-hourly")
	require.NotContains(t, heir.ok("settings", "get", "history"), "77h")
	require.Empty(t, heir.ok("backup", "schedule", "list", "--json"))

	heir.fails(2, "invalid", "restore", url, "--as-of", "latest", "--apply-settings", "--dry-run")
	heir.run(0, "restore", url, "--as-of", "latest", "--prefix", "k", "--apply-settings", "--apply-schedules", "-2")
	require.Contains(t, heir.ok("settings", "get", "history"), "77h")
	schedule := decoded[struct {
		URL, Every, Keep string
		Span             struct{ From string }
	}](heir, "backup", "schedule", "list")
	require.Contains(t, schedule.URL, "-hourly-2?")
	require.Equal(t, []string{"3h0m0s", "500h0m0s", "k"}, []string{schedule.Every, schedule.Keep, schedule.Span.From})
}

// Exit code 1 would say that nothing was applied.
func TestRestoreWhoseScheduleIsRefusedDoesNotExitOne(t *testing.T) {
	url, _ := backupBucket(t)
	source, heir := clusterShell(t), clusterShell(t)
	source.ok("put", "k", "v")
	source.ok("backup", "schedule", "set", strings.Replace(url, "?", "-hourly?", 1), "--every", "3h")
	source.ok("backup", "create", strings.Replace(url, "?", "-hourly-2?", 1))
	source.ok("backup", "create", url)

	_, stderr := heir.run(4, "restore", url, "--as-of", "latest", "--prefix", "k", "--apply-schedules", "-2")
	require.Contains(t, stderr, "the rows are restored")
	require.Equal(t, "v\n", heir.ok("get", "k"))
}
