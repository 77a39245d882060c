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
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The commits of the releases.
const firstRelease, lastRelease = "e96c8f4", "6de72b7"

func buildReleased(t *testing.T, released string) string {
	dir := t.TempDir()
	build := exec.Command("sh", "-ec", `git -C ../.. archive "$0" | tar -xC "$1"; cd "$1"; go build -o waybill ./cmd/waybill`, released, dir)
	output, err := build.CombinedOutput()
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

// The steps are those of CHANGELOG.md, with each mistake that can be made on the way.
func TestUpgradeFromReleasedProgram(t *testing.T) {
	current, old, dir := binary, buildReleased(t, firstRelease), t.TempDir()
	addresses := lowAddresses(t, 4)
	list := strings.Join(addresses[:3], ",")
	store := func(i int) string { return filepath.Join(dir, fmt.Sprint(i)) }
	run := func(program string, args ...string) *process {
		return startProgram(t, program, append(args, "--endpoints", list)...)
	}
	node := func(program string, i int) *process {
		return run(program, "start", "--store", store(i), "--listen", addresses[i], "--join", list)
	}
	namesBoth := func(p *process) {
		t.Helper()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			require.Contains(t, p.stderr.String(), "version 2")
			require.Contains(t, p.stderr.String(), "versions 3 to 4")
		}, time.Minute, 20*time.Millisecond)
	}
	nodes := []*process{node(old, 0), node(old, 1), node(old, 2)}
	run(old, "init").requireExit(0)
	run(old, "put", "k", "old").requireExit(0)

	namesBoth(run(current, "get", "k").requireExit(1))
	joiner := node(current, 3)
	namesBoth(joiner)
	joiner.interrupt().requireExit(0)
	nodes[0].interrupt().requireExit(0)
	before := contents(t, store(0))
	namesBoth(node(current, 0).requireExit(1))
	require.Equal(t, before, contents(t, store(0)), "a rolling upgrade must leave the way back open")

	nodes[1].interrupt().requireExit(0)
	nodes[2].interrupt().requireExit(0)
	nodes = []*process{node(current, 0), node(current, 1), node(current, 2)}
	run(current, "put", "new", "v").requireExit(0)
	require.Equal(t, "old\n", run(current, "get", "k").requireExit(0).stdout.String())

	namesBoth(run(old, "get", "k").requireExit(1))
	namesBoth(node(old, 3))
	nodes[0].interrupt().requireExit(0)
	before = contents(t, store(0))
	require.Contains(t, node(old, 0).requireExit(1).stderr.String(), "has format version 3")
	run(old, "recover", "survey", "--store", store(0)).requireExit(1)
	require.Equal(t, before, contents(t, store(0)))
}
