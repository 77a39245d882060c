// Package e2e tests the waybill program as its users run it: built from source, as real processes.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/short"
)

// patience is far more than any step needs on a slow machine.
const patience = 5 * time.Minute

var binary string

func TestMain(m *testing.M) {
	if short.SkipsPackage() {
		return
	}
	dir, err := os.MkdirTemp("", "waybill-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "waybill")
	if output, err := exec.Command("go", "build", "-o", binary, "../../cmd/waybill").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build waybill: %v\n%s", err, output))
	}
	m.Run()
}

// output is a buffer that can be read while a process writes to it.
type output struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buffer.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buffer.String()
}

// process is one run of waybill, with a temporary directory of its own.
type process struct {
	*exec.Cmd
	t              *testing.T
	temp           string
	stdout, stderr output
}

func start(t *testing.T, args ...string) *process { return startProgram(t, binary, args...) }

func startProgram(t *testing.T, program string, args ...string) *process {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	p := &process{Cmd: exec.CommandContext(ctx, program, args...), t: t, temp: t.TempDir()}
	p.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + p.temp, "TMPDIR=" + p.temp, "AWS_EC2_METADATA_DISABLED=true"}
	p.Stdout, p.Stderr = &p.stdout, &p.stderr
	p.Cancel = func() error { return p.Process.Signal(os.Interrupt) }
	p.WaitDelay = 30 * time.Second
	require.NoError(t, p.Start())
	t.Cleanup(func() {
		cancel()
		_ = p.Wait() // most tests have waited already
	})
	return p
}

func (p *process) requireExit(code int) *process {
	p.t.Helper()
	_ = p.Wait() // the exit code tells more
	require.Equal(p.t, code, p.ProcessState.ExitCode(), "%v\n%s%s", p.Args[1:], &p.stdout, &p.stderr)
	return p
}

func (p *process) interrupt() *process {
	require.NoError(p.t, p.Process.Signal(os.Interrupt))
	return p
}

func (p *process) decode(into any) {
	p.t.Helper()
	require.NoError(p.t, json.Unmarshal([]byte(p.stdout.String()), into), "%s", &p.stdout)
}

func (p *process) requireCleanedUp() {
	left, err := os.ReadDir(p.temp)
	require.NoError(p.t, err)
	require.Empty(p.t, left)
}

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, patience, 20*time.Millisecond, what)
}

// serveBlobs starts a blob server, and returns its endpoint.
func serveBlobs(t *testing.T, dir string, flags ...string) string {
	server := start(t, append([]string{"blob", "serve", "--dir", dir, "--listen", "127.0.0.1:0", "--json"}, flags...)...)
	eventually(t, "the blob server starts", func() bool { return strings.HasSuffix(server.stdout.String(), "\n") })
	var printed struct{ Endpoint string }
	server.decode(&printed)
	return printed.Endpoint
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func alive(pid int) bool { return syscall.Kill(pid, 0) == nil }

// cluster is cluster.json, as a script would read it.
type cluster struct {
	Endpoints []string
	BackupURL string `json:"backup_url"`
	Blob      struct {
		Dir     string
		PID     int
		Command []string
	}
	Nodes []struct {
		ID, PID              int
		Address, HTTP, Store string
		Command              []string
	}
}

// awaitCluster waits for the one cluster.json that matches a pattern.
func awaitCluster(t *testing.T, pattern string) (c cluster) {
	var matches []string
	eventually(t, "cluster.json appears", func() bool {
		matches, _ = filepath.Glob(filepath.Join(pattern, "cluster.json"))
		return len(matches) > 0
	})
	text, err := os.ReadFile(matches[0])
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &c))
	return c
}

func (c cluster) requireGone(t *testing.T) {
	require.False(t, alive(c.Blob.PID))
	for _, n := range c.Nodes {
		require.False(t, alive(n.PID))
	}
}
