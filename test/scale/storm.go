package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

// frozenTime outlasts all support between stores, so that every lease is lost at once.
const frozenTime = 4 * time.Second

// storm freezes all nodes, wakes them on few cores, and times how soon every range is served again.
func (f *fleet) storm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, err := f.db.Status(ctx)
	if err != nil {
		return err
	}
	for _, n := range f.running {
		if err := errors.Join(n.Pause(), f.confine(ctx, n.PID())); err != nil {
			return err
		}
	}
	err = sleep(ctx, frozenTime)
	for _, n := range f.running {
		err = errors.Join(err, n.Resume())
	}
	if err != nil {
		return err
	}
	began := time.Now()
	// Leases are given up a moment after the nodes wake.
	for pause := 2 * time.Second; ; pause = time.Second {
		if err := sleep(ctx, pause); err != nil {
			return err
		}
		live, leases := f.leases(ctx)
		if f.logf("%d nodes answer, with %d leases", live, leases); leases >= status.Ranges {
			break
		}
	}
	f.logf("all %d ranges were held %.0f s after the storm", status.Ranges, time.Since(began).Seconds())
	return nil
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
