package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/test/faults/node"
)

// ranges lists those of a span, also once ctx has ended.
func (c *cluster) ranges(ctx context.Context, s waybill.Span) ([]waybill.Range, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	return driver.Ranges(ctx, c.operator, s)
}

// checkSpread fails if a range is in fewer zones than it could be.
func (c *cluster) checkSpread(ctx context.Context, zones int) error {
	ranges, err := c.ranges(ctx, waybill.Span{})
	for _, r := range ranges {
		in := map[string]bool{}
		for _, id := range r.Replicas {
			in[c.byID(id).zone] = true
		}
		if len(in) < min(zones, balance.Replicas) {
			return fmt.Errorf("range %d is on nodes %v, in %d zones", r.ID, r.Replicas, len(in))
		}
	}
	return err
}

// halveCores leaves a node one core, and the others two. It must end within a fifth of its share of leases and replicas.
func (c *cluster) halveCores(ctx context.Context, weak *member) (err error) {
	for _, m := range c.members {
		cores := 2
		if m == weak {
			cores = 1
		}
		err = errors.Join(err, m.change(func(c *node.Conditions) { c.Cores = cores }))
	}
	<-ctx.Done()
	ranges, unlisted := c.ranges(ctx, waybill.Span{})
	var leases, replicas int
	for _, r := range ranges {
		if r.Leaseholder == weak.id {
			leases++
		}
		if slices.Contains(r.Replicas, weak.id) {
			replicas++
		}
	}
	near := func(count int, among []*member) bool {
		return math.Abs(float64(count*(2*len(among)-1))/float64(len(ranges))-1) <= 0.2
	}
	if !near(leases, c.members) || !near(replicas, c.zoneOf(weak)) {
		err = errors.Join(err, fmt.Errorf("%v has %d leases and %d replicas of %d ranges", weak, leases, replicas, len(ranges)))
	}
	return errors.Join(err, unlisted)
}

// scanHeavily keeps scanning some ranges that one node holds, too seldom for the number of requests to move anything.
// No node may end with over a third of them.
func (c *cluster) scanHeavily(ctx context.Context, m *member) error {
	const scanned, gap = 27, 200 * time.Millisecond
	ranges, err := c.ranges(ctx, waybill.Span{})
	ranges = slices.DeleteFunc(ranges, func(r waybill.Range) bool { return r.Leaseholder != m.id || !bytes.Contains(r.Span.To, []byte("/s/")) })
	if len(ranges) < scanned {
		return errors.Join(err, fmt.Errorf("%v holds only %d ranges of shipments", m, len(ranges)))
	}
	var scans errgroup.Group
	for i, r := range ranges[:scanned] {
		scans.Go(func() error {
			for wait := gap * time.Duration(i) / scanned; pace.Sleep(ctx, wait); wait = gap {
				for _, err := range c.operator.Scan(context.WithoutCancel(ctx), r.Span) {
					if err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	err = scans.Wait()
	held := map[int]int{}
	for _, r := range ranges[:scanned] {
		pieces, unlisted := c.ranges(ctx, r.Span)
		if unlisted != nil {
			return unlisted
		}
		held[pieces[0].Leaseholder]++
	}
	fmt.Fprintln(os.Stderr, "scanned ranges by node:", held)
	if most := slices.Max(slices.Collect(maps.Values(held))); most > scanned/3 {
		err = errors.Join(err, fmt.Errorf("one node holds %d of the %d scanned ranges", most, scanned))
	}
	return err
}
