package fullnode

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// The kinds of a store's files.
const (
	tables = "data/engine/*.table"
	logs   = "data/log/*"
	shelf  = "data/log/*.shelf"
)

// startNodes starts a cluster whose stores are links into o.Dirs. stop removes those.
func startNodes(ctx context.Context, o Options) (_ *dev.Cluster, stop func(), _ error) {
	dir, err := os.MkdirTemp("", "bench-fullnode-")
	if err != nil {
		return nil, nil, err
	}
	log.Printf("the nodes' logs are in %s", dir)
	var stores []string
	remove := func() {
		for _, store := range stores {
			os.RemoveAll(store)
		}
	}
	for i, parent := range o.Dirs {
		store, err := os.MkdirTemp(parent, "store-")
		if err == nil {
			stores = append(stores, store)
			store, err = filepath.Abs(store)
		}
		if err := errors.Join(err, os.Symlink(store, filepath.Join(dir, fmt.Sprintf("node%d", i+1)))); err != nil {
			remove()
			return nil, nil, err
		}
	}
	cluster, err := dev.Start(ctx, dev.Config{Binary: o.Waybill, Dir: dir, Port: o.Port, Nodes: len(stores), CPUs: o.CPUs, Cache: o.Cache, MemoryCap: o.MemoryBytes})
	if err != nil {
		remove()
		return nil, nil, err
	}
	return cluster, func() {
		cluster.Close()
		remove()
	}, nil
}

type file struct {
	path string
	size int64
}

// files leaves out those that go meanwhile.
func files(n *dev.Node, kind string) (found []file) {
	paths, _ := filepath.Glob(filepath.Join(n.Store, kind)) // fails only for a bad pattern
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			found = append(found, file{path, info.Size()})
		}
	}
	return found
}

func megabytes(n *dev.Node, kind string) int64 {
	var size int64
	for _, f := range files(n, kind) {
		size += f.size
	}
	return size / 1e6
}

func (r *run) watch(ctx context.Context) {
	for more := true; more; more = pace.Wait(ctx, r.tick()) == nil {
		r.printSizes()
	}
	r.printSizes()
}

func (r *run) printSizes() {
	var line []string
	for _, n := range r.cluster.Nodes {
		shelved := megabytes(n, shelf)
		line = append(line, fmt.Sprintf("%5d %4d %4d %4d", megabytes(n, tables), megabytes(n, logs)-shelved, shelved, peakResident(n)/1e6))
	}
	r.printf("MB of tables, log, shelf and peak memory: %s", strings.Join(line, " | "))
}

// peakResident is zero for a node that does not run.
func peakResident(n *dev.Node) uint64 {
	process, err := procfs.NewProc(n.PID())
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return status.VmHWM
}

// keepUncached drops the tables from the page cache every few seconds, since the limit on a node's memory does not count that.
func (r *run) keepUncached(ctx context.Context) {
	for pace.Wait(ctx, 5*time.Second) == nil {
		for _, n := range r.cluster.Nodes {
			for _, table := range files(n, tables) {
				if f, err := os.Open(table.path); err == nil {
					_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // only advice
					f.Close()
				}
			}
		}
	}
}

func metric(ctx context.Context, n *dev.Node, name string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, ok := strings.CutPrefix(lines.Text(), name+" "); ok {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("node %d has no metric %s", n.ID, name)
}
