package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const (
	crowdSeconds = 8
	// One request in txnShare writes to two ranges.
	txnShare     = 50
	crowdTimeout = 5 * time.Second
)

// second is what became of the requests that were due in one second.
type second struct {
	mu          sync.Mutex
	reads, txns loadgen.Latencies
	failed      int
}

// crowd starts many clients at once, which send requests to random ones of split's ranges while leases move.
// The load is open, and latency runs from when a request was due, so it includes the wait for Open.
func (f *fleet) crowd(ctx context.Context) error {
	moving, stop := context.WithCancel(ctx)
	defer stop()
	moved := make(chan error, 1)
	var moves atomic.Int64
	move, err := f.mover(ctx, &moves)
	if err != nil {
		return err
	}
	go func() { moved <- paced(moving, f.moves, move) }()
	if err := pace.Wait(ctx, time.Second); err != nil {
		return err
	}
	nodeCPU := f.processCPU()
	if err := pace.Wait(ctx, time.Until(time.Now().Add(f.together).Truncate(f.together))); err != nil {
		return err
	}
	ownCPU, redirects, movesBefore := admin.CPUSeconds(), probe.Counts()["request_redirected"], moves.Load()
	seconds, began, handles := make([]second, crowdSeconds), time.Now(), make([]*waybill.DB, f.clients)
	var clients errgroup.Group
	for i := range handles {
		clients.Go(func() (err error) {
			if handles[i], err = f.open(ctx); err == nil {
				f.send(ctx, handles[i], began, seconds)
			}
			return err
		})
	}
	err = clients.Wait()
	f.logf("%d clients at %.0f requests a second, with %d lease moves: %d redirects; CPU %.1f s in the nodes and %.1f s here; machine load %s",
		f.clients, f.rate, moves.Load()-movesBefore, probe.Counts()["request_redirected"]-redirects,
		f.processCPU()-nodeCPU, admin.CPUSeconds()-ownCPU, machineLoad())
	f.logf("read/transaction p99 in ms, and failures, by second: %s", summary(seconds))
	f.logf("this process has %d MiB of live heap", liveHeap()>>20)
	if f.cluster != nil {
		f.logf("sockets by node %v", f.sockets())
	}
	for _, db := range handles {
		if db != nil {
			db.Close()
		}
	}
	stop()
	return errors.Join(err, <-moved)
}

func (f *fleet) send(ctx context.Context, db *waybill.DB, began time.Time, seconds []second) {
	loadgen.OpenLoop(ctx, began, crowdSeconds*time.Second, f.rate/float64(f.clients), func(due time.Time) {
		writes := rand.IntN(txnShare) == 0
		err := f.request(ctx, db, writes)
		took, s := time.Since(due), &seconds[due.Sub(began)/time.Second]
		s.mu.Lock()
		defer s.mu.Unlock()
		if writes {
			s.txns = append(s.txns, took)
		} else {
			s.reads = append(s.reads, took)
		}
		if err != nil {
			s.failed++
		}
	})
}

func (f *fleet) request(ctx context.Context, db *waybill.DB, writes bool) (err error) {
	// With one parent that can be cancelled, the requests of all clients would queue for its lock.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), crowdTimeout)
	defer cancel()
	key := func() []byte { return splitKey(rand.IntN(f.ranges)) }
	if writes {
		_, err = db.Exec(ctx, waybill.NewTxn().Put(key(), nil).Put(key(), nil))
	} else if _, err = db.Get(ctx, key()); errors.Is(err, waybill.ErrNotFound) {
		return nil
	}
	return err
}

func summary(seconds []second) string {
	p99 := func(l loadgen.Latencies) float64 { return 1000 * l.Percentile(99).Seconds() }
	var parts []string
	for i := range seconds {
		s := &seconds[i]
		parts = append(parts, fmt.Sprintf("%.1f/%.0f (%d)", p99(s.reads), p99(s.txns), s.failed))
	}
	return strings.Join(parts, ", ")
}

// processCPU is cpuSeconds without calls to the nodes, which would make connections, if they are on this machine.
func (f *fleet) processCPU() (sum float64) {
	if f.cluster == nil {
		nodes, _ := f.db.Nodes(context.Background())
		for _, n := range nodes {
			sum += n.CPUSeconds
		}
	}
	for _, n := range f.running {
		seconds, _ := n.CPUSeconds()
		sum += seconds
	}
	return sum
}

// sockets counts each node's, where the system tells.
func (f *fleet) sockets() spread {
	nodes := make([]waybill.Node, len(f.running))
	for i, n := range f.running {
		nodes[i] = waybill.Node{ID: n.PID(), Live: true}
	}
	return spreadOf(nodes, func(n waybill.Node) (count float64) {
		dir := fmt.Sprintf("/proc/%d/fd/", n.ID)
		files, _ := os.ReadDir(dir)
		for _, file := range files {
			if target, _ := os.Readlink(dir + file.Name()); strings.HasPrefix(target, "socket:") {
				count++
			}
		}
		return count
	})
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
