package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// frozenTime outlasts all support between stores, so that every lease is lost at once.
const frozenTime = 4 * time.Second

// storm takes every lease away at once, by freezing all nodes and then by killing them, and times how soon
// all ranges are served again. The nodes keep only the storm's cores.
func (f *fleet) storm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, err := f.db.Status(ctx)
	if err != nil {
		return err
	}
	err = f.eachNode(func(n *dev.Node) error { return errors.Join(n.Pause(), f.confine(ctx, n.PID())) })
	if err := errors.Join(err, pace.Wait(ctx, frozenTime), f.eachNode((*dev.Node).Resume)); err != nil {
		return err
	}
	if err := f.awaitLeases(ctx, status.Ranges, "freeze"); err != nil {
		return err
	}
	for _, n := range f.running {
		n.Kill()
	}
	if err := f.eachNode(func(n *dev.Node) error { return errors.Join(n.Start(), f.confine(ctx, n.PID())) }); err != nil {
		return err
	}
	return f.awaitLeases(ctx, status.Ranges, "crash")
}

func (f *fleet) eachNode(do func(*dev.Node) error) (err error) {
	for _, n := range f.running {
		err = errors.Join(err, do(n))
	}
	return err
}

func (f *fleet) awaitLeases(ctx context.Context, ranges int, after string) error {
	began := time.Now()
	for {
		if err := pace.Wait(ctx, 2*time.Second); err != nil {
			return err
		}
		live, leases := f.leases(ctx)
		f.logf("%d nodes answer, with %d leases", live, leases)
		if leases < ranges {
			continue
		}
		held := time.Since(began)
		if status, err := f.db.Status(ctx); err == nil && status.Ranges >= ranges && status.UnavailableRanges == 0 {
			f.logf("%.0f s after the %s all %d ranges were held, and after %.0f s each had answered", held.Seconds(), after, ranges, time.Since(began).Seconds())
			return nil
		}
	}
}

func (f *fleet) confine(ctx context.Context, pid int) error {
	if f.stormCPUs == "" {
		return nil
	}
	if out, err := exec.CommandContext(ctx, "taskset", "-apc", f.stormCPUs, strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}

// leases counts the nodes that answer, and the leases that they hold.
func (f *fleet) leases(ctx context.Context) (live, leases int) {
	nodes, _ := f.db.Nodes(ctx)
	for _, n := range nodes {
		if n.Live {
			live, leases = live+1, leases+n.Leases
		}
	}
	return live, leases
}
