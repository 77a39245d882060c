package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	bands    = 2
	bandKeys = 100_000
	bandTime = 40 * time.Second
	// A band counts as spread once no node serves more than spreadShare times the mean, or more than
	// spreadFloor requests a second, since ranges do not split below split_load.
	spreadShare = 2
	spreadFloor = 2000
	callers     = 256
	burstTime   = 10 * time.Second
	burstRate   = 2000
)

// paced makes calls at a rate until ctx ends, and returns the first error before that.
func paced(ctx context.Context, perSecond float64, call func(context.Context) error) error {
	pace := rate.NewLimiter(rate.Limit(perSecond), 1+int(perSecond/20))
	group, running := errgroup.WithContext(ctx)
	for range callers {
		group.Go(func() error {
			for pace.Wait(running) == nil {
				if err := call(running); err != nil && running.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// hotBand reads keys that all lie in one range, and then others, and times how soon the load is spread.
func (f *fleet) hotBand(ctx context.Context) error {
	for band := range bands {
		if err := f.db.Split(ctx, fmt.Appendf(nil, "band%d/", band)); err != nil {
			return err
		}
		group, reading := errgroup.WithContext(ctx)
		reading, stop := context.WithCancel(reading)
		group.Go(func() error {
			return paced(reading, f.band, func(ctx context.Context) error {
				if _, err := f.db.Get(ctx, fmt.Appendf(nil, "band%d/%06d", band, rand.IntN(bandKeys))); !errors.Is(err, waybill.ErrNotFound) {
					return err
				}
				return nil
			})
		})
		err := f.watchBand(reading)
		stop()
		if errors.Join(group.Wait(), err) != nil {
			return errors.Join(group.Wait(), err)
		}
	}
	return nil
}

func (f *fleet) watchBand(ctx context.Context) error {
	var busiest []int
	var load spread
	var spreadAt time.Duration
	for began := time.Now(); time.Since(began) < bandTime; {
		if err := pace.Wait(ctx, time.Second); err != nil {
			return err
		}
		nodes, err := f.db.Nodes(ctx)
		if err != nil {
			return err
		}
		load = spreadOf(nodes, func(n waybill.Node) float64 { return float64(n.RequestsPerS) })
		if busiest = append(busiest, int(load.most)); load.most > max(spreadShare*load.mean, spreadFloor) {
			spreadAt = time.Since(began) + time.Second
		}
	}
	f.logf("a band was spread after %.0f s of %v; requests a second by node %v; the busiest by second %v", spreadAt.Seconds(), bandTime, load, busiest)
	return nil
}

// mover returns a function that moves a lease, each range's among its replicas in turn.
func (f *fleet) mover(ctx context.Context, done *atomic.Int64) (func(context.Context) error, error) {
	var ranges []waybill.Range
	for r, err := range f.db.Ranges(ctx, waybill.Span{}) {
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, r)
	}
	ranges = ranges[1:]
	rand.Shuffle(len(ranges), func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
	var started atomic.Int64
	return func(ctx context.Context) error {
		n := int(started.Add(1) - 1)
		r, round := ranges[n%len(ranges)], n/len(ranges)
		err := f.db.TransferLease(ctx, r.Span.From, r.Replicas[(slices.Index(r.Replicas, r.Leaseholder)+round+1)%len(r.Replicas)])
		if err == nil {
			done.Add(1)
		}
		return err
	}, nil
}

// burst moves leases faster than the ledger does.
func (f *fleet) burst(ctx context.Context) error {
	var done atomic.Int64
	move, err := f.mover(ctx, &done)
	if err != nil {
		return err
	}
	before := f.cpuSeconds(ctx)
	moving, stop := context.WithCancel(ctx)
	defer time.AfterFunc(burstTime, stop).Stop()
	err = paced(moving, 1.1*burstRate, move)
	moves := float64(done.Load())
	f.logf("moved %.0f leases a second for %v, each for %.0f µs of the nodes' CPU; machine load %s",
		moves/burstTime.Seconds(), burstTime, 1e6*(f.cpuSeconds(ctx)-before)/moves, machineLoad())
	return err
}

func (f *fleet) cpuSeconds(ctx context.Context) (sum float64) {
	nodes, _ := f.db.Nodes(ctx)
	for _, n := range nodes {
		sum += n.CPUSeconds
	}
	return sum
}
