//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// lone is a cluster of one node, whose disk can be put back.
type lone struct {
	*testing.T
	*cluster
	client
	store, copied string
	kill          func()
}

// startLone returns one whose keys a and b are "kept" in the copy of its disk, and "lost" now.
func startLone(t *testing.T, d *driver) *lone {
	c := &lone{T: t, cluster: startCluster(t, 1), copied: filepath.Join(t.TempDir(), "copy")}
	node := c.Nodes[0]
	c.store = node.Command[slices.Index(node.Command, "--store")+1]
	c.kill = func() {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		require.Eventually(t, func() bool { return syscall.Kill(node.PID, 0) != nil }, longestWait, 10*time.Millisecond)
	}
	c.setBoth("kept")
	c.restart(func() error { return os.CopyFS(c.copied, os.DirFS(c.store)) })
	c.setBoth("lost")
	c.client = d.open(t, c.addresses(d), patient, time.Second, "")
	return c
}

func (c *lone) setBoth(value string) {
	_, err := c.db.Exec(c.Context(), waybill.NewTxn().Put([]byte("a"), []byte(value)).Put([]byte("b"), []byte(value)))
	require.NoError(c, err)
}

func (c *lone) restart(meanwhile func() error) {
	c.kill()
	require.NoError(c, meanwhile())
	cmd := exec.Command(c.Nodes[0].Command[0], c.Nodes[0].Command[1:]...)
	require.NoError(c, cmd.Start())
	c.kill = func() {
		_ = cmd.Process.Kill() // It may have been killed already.
		_ = cmd.Wait()
	}
	c.Cleanup(c.kill)
	awaitHealth(c.T, c.Endpoints[0])
}

func (c *lone) putBack() {
	c.restart(func() error {
		require.NoError(c, os.RemoveAll(c.store))
		return os.Rename(c.copied, c.store)
	})
}

func (c *lone) ok(op string, args ...any) []string {
	words, err := c.call(op, args...)
	require.NoError(c, err)
	return words
}

func TestNothingReadsOnAfterAllDisksWerePutBack(t *testing.T) {
	t.Parallel()
	eachLanguage(t, languages, func(t *testing.T, d *driver) {
		for name, scene := range map[string]func(*lone){"transaction": transactionOfLostHistory, "snapshot": snapshotOfLostHistory, "scan": scanOfLostHistory} {
			t.Run(name, func(t *testing.T) { scene(startLone(t, d)) })
		}
	})
}

// Bug 2002.
func transactionOfLostHistory(c *lone) {
	var seen []string
	_, err := c.transact("update", func(r *run) error {
		a, err := r.read("get", []byte("a"))
		if err != nil {
			return err
		}
		if string(a) == "lost" {
			c.putBack()
		}
		b, err := r.read("get", []byte("b"))
		if err != nil {
			return err
		}
		seen = append(seen, fmt.Sprintf("%s %s", a, b))
		return r.Put([]byte("c"), b)
	})
	require.NoError(c, err)
	require.Equal(c, []string{"kept kept"}, seen)
}

func snapshotOfLostHistory(c *lone) {
	before := c.ok("put", []byte("before"), []byte("v"))[0]
	at := c.ok("now")[0]
	require.Equal(c, "lost", string(unhex(c.ok("get", []byte("a"), at)[0])))
	require.Empty(c, c.ok("since", at, "proven"))
	c.putBack()
	c.ok("put", []byte("after"), []byte("v"))
	for _, call := range [][]any{{"get", []byte("b"), at}, {"many", at, []byte("a"), []byte("b")}} {
		_, err := c.call(call[0].(string), call[1:]...)
		require.Equal(c, "conflict", codeOf(err), "%s", call)
	}
	for _, since := range []string{before, at} {
		_, err := c.call("since", since, "proven")
		require.Equal(c, "not_covered", codeOf(err))
		require.Equal(c, []string{fmt.Sprintf("x%x", "after")}, c.ok("since", since, "unproven"))
	}
	require.Equal(c, "kept", string(unhex(c.ok("get", []byte("b"), c.ok("now")[0])[0])))
}

// The rows are far more than a page, and than the buffers between the node and the test.
func scanOfLostHistory(c *lone) {
	for i := range 128 {
		_, err := c.db.Put(c.Context(), fmt.Appendf(nil, "a%03d", i), bytes.Repeat([]byte("v"), 512<<10))
		require.NoError(c, err)
	}
	rows := 0
	_, err := c.start("scan", []byte("a"), []byte("c"), 0, "forward").end(func(item []string) {
		rows++
		if rows == 1 {
			c.putBack()
		}
		require.NotEqual(c, "kept", string(unhex(item[1])))
	})
	require.Equal(c, "conflict", codeOf(err), "after %d rows", rows)
}

// Bug 2124: such a standby covers no time before its one load.
func TestFollowerFromThePresentOnANewStandby(t *testing.T) {
	t.Parallel()
	eachLanguage(t, languages, func(t *testing.T, d *driver) {
		primary, standby := startCluster(t, 1), startCluster(t, 1)
		send := func(key string) {
			command(t, "put", key, "v", "--endpoints", primary.Endpoints[0])
			command(t, "backup", "create", primary.BackupURL, "--endpoints", primary.Endpoints[0])
		}
		send("loaded")
		command(t, "standby", "start", primary.BackupURL, "--endpoints", standby.Endpoints[0])
		db := d.open(t, standby.addresses(d), patient, time.Second, "")
		require.Eventually(t, func() bool {
			got, err := db.call("get", []byte("loaded"), "-")
			return err == nil && got[0] != "-"
		}, longestWait, 50*time.Millisecond)

		var first string
		ended := make(chan error, 1)
		go func() {
			_, err := db.start("changes", []byte(""), "-", 1).end(func(item []string) { first = string(unhex(item[0])) })
			ended <- err
		}()
		// Nothing shows when the follower has begun, so there are new links until it has given a row.
		for {
			select {
			case err := <-ended:
				require.NoError(t, err)
				require.Equal(t, "later", first)
				return
			case <-time.After(2 * time.Second):
				send("later")
			}
		}
	})
}
