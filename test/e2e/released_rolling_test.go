//go:build released

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

// The steps are those of CHANGELOG.md. In each mixture of programs the cluster takes transactions, holds imports that
// the last release began, and adds to that release's chain.
func TestRollingUpgradeFromReleasedProgram(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	current, old, dir := binary, buildReleased(t, lastRelease), t.TempDir()
	addresses := lowAddresses(t, 3)
	list := strings.Join(addresses, ",")
	run := func(program string, args ...string) *process {
		return startProgram(t, program, append(args, "--endpoints", list)...)
	}
	output := func(program string, args ...string) string {
		return strings.TrimSpace(run(program, args...).requireExit(0).stdout.String())
	}
	node := func(program string, i int) *process {
		return run(program, "start", "--store", filepath.Join(dir, addresses[i]), "--listen", addresses[i], "--join", list)
	}
	hold := func(key string) string {
		file := filepath.Join(dir, "rows.csv")
		require.NoError(t, os.WriteFile(file, []byte("key,value\n"+key+",v\n"), 0o600))
		var held struct{ Job string }
		run(old, "import", "run", file, "--hold", "--json").requireExit(0).decode(&held)
		return held.Job
	}
	url := "s3://backups/ledger?endpoint=" + serveBlobs(t, t.TempDir())
	nodes := []*process{node(old, 0), node(old, 1), node(old, 2)}
	output(old, "init")
	db, err := waybill.Open(ctx, addresses)
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, openAccounts(ctx, db))
	kept, aborted := hold("import/kept"), hold("import/aborted")

	var load restartLoad
	clients, running := errgroup.WithContext(ctx)
	for range 4 {
		clients.Go(func() error { return load.run(running, db) })
	}
	fingerprints := map[string]string{}
	position := output(old, "now")
	goOn := func() {
		// Each program resumes at its own position, and at the other's.
		for _, program := range []string{current, current, old} {
			var last struct{ Resolved string }
			run(program, "changes", "--prefix", "none/", "--since", position, "--json").requireExit(0).decode(&last)
			position = last.Resolved
		}
		load.awaitCommits(running, t)
		now := output(old, "now")
		fingerprints[now] = output(old, "fingerprint", "--as-of", now)
		output(old, "backup", "create", url)
	}
	restart := func(i int) {
		nodes[i].interrupt().requireExit(0)
		load.awaitCommits(running, t)
		nodes[i] = node(current, i)
		eventually(t, "the cluster is healthy", func() bool { return run(old, "status").Wait() == nil })
	}
	for i := range nodes {
		goOn()
		restart(i)
	}
	goOn()
	output(current, "import", "commit", kept)
	output(old, "import", "abort", aborted)
	restart(0)
	goOn()
	load.stop.Store(true)
	require.NoError(t, clients.Wait())

	total, err := sumAccounts(ctx, db)
	require.NoError(t, err)
	require.Equal(t, 2*load.committed.Load(), total)
	output(current, "backup", "verify", url)
	for at, want := range fingerprints {
		require.Equal(t, want, output(current, "backup", "fingerprint", url, "--as-of", at), "as of %s", at)
	}
	output(current, "restore", url, "--as-of", "latest", "--prefix", "import/", "--into-prefix", "restored/")
	require.Equal(t, "restored/import/kept\tv", output(current, "scan", "--prefix", "restored/"))
}
