package backup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// witnessWithin is how long storage that is down may hold up a job that has nothing to do with it.
const witnessWithin = 10 * time.Second

// listsAborted reports whether a URL that the cluster backs up to has an import as aborted. After all disks were put
// back, nothing else remembers that (I9). A URL that cannot be read is no witness.
func (c Config) listsAborted(ctx context.Context, id uint64) bool {
	chains, err := Protections(ctx, c.DB)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, witnessWithin)
	defer cancel()
	var found atomic.Bool
	var asking sync.WaitGroup
	for _, p := range chains {
		asking.Go(func() {
			if aborted, err := c.abortedAt(ctx, p, id); aborted {
				found.Store(true)
			} else if err != nil && c.Logger != nil {
				c.Logger.Warn("cannot ask a backup whether a job was aborted", "job", id, "error", err)
			}
		})
	}
	asking.Wait()
	return found.Load()
}

func (c Config) abortedAt(ctx context.Context, p *wire.Protection, id uint64) (bool, error) {
	if p.Url == "" {
		return false, nil
	}
	store, err := c.Blobs(ctx, p.Url)
	if err != nil {
		return false, err
	}
	catalog, err := archive.LoadFrom(ctx, store, p.Chain)
	return slices.ContainsFunc(catalog, func(c chain.Chain) bool {
		return slices.ContainsFunc(chain.StatusesOf(c.Links), func(o *chainpb.Outcome) bool { return o.Import == id && o.GetAborted() != 0 })
	}), err
}
