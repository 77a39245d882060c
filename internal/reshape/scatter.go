package reshape

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
)

// lendTime keeps a store that is down from holding up a job.
const lendTime = 500 * time.Millisecond

// Scatter deals out the ranges at some keys, which are empty and about to be filled, over all stores.
func Scatter(ctx context.Context, router Router, places Places, starts [][]byte) {
	// Each deal begins with the same stores, so a few ranges take their homes at random from a whole round.
	stores := max(places.Open(), 1)
	homes := places.Deal((len(starts) + stores - 1) / stores * stores)
	if len(homes) == 0 {
		scatterLeases(ctx, router, starts)
		return
	}
	rand.Shuffle(len(homes), func(i, j int) { homes[i], homes[j] = homes[j], homes[i] })
	groups := make([][][]byte, len(starts))
	for i := range starts {
		groups[i] = starts[i : i+1]
	}
	scatter(ctx, router, groups, starts, homes)
}

// scatterLeases is for a cluster in which every store has every range. It tries each lease once.
func scatterLeases(ctx context.Context, router Router, starts [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, lendTime)
	defer cancel()
	var g errgroup.Group
	g.SetLimit(splitsAtOnce)
	for i, start := range starts {
		g.Go(func() error {
			r, err := describe(ctx, router, start)
			if err != nil {
				return err
			}
			if to := r.Range.Replicas[i%len(r.Range.Replicas)].Store; to != r.Holder {
				_, err = router.Do(ctx, lend(r.Range, to))
			}
			return err
		})
	}
	_ = g.Wait()
}
