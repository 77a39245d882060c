//go:build linux

// Package overload tests P10 on real processes: three nodes that share two cores, and clients that keep sending.
package overload

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/test/short"
)

var (
	binary = flag.String("binary", "", "the waybill program; by default it is built")
	cpus   = flag.String("cpus", "", "the nodes' cores; by default the last two that the test may use")
	// The kernel ends a node that needs more, and so fails the test.
	memoryCap = flag.Int64("cap", 1024, "each node's memory, in MiB")
)

func TestMain(m *testing.M) {
	if short.SkipsPackage() {
		return
	}
	flag.Parse()
	if *binary == "" {
		dir, err := os.MkdirTemp("", "waybill-overload-")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		*binary = filepath.Join(dir, "waybill")
		if output, err := exec.Command("go", "build", "-o", *binary, "../../cmd/waybill").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("build waybill: %v\n%s", err, output))
		}
	}
	m.Run()
}

type cluster struct {
	*dev.Cluster
	t *testing.T
}

func nodeCores(t *testing.T) string {
	allowed := status(t, os.Getpid()).CpusAllowedList
	return cmp.Or(*cpus, fmt.Sprintf("%d,%d", allowed[max(len(allowed)-2, 0)], allowed[len(allowed)-1]))
}

func startCluster(t *testing.T) *cluster {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	started, err := dev.Start(t.Context(), dev.Config{Binary: *binary, Dir: t.TempDir(), Nodes: 3, CPUs: nodeCores(t), Cache: "64MiB", MemoryCap: *memoryCap << 20})
	require.NoError(t, err)
	c := &cluster{started, t}
	t.Cleanup(func() {
		defer started.Close()
		require.NoError(t, started.Crashed())
		t.Logf("the largest node had %d MiB", c.peakMiB())
		require.Less(t, c.peakMiB(), int(*memoryCap), "the kernel's limit leaves out stacks and mapped files")
	})
	return c
}

// yield has the nodes give way to the clients on a machine that has no other cores for those.
func (c *cluster) yield() {
	const niceness = 10
	if runtime.NumCPU() >= 4 {
		return
	}
	for _, n := range c.Nodes {
		require.NoError(c.t, syscall.Setpriority(syscall.PRIO_PGRP, n.PID(), niceness))
	}
}

// shareCores moves the clients to the nodes' two cores for the rest of the test.
func shareCores(t *testing.T) {
	pin := func(cores string) {
		output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", cores, strconv.Itoa(os.Getpid())).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	var all []string
	for _, core := range status(t, os.Getpid()).CpusAllowedList {
		all = append(all, fmt.Sprint(core))
	}
	pin(nodeCores(t))
	threads := runtime.GOMAXPROCS(2)
	t.Cleanup(func() {
		pin(strings.Join(all, ","))
		runtime.GOMAXPROCS(threads)
	})
}

func (c *cluster) open() *waybill.DB {
	db, err := c.Open(c.t.Context())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = db.Close() })
	return db
}

// peakMiB returns the most memory that any node has had since it started.
func (c *cluster) peakMiB() (peak int) {
	for _, n := range c.Nodes {
		peak = max(peak, int(status(c.t, n.PID()).VmHWM>>20))
	}
	return peak
}

func status(t *testing.T, pid int) procfs.ProcStatus {
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	s, err := process.NewStatus()
	require.NoError(t, err)
	return s
}
