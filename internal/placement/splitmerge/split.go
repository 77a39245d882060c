package splitmerge

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

var probeScattered = probe.New("split_scattered_range")

const (
	// splitsAtOnce is for a small cluster. A split waits for several commits, so a larger one takes splitsPerStore, up to
	// manySplits. Every node hears of every split, so a very large one takes just one for each store.
	splitsAtOnce, splitsPerStore, manySplits = 128, 16, 512
	// seedsPerStore is how many ranges are scattered for each store, at most. Neighbours are often busy
	// together, so more is better, but each must be about to yield leastOffspring more for its move to pay.
	seedsPerStore  = 12
	leastOffspring = 3
	// A move opens connections between stores that share nothing else, so a large cluster gets fewer seeds for each.
	mostSeeds          = 1500
	leastSeedsPerStore = 3
	// seedsInOneStep is the most that are all scattered from where the keys were.
	seedsInOneStep = 256
	// scatterTime bounds the scattering, since ranges that hold much data move slowly.
	scatterTime = 2 * time.Minute
)

// Places says where new ranges should go.
type Places interface {
	// Open is how many stores take replicas.
	Open() int
	// Deal returns the stores of each of n ranges, holder first, so that all get about as many if they have room for the bytes to come.
	Deal(n int, bytes uint64) [][]wire.StoreID
	// Wanted is how many voters a range should have, and Widen makes the stores that it was dealt that many.
	Wanted(*wire.Descriptor) int
	Widen([]wire.StoreID, *wire.Descriptor) []wire.StoreID
	// Zone is empty for a store that has none, or is not known.
	Zone(wire.StoreID) string
}

// Split starts a range at each key, which must be sorted and distinct. It splits at the middle key, then
// at the quarters, and so on: the splits of one level fall in different ranges, so they run together.
//
// A range is born on its parent's stores. So once there are a few for each store, Split deals them out
// before it goes on. That takes a few moves for each store, where balancing afterwards would take three
// for each range.
func Split(ctx context.Context, router Router, places Places, sorted [][]byte, pinned bool) error {
	stores := max(places.Open(), 1)
	homes := places.Deal(stores*min(len(sorted)/(1+leastOffspring)/stores, seedsPerStore, max(mostSeeds/stores, leastSeedsPerStore)), 0)
	if len(homes) == 0 {
		return bisect(ctx, router, [][][]byte{sorted}, pinned, stores)
	}
	// All seeds would have to leave the same three stores, so a few of many go ahead and bear the others.
	if step := int(math.Sqrt(float64(len(homes)))); len(homes) > seedsInOneStep {
		if _, err := placeFirstRanges(ctx, router, places, sorted, homes, step, pinned, stores); err != nil {
			return err
		}
	}
	groups, err := placeFirstRanges(ctx, router, places, sorted, homes, 1, pinned, stores)
	if err != nil {
		return err
	}
	return bisect(ctx, router, groups, pinned, stores)
}

// placeFirstRanges gives each home an equal share of the keys, starts a range at every step-th share, and moves it to that
// share's home. It returns the other keys of each such range.
func placeFirstRanges(ctx context.Context, router Router, places Places, sorted [][]byte, homes [][]wire.StoreID, step int, pinned bool, stores int) (groups [][][]byte, err error) {
	var starts [][]byte
	var chosen [][]wire.StoreID
	for i := 0; i < len(homes); i += step {
		group := sorted[i*len(sorted)/len(homes) : min(i+step, len(homes))*len(sorted)/len(homes)]
		starts, groups, chosen = append(starts, group[0]), append(groups, group[1:]), append(chosen, homes[i])
	}
	if err := bisect(ctx, router, [][][]byte{starts}, pinned, stores); err != nil {
		return nil, err
	}
	scatter(ctx, router, places, groups, starts, chosen, scatterTime)
	return groups, nil
}

func bisect(ctx context.Context, router Router, groups [][][]byte, pinned bool, stores int) error {
	for level := 0; len(groups) > 0; level++ {
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(max(splitsAtOnce, min(splitsPerStore*stores, manySplits), stores))
		var halves [][][]byte
		// Neighbours share their stores, so in key order a few stores would do all the work at a time. But a large
		// cluster keeps each first range's offspring together: every node hears of every split, and pays by the page of routes.
		if level == 0 || stores <= balance.LargeCluster || len(groups) < stores {
			rand.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
		}
		for _, group := range groups {
			if len(group) == 0 {
				continue
			}
			middle := len(group) / 2
			halves = append(halves, group[:middle], group[middle+1:])
			g.Go(func() error {
				if err := router.Cut(ctx, group[middle], pinned); err != nil {
					return fmt.Errorf("splitting at %q: %w", keys.Bare(group[middle]), err)
				}
				return nil
			})
		}
		if err := g.Wait(); err != nil {
			return err
		}
		groups = halves
	}
	return nil
}

// scatter moves the range at each start to its home, if all of its group of keys are still in it. The
// balancer makes up for those that are left once none has arrived for as long as patience.
func scatter(ctx context.Context, router Router, places Places, groups [][][]byte, starts [][]byte, homes [][]wire.StoreID, patience time.Duration) {
	limit := scatterTime
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/3)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	stalled := time.AfterFunc(patience, cancel)
	defer stalled.Stop()
	var g errgroup.Group
	g.SetLimit(max(splitsAtOnce, len(homes)/seedsPerStore) / 2)
	for _, i := range rand.Perm(len(starts)) { // neighbours leave the same stores
		g.Go(func() error {
			home := homes[i]
			return pursue(ctx, router, func() (*wire.Request, bool, error) {
				r, err := describe(ctx, router, starts[i])
				if err != nil || !r.Range.Span().Contains(groups[i][len(groups[i])-1]) {
					return nil, true, err
				}
				home = places.Widen(home, r.Range)
				req, arrived := towards(places, r, home)
				switch {
				case !arrived:
					return req, false, nil
				case r.Holder != home[0]:
					return lend(r.Range, home[0]), false, nil
				}
				probeScattered.Hit()
				stalled.Reset(patience)
				return nil, true, nil
			})
		})
	}
	_ = g.Wait()
}
