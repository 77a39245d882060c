package splitmerge

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
)

// A store that is down, or that will not take a range, holds up a job for so long at most: once for moving
// the empty range, and once for its lease.
const (
	moveTime  = 20 * time.Second
	placeTime = 500 * time.Millisecond
)

// Scatter deals out the ranges at some keys, which are empty and about to be filled, over all stores. Their job brings so many bytes in all.
func Scatter(ctx context.Context, router Router, places Places, starts [][]byte, bytes uint64) {
	// Each deal begins with the same stores, so a few ranges take their homes at random from a whole round.
	stores := max(places.Open(), 1)
	homes := places.Deal((len(starts)+stores-1)/stores*stores, bytes)
	if len(homes) == 0 {
		// Every store has every range.
		place(ctx, router, starts, func(i int, d *wire.Descriptor) wire.StoreID { return d.Replicas[i%len(d.Replicas)].Store })
		return
	}
	rand.Shuffle(len(homes), func(i, j int) { homes[i], homes[j] = homes[j], homes[i] })
	groups := make([][][]byte, len(starts))
	for i := range starts {
		groups[i] = starts[i : i+1]
	}
	scatter(ctx, router, places, groups, starts, homes, moveTime)
	place(ctx, router, starts, func(i int, _ *wire.Descriptor) wire.StoreID { return homes[i][0] })
}

// place tries once to move each lease as an operator would, so that it stays for a while. Otherwise each
// store would give leases to the others, whose gossip does not show theirs yet.
func place(ctx context.Context, router Router, starts [][]byte, holder func(int, *wire.Descriptor) wire.StoreID) {
	ctx, cancel := context.WithTimeout(ctx, placeTime)
	defer cancel()
	var g errgroup.Group
	g.SetLimit(splitsAtOnce)
	for i, start := range starts {
		g.Go(func() error {
			r, err := describe(ctx, router, start)
			if err == nil {
				_, err = router.Do(ctx, &wire.Request{Key: start, TransferLease: &wire.TransferLease{Store: holder(i, r.Range)}})
			}
			return err
		})
	}
	_ = g.Wait()
}
