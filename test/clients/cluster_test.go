//go:build clients

package clients

import (
	"encoding/json"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "waybill-clients-")
	if err != nil {
		log.Fatal(err)
	}
	binary = filepath.Join(dir, "waybill")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/waybill").CombinedOutput(); err != nil {
		log.Fatalf("%v: %s", err, out)
	}
	defer os.RemoveAll(dir)
	m.Run()
}

type cluster struct {
	Endpoints []string
	BackupURL string `json:"backup_url"`
	Nodes     []struct {
		Address, HTTP string
		PID           int
		Command       []string
	}
	// db is nil with TLS.
	db *waybill.DB
}

func command(t *testing.T, args ...string) {
	out, err := exec.Command(binary, args...).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

// launch starts a process that is interrupted when the test ends.
func launch(t *testing.T, args ...string) {
	cmd := exec.Command(args[0], args[1:]...)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(os.Interrupt)
		defer time.AfterFunc(20*time.Second, func() { _ = cmd.Process.Kill() }).Stop()
		_ = cmd.Wait()
	})
}

func startCluster(t *testing.T, nodes int, flags ...string) *cluster {
	c, dir := &cluster{}, t.TempDir()
	args := append([]string{binary, "dev", "--nodes", strconv.Itoa(nodes), "--dir", dir, "--port", "0"}, flags...)
	if *nodeCPUs != "" {
		args = append([]string{"taskset", "-c", *nodeCPUs}, args...)
	}
	launch(t, args...)
	require.Eventually(t, func() bool {
		text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		return err == nil && json.Unmarshal(text, c) == nil
	}, longestWait, 50*time.Millisecond)
	if len(flags) == 0 {
		var err error
		c.db, err = waybill.Open(t.Context(), c.Endpoints)
		require.NoError(t, err)
		t.Cleanup(func() { c.db.Close() })
	}
	return c
}

// addresses returns those that a language's client takes.
func (c *cluster) addresses(d *driver) (addresses []string) {
	for _, n := range c.Nodes {
		if d.http {
			n.Address = n.HTTP
		}
		addresses = append(addresses, n.Address)
	}
	return addresses
}

func awaitHealth(t *testing.T, endpoint string) {
	require.Eventually(t, func() bool {
		return exec.Command(binary, "status", "--endpoints", endpoint).Run() == nil
	}, longestWait, 200*time.Millisecond)
}
