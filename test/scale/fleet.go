package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// patience bounds each wait for the cluster.
const patience = 10 * time.Minute

// fleet is the cluster of a run.
type fleet struct {
	options
	began   time.Time
	cluster *dev.Cluster // nil if it is not the run's own
	config  dev.Config
	db      *waybill.DB
	record  *record
	// running is the nodes that should be up, and spare those that have yet to join.
	running, spare []*dev.Node
}

func (f *fleet) logf(format string, args ...any) {
	line := fmt.Sprintf("%6.1fs  %s", time.Since(f.began).Seconds(), fmt.Sprintf(format, args...))
	fmt.Println(line)
	f.record.add(func(r *record) { r.Log = append(r.Log, line) })
}

func (f *fleet) open(ctx context.Context) (*waybill.DB, error) {
	if f.cluster == nil {
		return waybill.Open(ctx, strings.Split(f.endpoints, ","))
	}
	return f.cluster.Open(ctx)
}

func (f *fleet) start(ctx context.Context) (err error) {
	if f.endpoints != "" {
		f.db, err = f.open(ctx)
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	// Each node would otherwise size itself for the whole machine.
	if os.Getenv("GOMAXPROCS") == "" {
		os.Setenv("GOMAXPROCS", strconv.Itoa(max(runtime.NumCPU()/f.nodes, 2)))
	}
	if f.memory != "" {
		os.Setenv("GOMEMLIMIT", f.memory)
	}
	spares := max(f.nodes/10, 2)
	f.config = dev.Config{
		Binary: binary, Dir: f.dir, Nodes: f.nodes, Spares: spares, Port: f.port, Cache: f.cache, Zones: f.zones, CPUs: f.nodeCPUs,
		Delay: f.delay, Partitionable: f.delay > 0 || strings.Contains(f.steps, "rehearse"),
	}
	if f.config.Partitionable {
		f.config.Spares = 0 // They would have no proxies.
	}
	if f.cluster, err = dev.Start(ctx, f.config); err != nil {
		return err
	}
	f.running, f.spare = slices.Clone(f.cluster.Nodes), f.cluster.Spares
	if f.db, err = f.cluster.Open(ctx); err != nil {
		f.cluster.Close()
		return err
	}
	f.logf("%d nodes serve; machine load %s", f.nodes, machineLoad())
	return nil
}

func (f *fleet) close() {
	f.db.Close()
	if f.cluster != nil {
		f.cluster.Close()
	}
}

func (f *fleet) crashed() error {
	for _, n := range f.running {
		if err := n.Crashed(); err != nil {
			return err
		}
	}
	return nil
}

func machineLoad() string {
	text, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return "unknown"
	}
	return strings.Fields(string(text))[0]
}

// spread is how a figure lies on the live nodes.
type spread struct{ least, mean, most float64 }

func spreadOf(nodes []waybill.Node, figure func(waybill.Node) float64) spread {
	live := slices.DeleteFunc(slices.Clone(nodes), func(n waybill.Node) bool { return !n.Live })
	s := spread{least: math.Inf(1)}
	for _, n := range live {
		s = spread{min(s.least, figure(n)), s.mean + figure(n)/float64(len(live)), max(s.most, figure(n))}
	}
	return s
}

// level reports whether all are within a tenth of the mean, or within two where that is more.
func (s spread) level() bool { return max(s.most-s.mean, s.mean-s.least) <= max(s.mean/10, 2) }

func (s spread) String() string {
	return fmt.Sprintf("%.0f to %.0f (mean %.0f)", s.least, s.most, s.mean)
}

// level waits until the cluster is healthy, with replicas and leases within a tenth of their means.
func (f *fleet) level(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for began, round := time.Now(), 0; ; round++ {
		nodes, err := f.db.Nodes(ctx)
		if err != nil {
			return err
		}
		replicas := spreadOf(nodes, func(n waybill.Node) float64 { return float64(n.Replicas) })
		leases := spreadOf(nodes, func(n waybill.Node) float64 { return float64(n.Leases) })
		if replicas.level() && leases.level() {
			took := time.Since(began)
			status, err := f.db.Status(ctx)
			if err != nil {
				return err
			}
			if status.Healthy {
				f.logf("level after %.0f s: %d ranges on %d nodes; replicas %v, leases %v; status took %.1f s",
					took.Seconds(), status.Ranges, len(nodes), replicas, leases, (time.Since(began) - took).Seconds())
				return nil
			}
			f.logf("not healthy: %v", status.Problems)
		} else if round%10 == 0 {
			f.logf("replicas %v, leases %v", replicas, leases)
		}
		if err := pace.Wait(ctx, time.Second); err != nil {
			return err
		}
	}
}

// split makes the ranges without the ledger.
func (f *fleet) split(ctx context.Context) error {
	keys, began := make([][]byte, f.ranges), time.Now()
	for i := range keys {
		keys[i] = splitKey(i)
	}
	before := f.processCPU()
	err := f.db.Split(ctx, keys...)
	f.logf("made %d ranges in %.1f s, with %.0f s of the nodes' CPU", f.ranges, time.Since(began).Seconds(), f.processCPU()-before)
	return err
}

// stay keeps the cluster up, for profiles, until the command is interrupted.
func (f *fleet) stay(ctx context.Context) error {
	f.logf("staying up; the first node is at %s and http://%s", f.running[0].Address, f.running[0].HTTP)
	<-ctx.Done()
	return nil
}

func splitKey(i int) []byte { return fmt.Appendf(nil, "empty/%06d", i) }
