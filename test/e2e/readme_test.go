package e2e

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// readmePreamble points the README's commands at the test's own cluster, and stops that at the end.
const readmePreamble = `set -e
trap 'kill $!; wait' EXIT
trap 'exit 1' INT
waybill() {
	if [ "$1" = dev ]; then exec "$BINARY" "$@"; fi
	endpoint=$(grep -m 1 -o '127[0-9.:]*' ledger/cluster.json)
	"$BINARY" "$@" --endpoints "$endpoint"
}
`

// A pasted block gives the cluster no time to come up, unless it waits by itself.
func TestTheReadmesRestoreWorksWhenPasted(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	_, block, found := strings.Cut(string(readme), "go install ./cmd/waybill\n")
	require.True(t, found)
	block, _, _ = strings.Cut(block, "```")
	require.Contains(t, block, "--dir /tmp/ledger --port 7400")
	block = strings.NewReplacer("/tmp/ledger", "ledger", "--port 7400", "--port 0").Replace(block)

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	shell := exec.CommandContext(ctx, "sh", "-c", readmePreamble+block)
	shell.Dir = t.TempDir()
	shell.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + shell.Dir, "BINARY=" + binary, "AWS_EC2_METADATA_DISABLED=true"}
	shell.Cancel = func() error { return shell.Process.Signal(os.Interrupt) }
	shell.WaitDelay = 30 * time.Second
	printed, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", printed)
	require.Contains(t, string(printed), "\ndelivered\n")
}
