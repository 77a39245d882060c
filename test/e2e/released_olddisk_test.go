//go:build released

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/protocol"
)

// P9: a write rests on the upgraded node and on a disk that is then put back. The third node was paused, and must not vouch for that disk.
func TestOldDiskBesideTwoReleasedNodesLosesNoWrite(t *testing.T) {
	const oldDisk, upgraded, paused = 0, 1, 2
	released, dir, addresses := buildReleased(t, fifthRelease), t.TempDir(), lowAddresses(t, 3)
	store := func(i int) string { return filepath.Join(dir, addresses[i]) }
	node := func(program string, i int) *process {
		return startProgram(t, program, "start", "--store", store(i), "--listen", addresses[i], "--join", strings.Join(addresses, ","))
	}
	at := func(i int, args ...string) *process { return start(t, append(args, "--endpoints", addresses[i])...) }
	nodes := []*process{node(released, 0), node(released, 1), node(released, 2)}
	signal := func(i int, s syscall.Signal) { require.NoError(t, nodes[i].Process.Signal(s)) }
	awaitHealth := func() {
		eventually(t, "the cluster is healthy", func() bool { return at(paused, "status").Wait() == nil })
	}
	at(oldDisk, "init").requireExit(0)
	awaitClusterVersion(t, store(upgraded), protocol.Oldest)
	nodes[upgraded].interrupt().requireExit(0)
	nodes[upgraded] = node(binary, upgraded)
	awaitHealth()
	at(oldDisk, "put", "k", "old").requireExit(0)

	// The copy is made once the others have given up their connections to the paused node, which so hears of nothing later.
	signal(paused, syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	copied := filepath.Join(dir, "copy")
	signal(oldDisk, syscall.SIGSTOP)
	require.NoError(t, os.CopyFS(copied, os.DirFS(store(oldDisk))))
	signal(oldDisk, syscall.SIGCONT)
	at(upgraded, "put", "k", "acknowledged").requireExit(0)
	for _, i := range []int{oldDisk, upgraded} {
		signal(i, syscall.SIGKILL)
		_ = nodes[i].Wait()
	}
	require.NoError(t, os.RemoveAll(store(oldDisk)))
	require.NoError(t, os.Rename(copied, store(oldDisk)))
	signal(paused, syscall.SIGCONT)
	node(released, oldDisk)
	_ = at(paused, "put", "k2", "v", "--timeout", "20s").Wait() // It should find the range waiting.

	node(binary, upgraded)
	awaitHealth()
	require.Equal(t, "acknowledged", strings.TrimSpace(at(upgraded, "get", "k").requireExit(0).stdout.String()))
}
