package workload

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

const sampleEvery = time.Second

// cpuSeconds is the CPU time that the parts of a run used.
type cpuSeconds struct {
	nodes, client float64
	blob          *float64 // nil if unknown
}

// cpuMeter adds up CPU time from its start. A node reports its process's, which a restart sets back
// to zero, so the meter samples often, and just before a node is killed. Only client 0 asks the nodes.
type cpuMeter struct {
	db      *waybill.DB
	cluster *dev.Cluster
	team    *team.Team
	start   cpuSeconds

	mu    sync.Mutex // held while sampling, so that samples apply in order
	nodes nodeCPU
}

// nodeCPU sums the growth of counters that may be reset.
type nodeCPU struct {
	last  map[int]float64
	total float64
}

func (n *nodeCPU) observe(node int, seconds float64) {
	if seconds >= n.last[node] {
		n.total -= n.last[node]
	}
	n.total += seconds
	n.last[node] = seconds
}

func startCPUMeter(ctx context.Context, db *waybill.DB, cluster *dev.Cluster, clients *team.Team) (m *cpuMeter, err error) {
	m = &cpuMeter{db: db, cluster: cluster, team: clients, nodes: nodeCPU{last: map[int]float64{}}}
	m.start, err = m.read(ctx)
	return m, err
}

func (m *cpuMeter) keepSampling(ctx context.Context) {
	for pace.Wait(ctx, sampleEvery) == nil {
		_, _ = m.read(ctx) // the next sample makes up for one that failed
	}
}

// restarting takes a last sample of a node, and calls kill.
func (m *cpuMeter) restarting(ctx context.Context, node int, kill func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.sample(ctx); err != nil {
		return err
	}
	kill()
	m.nodes.last[node] = 0
	return nil
}

func (m *cpuMeter) sample(ctx context.Context) error {
	if m.team.Index > 0 {
		return nil
	}
	nodes, err := driver.PatientlyGet(ctx, m.db.Nodes)
	if err != nil {
		return fmt.Errorf("ask for the nodes' CPU time: %w", err)
	}
	for _, n := range nodes {
		if n.Live {
			m.nodes.observe(n.ID, n.CPUSeconds)
		}
	}
	return nil
}

func (m *cpuMeter) read(ctx context.Context) (cpuSeconds, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.sample(ctx); err != nil {
		return cpuSeconds{}, err
	}
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return cpuSeconds{}, err
	}
	now := cpuSeconds{nodes: m.nodes.total, client: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()}
	if m.cluster != nil {
		if seconds, ok := m.cluster.Blob.CPUSeconds(); ok {
			now.blob = &seconds
		}
	}
	return now, nil
}

// total returns the CPU time since the meter started.
func (m *cpuMeter) total(ctx context.Context) (cpuSeconds, error) {
	now, err := m.read(ctx)
	if err != nil {
		return now, err
	}
	used := cpuSeconds{nodes: now.nodes - m.start.nodes, client: now.client - m.start.client}
	if now.blob != nil && m.start.blob != nil {
		used.blob = new(rounded(*now.blob - *m.start.blob))
	}
	used.client, err = team.Sum(ctx, m.team, used.client)
	return used, err
}
