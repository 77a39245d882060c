package reshape

import (
	"context"
	"math/rand/v2"
)

// Scatter deals out the ranges at some keys, which are empty and about to be filled, over all stores.
func Scatter(ctx context.Context, router Router, places Places, starts [][]byte) {
	// Each deal begins with the same stores, so a few ranges take their homes at random from a whole round.
	stores := max(places.Open(), 1)
	homes := places.Deal((len(starts) + stores - 1) / stores * stores)
	if len(homes) == 0 {
		return
	}
	rand.Shuffle(len(homes), func(i, j int) { homes[i], homes[j] = homes[j], homes[i] })
	groups := make([][][]byte, len(starts))
	for i := range starts {
		groups[i] = starts[i : i+1]
	}
	scatter(ctx, router, groups, starts, homes)
}
