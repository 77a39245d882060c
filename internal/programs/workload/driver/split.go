package driver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

const (
	moveLimit = 2 * time.Second
	// A cluster with more nodes than replicas deals ranges out by itself, given dealtFrom for each node.
	replicas  = 3
	dealtFrom = 4
)

// Split cuts ranges at bounds, which are in order, and deals their leases out among the nodes.
func Split(ctx context.Context, db *waybill.DB, bounds [][]byte) error {
	if err := Patiently(ctx, func() error { return db.Split(ctx, bounds...) }); err != nil {
		return fmt.Errorf("split the ranges: %w", err)
	}
	nodes, err := PatientlyGet(ctx, db.Nodes)
	if err != nil || len(nodes) > replicas && len(bounds) >= dealtFrom*len(nodes) {
		return err
	}
	if err := Patiently(ctx, func() error { return spreadLeases(ctx, db, waybill.Between(bounds[0], bounds[len(bounds)-1])) }); err != nil {
		return fmt.Errorf("spread the leases: %w", err)
	}
	return nil
}

// Ranges lists the ranges of a span.
func Ranges(ctx context.Context, db *waybill.DB, span waybill.Span) (ranges []waybill.Range, err error) {
	for r, err := range db.Ranges(ctx, span) {
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}

// spreadLeases deals out the leases of newly split ranges, which all start on one node.
func spreadLeases(ctx context.Context, db *waybill.DB, span waybill.Span) error {
	ranges, err := Ranges(ctx, db, span)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for i, r := range ranges {
		target := slices.Sorted(slices.Values(r.Replicas))[i%len(r.Replicas)]
		if target == r.Leaseholder {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, moveLimit)
			defer cancel()
			// A move fails if its target is down, and the run can do without it.
			_ = db.TransferLease(ctx, r.Span.From, target)
			return nil
		})
	}
	return group.Wait()
}
