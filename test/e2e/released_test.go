//go:build released

package e2e

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

// The commits of the releases.
const (
	firstRelease, secondRelease, thirdRelease, fourthRelease = "e96c8f4", "6de72b7", "72cf4eef", "c0f6c2cb"
	fifthRelease, lastRelease                                = protocol.OldestRelease, protocol.LastRelease
)

// builds has a function for each release that builds it once, for all the tests that want it.
var builds sync.Map

func buildReleased(t *testing.T, released string) string {
	dir := filepath.Join(filepath.Dir(binary), released)
	command := exec.Command("sh", "-ec", `mkdir "$1"; git -C ../.. archive "$0" | tar -xC "$1"; cd "$1"; go build -o waybill ./cmd/waybill`, released, dir)
	build, _ := builds.LoadOrStore(released, sync.OnceValues(command.CombinedOutput))
	output, err := build.(func() ([]byte, error))()
	require.NoError(t, err, "%s", output)
	return filepath.Join(dir, "waybill")
}

func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

func lowAddresses(t *testing.T, count int) (addresses []string) {
	// Systems give higher ports to outgoing connections, and one might take that of a stopped node.
	for port := 23500 + rand.IntN(400); len(addresses) < count; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			addresses = append(addresses, listener.Addr().String())
			require.NoError(t, listener.Close())
		}
	}
	return addresses
}

// mixedCluster is three nodes, and room for a fourth, that each run any program.
type mixedCluster struct {
	t         *testing.T
	dir       string
	addresses []string
}

func newMixedCluster(t *testing.T) mixedCluster {
	return mixedCluster{t, t.TempDir(), lowAddresses(t, 4)}
}

func (c mixedCluster) list() string       { return strings.Join(c.addresses[:3], ",") }
func (c mixedCluster) store(i int) string { return filepath.Join(c.dir, fmt.Sprint(i)) }

func (c mixedCluster) run(program string, args ...string) *process {
	return startProgram(c.t, program, append(args, "--endpoints", c.list())...)
}

func (c mixedCluster) output(program string, args ...string) string {
	c.t.Helper()
	return strings.TrimSpace(c.run(program, args...).requireExit(0).stdout.String())
}

func (c mixedCluster) node(program string, i int) *process {
	return c.run(program, "start", "--store", c.store(i), "--listen", c.addresses[i], "--join", c.list())
}

func (c mixedCluster) nodes(program string) []*process {
	return []*process{c.node(program, 0), c.node(program, 1), c.node(program, 2)}
}

// refusal returns why a program does not start on the first store, which it must leave as it was.
func (c mixedCluster) refusal(program string) string {
	c.t.Helper()
	before := contents(c.t, c.store(0))
	reason := c.node(program, 0).requireExit(1).stderr.String()
	require.Equal(c.t, before, contents(c.t, c.store(0)))
	return reason
}

// awaitClusterVersion waits until a node has saved a cluster version.
func awaitClusterVersion(t *testing.T, store string, version uint32) {
	eventually(t, fmt.Sprint("the cluster has version ", version), func() bool {
		saved, err := member.Load(vfs.Default, filepath.Join(store, "data", "members"))
		return err == nil && saved.Policy.GetClusterVersion() == version
	})
}

func stopAll(nodes []*process) {
	for _, node := range nodes {
		node.interrupt()
	}
	for _, node := range nodes {
		node.requireExit(0)
	}
}

// requireBothVersions waits for a process to name an older program's protocol version, and this one's.
func requireBothVersions(t *testing.T, p *process, older int) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Regexp(t, fmt.Sprint(`version(s \d to)? `, older), p.stderr.String())
		require.Regexp(t, fmt.Sprint(`versions \d to `, protocol.Newest), p.stderr.String())
	}, time.Minute, 20*time.Millisecond)
}

// The steps are those of docs/tasks/upgrade.md, with each mistake that can be made on the way.
func TestUpgradeFromOlderReleasedProgramsByAWholeStop(t *testing.T) {
	for _, from := range []struct {
		release   string
		protocol  int
		noWayBack string
	}{
		{firstRelease, protocol.V2, "has format version"},
		{secondRelease, protocol.V3, "has format version|run a newer release"},
		{thirdRelease, protocol.V4, "run a newer release"},
		{fourthRelease, protocol.V5, "run a newer release"},
	} {
		t.Run(from.release, func(t *testing.T) {
			c, current, old := newMixedCluster(t), binary, buildReleased(t, from.release)
			nodes := c.nodes(old)
			c.output(old, "init")
			c.output(old, "put", "k", "old")

			requireBothVersions(t, c.run(current, "get", "k").requireExit(1), from.protocol)
			joiner := c.node(current, 3)
			requireBothVersions(t, joiner, from.protocol)
			stopAll([]*process{joiner, nodes[0]})
			reason := c.refusal(current)
			require.Regexp(t, fmt.Sprintf(`%v, and the node protocol version(s \d to)? %d`, protocol.Versions{}.OrOwn(), from.protocol), reason)
			require.Contains(t, reason, "Stop every node")

			stopAll(nodes[1:])
			nodes = c.nodes(current)
			c.output(current, "put", "new", "v")
			require.Equal(t, "old", c.output(current, "get", "k"))

			if from.protocol < protocol.OldestClient {
				requireBothVersions(t, c.run(old, "get", "k").requireExit(1), from.protocol)
			} else {
				c.output(old, "put", "k", "from an old client")
				require.Equal(t, "k\tfrom an old client\nnew\tv", c.output(old, "scan"))
			}
			requireBothVersions(t, c.node(old, 3), from.protocol)
			stopAll(nodes[:1])
			require.Regexp(t, from.noWayBack, c.refusal(old))
			if from.release == firstRelease {
				before := contents(t, c.store(0))
				c.run(old, "recover", "survey", "--store", c.store(0)).requireExit(1)
				require.Equal(t, before, contents(t, c.store(0)))
			}
		})
	}
}

// U3: the third node is off, and may come back with the older program, which the second would still work beside.
func TestUnfinishedUpgradeToTheLastReleasedProgramTakesAWholeStop(t *testing.T) {
	c, older, last := newMixedCluster(t), buildReleased(t, fourthRelease), buildReleased(t, fifthRelease)
	nodes := []*process{c.node(last, 0), c.node(last, 1), c.node(older, 2)}
	startProgram(t, older, "init", "--endpoints", c.addresses[2]).requireExit(0)
	c.output(last, "put", "k", "old")
	stopAll([]*process{nodes[0], nodes[2]})
	require.Contains(t, c.refusal(binary), "has not reached protocol version 6. Stop every node")

	stopAll(nodes[1:2])
	c.nodes(binary)
	require.Equal(t, "old", c.output(binary, "get", "k"))
}
