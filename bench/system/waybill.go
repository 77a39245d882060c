package system

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// Waybill is some nodes with default settings, and a blob server on this program's own cores.
type Waybill struct {
	DB           *waybill.DB
	Cluster      *dev.Cluster
	program, dir string
	handles      int
	closeHandles func()
}

// StartWaybill starts an empty cluster. The nodes of a partitionable one talk through proxies.
func (c Config) StartWaybill(ctx context.Context, partitionable bool) (w *Waybill, err error) {
	w = &Waybill{program: c.Waybill, handles: max(c.Handles, 1), closeHandles: func() {}}
	if w.dir, err = os.MkdirTemp("", "bench-waybill-"); err != nil {
		return nil, err
	}
	w.Cluster, err = dev.Start(ctx, dev.Config{
		Binary: c.Waybill, Dir: w.dir, Port: c.WaybillPort, Nodes: max(c.Nodes, replicas), Zones: c.Zones, CPUs: c.CPUs, Cache: c.Cache,
		Partitionable: partitionable || c.Delay > 0, Delay: c.Delay,
	})
	if err == nil {
		w.DB, err = w.Cluster.Open(ctx)
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Run runs one command of the command line to its end.
func (w *Waybill) Run(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, w.program, append(args, "--endpoints", strings.Join(w.Cluster.Endpoints(), ","))...)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("waybill %s: %w: %s", args[0], err, output)
	}
	return nil
}

// Store implements [System].
func (w *Waybill) Store() ledger.Store { return driver.New(w.DB) }

// Load implements [System].
func (w *Waybill) Load(ctx context.Context, l *ledger.Ledger) error {
	if err := driver.Split(ctx, w.DB, l.SplitKeys()); err != nil {
		return err
	}
	if _, err := l.Load(ctx); err != nil {
		return err
	}
	handles, err := driver.OpenHandles(ctx, w.handles, w.Cluster.Open)
	if err == nil {
		l.SendThrough(handles.Stores()...)
		w.closeHandles = handles.Close
	}
	return err
}

// Servers implements [System].
func (w *Waybill) Servers() (nodes []*dev.Process) {
	for _, n := range w.Cluster.Nodes {
		nodes = append(nodes, n.Process)
	}
	return nodes
}

// Close implements [System].
func (w *Waybill) Close() {
	w.closeHandles()
	if w.DB != nil {
		w.DB.Close()
	}
	if w.Cluster != nil {
		w.Cluster.Close()
	}
	os.RemoveAll(w.dir)
}
