//go:build released

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// feedLine is one that `changes --json` prints.
type feedLine struct{ Key, Value, Resolved string }

// lines returns the whole lines that a feed has printed so far.
func (p *process) lines() (lines []feedLine) {
	for text := range strings.Lines(p.stdout.String()) {
		if line := (feedLine{}); strings.HasSuffix(text, "\n") {
			require.NoError(p.t, json.Unmarshal([]byte(text), &line))
			lines = append(lines, line)
		}
	}
	return lines
}

// requireEveryIncrement waits until a feed of the accounts has given so many versions, each once and in its key's order.
func requireEveryIncrement(t *testing.T, feed *process, total int64) {
	for began, given := time.Now(), int64(0); given < total; time.Sleep(100 * time.Millisecond) {
		require.Less(t, time.Since(began), time.Minute, "%s gave %d of %d versions: %s", feed.Path, given, total, &feed.stderr)
		balances := map[string]int{}
		given = 0
		for _, line := range feed.lines() {
			if line.Key != "" {
				balances[line.Key]++
				given++
				require.Equal(t, strconv.Itoa(balances[line.Key]), line.Value, line.Key)
			}
		}
	}
}

// The steps are those of docs/tasks/upgrade.md: a node at a time to this release, back, and forth again for good. In each mixture of programs
// the cluster takes both programs' transactions and imports, adds to the last release's chains by hand and on its schedule, and feeds both programs' consumers.
func TestRollingUpgradeFromReleasedProgram(t *testing.T) {
	for release, version := range map[string]uint32{fifthRelease: protocol.V6, lastRelease: protocol.V7} {
		t.Run(release, func(t *testing.T) { upgradeANodeAtATime(t, release, version) })
	}
}

func upgradeANodeAtATime(t *testing.T, release string, version uint32) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	c, current, old := newMixedCluster(t), binary, buildReleased(t, release)
	rowsOf := func(key string) string {
		file := filepath.Join(c.dir, "rows.csv")
		require.NoError(t, os.WriteFile(file, []byte("key,value\n"+key+",v\n"), 0o600))
		return file
	}
	hold := func(key string) string {
		var held struct{ Job string }
		c.run(old, "import", "run", rowsOf(key), "--hold", "--json").requireExit(0).decode(&held)
		return held.Job
	}
	endpoint := serveBlobs(t, t.TempDir())
	url, scheduled := "s3://backups/ledger?endpoint="+endpoint, "s3://backups/scheduled?endpoint="+endpoint
	nodes := c.nodes(old)
	c.output(old, "init")
	awaitClusterVersion(t, c.store(0), version)
	db, err := waybill.Open(ctx, c.addresses[:3])
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, openAccounts(ctx, db))
	c.output(current, "range", "list", "--unavailable") // Nodes of protocol 6 refuse a field of this call.
	kept, aborted := hold("import/kept"), hold("import/aborted")
	c.output(old, "backup", "create", scheduled)
	c.output(old, "backup", "schedule", "set", scheduled, "--every", "1s", "--full-every", "168h")
	position := c.output(old, "now")
	var feeds []*process
	for _, program := range []string{current, old} {
		feeds = append(feeds, c.run(program, "changes", "--prefix", "account/", "--since", position, "--follow", "--json"))
	}

	var load restartLoad
	clients, running := errgroup.WithContext(ctx)
	var wentBack atomic.Bool
	for range 4 {
		clients.Go(func() error {
			// Once all nodes have gone back, none keeps the run's ID. So a scan that is under way when the next is drawn may fail (S11).
			if err := load.run(running, db); !wentBack.Load() || !errors.Is(err, waybill.ErrConflict) {
				return err
			}
			return load.run(running, db)
		})
	}
	clients.Go(func() error { return load.runProgram(running, old, c.list()) })
	fingerprints, imported := map[string]string{}, 0
	goOn := func() {
		// Each program resumes at its own position, and at the other's.
		for _, program := range []string{current, current, old} {
			var last feedLine
			c.run(program, "changes", "--prefix", "none/", "--since", position, "--json").requireExit(0).decode(&last)
			position = last.Resolved
		}
		for _, program := range []string{current, old} {
			imported++
			c.output(program, "import", "run", rowsOf(fmt.Sprint("each/", imported)))
		}
		load.awaitCommits(running, t)
		now := c.output(old, "now")
		fingerprints[now] = c.output(old, "fingerprint", "--as-of", now)
		c.output(old, "backup", "create", url)
		eventually(t, "the schedule adds a link", func() bool {
			return c.run(current, "backup", "fingerprint", scheduled, "--as-of", now).Wait() == nil
		})
	}
	restart := func(i int, program string) {
		nodes[i].interrupt().requireExit(0)
		load.awaitCommits(running, t)
		nodes[i] = c.node(program, i)
		eventually(t, "the cluster is healthy", func() bool { return c.run(old, "status").Wait() == nil })
		require.NoError(t, context.Cause(running), "node %d was started with %s", i, program)
		goOn()
	}
	goOn()
	for _, program := range []string{current, old, current} {
		for i := range nodes {
			if program == current || i > 0 {
				require.Contains(t, c.run(current, "upgrade", "finish").requireExit(1).stderr.String(), "start every node with this")
			}
			restart(i, program)
		}
		if program == current {
			require.Contains(t, c.output(current, "status"), "waybill upgrade finish")
		} else {
			wentBack.Store(true)
		}
	}
	c.output(current, "import", "commit", kept)
	require.JSONEq(t, fmt.Sprintf(`{"version":%d}`, protocol.Newest), c.output(current, "upgrade", "finish", "--json"))
	awaitClusterVersion(t, c.store(0), protocol.Newest)
	require.NotContains(t, c.output(current, "status"), "upgrade")
	goOn()
	c.output(old, "import", "abort", aborted)
	restart(0, current)
	load.stop.Store(true)
	require.NoError(t, clients.Wait())

	total, err := sumAccounts(ctx, db)
	require.NoError(t, err)
	require.Equal(t, 2*load.committed.Load(), total)
	require.JSONEq(t, fmt.Sprintf(`{"rows":%d}`, imported), c.output(old, "count", "--prefix", "each/", "--json"))
	for _, feed := range feeds {
		requireEveryIncrement(t, feed, total)
	}
	for into, url := range map[string]string{"by-hand/": url, "scheduled/": scheduled} {
		c.output(current, "backup", "verify", url)
		for at, want := range fingerprints {
			require.Equal(t, want, c.output(current, "backup", "fingerprint", url, "--as-of", at), "as of %s", at)
		}
		c.output(current, "restore", url, "--as-of", "latest", "--prefix", "import/", "--into-prefix", into)
		require.Equal(t, into+"import/kept\tv", c.output(current, "scan", "--prefix", into))
	}
	stopAll(nodes[:1])
	require.Regexp(t, "has format version|run a newer release", c.refusal(old))
}
