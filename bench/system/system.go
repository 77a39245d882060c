// Package system starts the stores that are compared, each as three replicas that sync to disk, on
// loopback and on the same cores.
package system

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	replicas   = 3
	startLimit = time.Minute
)

// Config says where systems run.
type Config struct {
	// Waybill is the waybill program, and Cache its nodes' --cache if not the default.
	Waybill, Cache string
	// Postgres is the directory with PostgreSQL's programs.
	Postgres string
	// CPUs is the servers' cores, as taskset takes them.
	CPUs string
	// Nodes is how many Waybill has, if not three, and Zones how many they are dealt to, if any.
	Nodes, Zones int
	// Handles is how many Waybill clients share the traffic.
	Handles int
	// Port is the first of a hundred that the peers may listen on.
	Port int
	// WaybillPort is the same for Waybill. Zero picks free ports.
	WaybillPort int
	// Delay is added to each round trip to a server of Waybill or PostgreSQL, through a proxy.
	Delay time.Duration
}

// System is a running store.
type System interface {
	Store() ledger.Store
	// Load writes a ledger's first rows, and does what the store's manual advises around that.
	Load(ctx context.Context, l *ledger.Ledger) error
	// Servers are the processes whose CPU time counts, with their children.
	Servers() []*dev.Process
	// Close ends the servers and removes their data.
	Close()
}

// Names lists the systems that are compared by default. [Config.Start] can also start [Tarantool].
func Names() []string { return []string{"waybill", "postgres", "postgres-pipelined", "etcd"} }

// Start starts an empty system.
func (c Config) Start(ctx context.Context, name string) (System, error) {
	switch name {
	case "waybill":
		return c.StartWaybill(ctx, false)
	case "postgres":
		return c.StartPostgres(ctx, false)
	case "postgres-pipelined":
		return c.StartPostgres(ctx, true)
	case "etcd":
		return c.StartEtcd(ctx)
	case Tarantool:
		return c.startTarantool(ctx)
	default:
		return nil, fmt.Errorf("unknown system %q; choose from %s and %s", name, strings.Join(Names(), ", "), Tarantool)
	}
}

func (c Config) address(offset int) string { return fmt.Sprintf("127.0.0.1:%d", c.Port+offset) }

// servers is a peer's processes and the directory that holds their data.
type servers struct {
	dir       string
	processes []*dev.Process
}

func (s *servers) Servers() []*dev.Process { return s.processes }

func (s *servers) launch(name, cpus string, command ...string) error {
	p := &dev.Process{Command: append([]string{"taskset", "-c", cpus}, command...), Log: filepath.Join(s.dir, name+".log")}
	if err := p.Start(); err != nil {
		return err
	}
	s.processes = append(s.processes, p)
	return nil
}

// await repeats check until it passes, a server ends, or the start has taken too long.
func (s *servers) await(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		err := check(attempt)
		cancel()
		for _, p := range s.processes {
			if crash := p.Crashed(); crash != nil {
				return crash
			}
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *servers) stop(grace time.Duration) {
	for _, p := range s.processes {
		p.Stop(grace)
	}
	os.RemoveAll(s.dir)
}

// Usage is what a system's servers have used.
type Usage struct {
	CPUSeconds float64
	// Resident is the bytes of memory of the largest process.
	Resident int
}

// Measure reads the usage of a system's servers and of their children, living or ended.
func Measure(s System) (Usage, error) {
	counted := map[int]bool{}
	for _, p := range s.Servers() {
		if err := p.Crashed(); err != nil {
			return Usage{}, err
		}
		counted[p.PID()] = true
	}
	all, err := procfs.AllProcs()
	if err != nil {
		return Usage{}, err
	}
	const ticksPerSecond = 100
	var usage Usage
	for _, p := range all {
		// A process that has ended since the listing is in its parent's count.
		if stat, err := p.Stat(); err == nil && (counted[stat.PID] || counted[stat.PPID]) {
			usage.CPUSeconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
			usage.Resident = max(usage.Resident, stat.ResidentMemory())
		}
	}
	if usage.Resident == 0 {
		return Usage{}, errors.New("the servers are not in /proc")
	}
	return usage, nil
}
