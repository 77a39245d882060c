package lsm

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// warmedAtOnce keeps a network disk busy, and leaves its queue short for the log.
const warmedAtOnce = 16

// Warm reads into the cache what gets would otherwise fetch a page at a time, for as long as there is room. The filters
// of the upper runs come first, since each get asks them all. The lowest run's are seldom asked, and are left out. Then come
// the indexes, and first those that locate most data for their size.
func (db *DB) Warm(ctx context.Context) error {
	v := db.Pin()
	defer v.Close()
	type part struct {
		slice
		filtered   bool
		indexShare float64
	}
	var parts []part
	seen := map[*file]bool{}
	for i, r := range v.state.used {
		for _, s := range r.slices {
			parts, seen[s.file] = append(parts, part{slice: s, filtered: i != v.state.lowestUsed() && !seen[s.file]}), true
		}
	}
	each := func(read func(*part) error) error {
		var readers errgroup.Group
		readers.SetLimit(warmedAtOnce)
		for i := 0; i < len(parts) && ctx.Err() == nil; i++ {
			readers.Go(func() error { return read(&parts[i]) })
		}
		return readers.Wait()
	}
	err := each(func(p *part) (err error) {
		if p.indexShare, err = p.file.IndexShare(); err == nil && p.filtered {
			err = p.file.WarmFilter(ctx)
		}
		return err
	})
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(a.indexShare, b.indexShare) })
	return cmp.Or(err, each(func(p *part) error { return p.file.WarmIndex(ctx, p.Span) }))
}
