package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// blocks returns the shell blocks of a page, or of its section under a heading.
func blocks(t *testing.T, page, heading string) (found []string) {
	data, err := os.ReadFile(filepath.Join("../..", page))
	require.NoError(t, err)
	text := string(data)
	if heading != "" {
		_, text, _ = strings.Cut(text, "\n## "+heading+"\n")
		text, _, _ = strings.Cut(text, "\n## ")
	}
	for _, match := range shellBlock.FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	require.NotEmpty(t, found, "%s: %s", page, heading)
	return found
}

// paste runs commands in dir as a shell would, all of which must succeed, and returns what they print.
func paste(t *testing.T, dir, commands string, variables ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	shell := exec.CommandContext(ctx, "sh", "-ec", commands)
	shell.Dir = dir
	shell.Env = append([]string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH"), "HOME=" + dir, "AWS_EC2_METADATA_DISABLED=true"}, variables...)
	shell.Cancel = func() error { return shell.Process.Signal(os.Interrupt) }
	shell.WaitDelay = 30 * time.Second
	printed, err := shell.CombinedOutput()
	require.NoError(t, err, "%s\n%s", commands, printed)
	return string(printed)
}

// ownCluster points a page's commands at the dev cluster that it starts, and stops that at the end.
const ownCluster = `trap 'kill $! 2>&- || :; wait' EXIT
trap 'exit 1' INT
waybill() {
	if [ "$1" = dev ]; then exec env waybill "$@"; fi
	endpoint=$(grep -m 1 -o '127[0-9.:]*' cluster/cluster.json)
	env waybill "$@" --endpoints "$endpoint"
}
`

func pasteWithOwnCluster(t *testing.T, commands string) string {
	require.Contains(t, commands, "--port 7400")
	return paste(t, t.TempDir(), ownCluster+strings.NewReplacer("/tmp/ledger", "cluster", "--port 7400", "--port 0").Replace(commands))
}

// requireFingerprintTwice checks that a restore and a scan agreed.
func requireFingerprintTwice(t *testing.T, printed string) {
	sums := regexp.MustCompile(`\b[0-9a-f]{32}\b`).FindAllString(printed, -1)
	require.Len(t, sums, 2, printed)
	require.Equal(t, sums[0], sums[1])
	require.NotEqual(t, strings.Repeat("0", 32), sums[0])
}

// A pasted block gives the cluster no time to come up, unless it waits by itself.
func TestTheReadmesRestoreWorksWhenPasted(t *testing.T) {
	t.Parallel()
	_, commands, found := strings.Cut(strings.Join(blocks(t, "README.md", ""), ""), "\nwaybill dev")
	require.True(t, found)
	printed := pasteWithOwnCluster(t, "waybill dev"+commands)
	requireFingerprintTwice(t, printed)
	require.Contains(t, printed, "\ndelivered\n")
}

func TestGettingStartedWorksWhenPasted(t *testing.T) {
	t.Parallel()
	printed := pasteWithOwnCluster(t, strings.Join(blocks(t, "docs/tutorial.md", ""), ""))
	requireFingerprintTwice(t, printed)
	require.Contains(t, printed, "\nloaded\npacked\n")
	require.Contains(t, printed, "audit/shipment/3\t")
	require.NotContains(t, printed, "Atlantis")
}
