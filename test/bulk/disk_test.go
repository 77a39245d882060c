package bulk

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// onSmallDisk returns a command that runs the rest of its arguments with a file system of its own at dir.
func onSmallDisk(dir string, mib int) []string {
	script := fmt.Sprintf(`mkdir -p "$0" && mount -t tmpfs -o size=%dm tmpfs "$0" && exec "$@"`, mib)
	return []string{"unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, dir}
}

// startOnSmallDisks runs the program's own nodes, each on a disk of one of the sizes.
func startOnSmallDisks(t *testing.T, mib ...int) *cluster {
	probe := append(onSmallDisk(t.TempDir(), 1), "true")
	if output, err := exec.Command(probe[0], probe[1:]...).CombinedOutput(); err != nil {
		t.Skipf("this system gives a process no file system of its own: %v: %s", err, output)
	}
	return startClusterWith(t, len(mib), func(i int, store string) []string { return append(onSmallDisk(store, mib[i]), os.Args[0], "start") })
}

// requireRecovery checks that a job which found no room has left none of its rows, and has given the room back.
func (c *cluster) requireRecovery(err error, prefix string) {
	require.ErrorIs(c.t, err, waybill.ErrDiskFull)
	c.t.Log(err)
	c.requireRows(prefix, 0)
	require.Eventually(c.t, func() bool {
		_, err = c.ImportRows(c.ctx, randomRows("later/", 10_000_000), waybill.ImportOptions{})
		return err == nil
	}, time.Minute, time.Second)
}

func TestImportThatDoesNotFitIsRefused(t *testing.T) {
	for name, size := range map[string]struct {
		disks []int
		bytes int
	}{
		"while it is sorted":   {[]int{300, 300, 300}, 250_000_000},
		"on every node":        {[]int{500, 500, 500}, 200_000_000},
		"on one node of three": {[]int{1000, 1000, 300}, 250_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			c := startOnSmallDisks(t, size.disks...)
			_, err := c.avoiding(2).ImportRows(c.ctx, randomRows("rows/", size.bytes), waybill.ImportOptions{})
			c.requireRecovery(err, "rows/")
		})
	}
}

func TestRestoreThatDoesNotFitIsRefused(t *testing.T) {
	const bytes = 80_000_000
	c := startOnSmallDisks(t, 500, 500, 500)
	url := c.backupURL(nil)
	_, err := c.ImportRows(c.ctx, randomRows("rows/", bytes), waybill.ImportOptions{})
	require.NoError(t, err)
	_, err = c.Backup(c.ctx, url, waybill.BackupOptions{})
	require.NoError(t, err)
	var prefix string
	for copies := 0; err == nil; copies++ {
		prefix = fmt.Sprintf("the copy %d/", copies)
		_, err = c.Restore(c.ctx, url, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte(prefix)})
	}
	c.requireRecovery(err, prefix)
	c.requireRows("rows/", bytes/rowBytes)
}

// storeOf returns a path to the store of a node that has a file system of its own.
func (c *cluster) storeOf(i int) string {
	n := c.nodes[i]
	return fmt.Sprintf("/proc/%d/root%s", n.PID(), n.Command[slices.Index(n.Command, "--store")+1])
}

// fillDisk takes the last byte of a node's disk.
func (c *cluster) fillDisk(i int) {
	ballast, err := os.OpenFile(c.storeOf(i)+"/ballast", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(c.t, err)
	defer ballast.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = ballast.Write(zeros)
	}
	require.ErrorIs(c.t, err, syscall.ENOSPC)
}

// P10
func TestImportIsAbortedOnDisksWithoutAFreeByte(t *testing.T) {
	c := startOnSmallDisks(t, 300, 300, 300)
	held, err := c.ImportRows(c.ctx, randomRows("rows/", 10_000_000), waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	for i := range c.nodes {
		c.fillDisk(i)
	}
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	require.NoError(t, c.AbortImport(ctx, held.Job))
	c.requireRows("rows/", 0)
}

// engineSpace returns what a node's tables take of its disk, and what the reserve beside them does.
func (c *cluster) engineSpace(i int) (tables, reserve int64) {
	allocated := func(path string) int64 {
		var stat syscall.Stat_t
		_ = syscall.Stat(path, &stat) // what has just gone takes nothing
		return stat.Blocks * 512
	}
	paths, err := filepath.Glob(c.storeOf(i) + "/data/*/*.table")
	require.NoError(c.t, err)
	for _, path := range paths {
		tables, reserve = tables+allocated(path), allocated(filepath.Join(filepath.Dir(path), "RESERVE"))
	}
	return tables, reserve
}

// Three quarters of each table are still needed, which is far more than the reserve of such a disk.
func TestCollectedSpaceComesBackOnDisksWithoutAFreeByte(t *testing.T) {
	const rows, bytes = 400, 40_000_000
	c := startOnSmallDisks(t, 400, 400, 400)
	deletes, written := waybill.NewTxn(), 0
	for row, err := range randomRowsOf(bytes/rows, "rows/", bytes) {
		require.NoError(t, err)
		_, err = c.Put(c.ctx, row.Key, row.Value)
		require.NoError(t, err)
		written++
		if written%4 == 0 {
			deletes = deletes.Delete(row.Key)
		}
	}
	_, err := c.Exec(c.ctx, deletes)
	require.NoError(t, err)
	await := func(done func(tables, reserve int64) bool) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			for i := range c.nodes {
				tables, reserve := c.engineSpace(i)
				assert.True(t, done(tables, reserve), "node %d has %d bytes of tables and %d in reserve", i, tables, reserve)
			}
		}, 2*time.Minute, 100*time.Millisecond)
	}
	await(func(tables, reserve int64) bool { return tables > bytes*9/10 && reserve > 0 })
	_, whole := c.engineSpace(0)
	for i := range c.nodes {
		c.fillDisk(i)
	}
	_, err = c.SetSetting(c.ctx, "history", "2s")
	require.NoError(t, err)
	await(func(tables, reserve int64) bool { return tables < bytes*8/10 && reserve >= whole })
	c.requireRows("rows/", rows*3/4)
}
