package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// witnessWithin is how long storage that is down may hold up a job that has nothing to do with it.
const witnessWithin = 10 * time.Second

// doubtOrder says why an adopted import may have been aborted, or returns "". After all disks were put back, only the URLs that
// the cluster backs up to remember that (I9). So one that cannot be read counts, unless this node has run since before the job.
func (c Config) doubtOrder(ctx context.Context, h *job.Handle, started time.Time) (why string, _ error) {
	chains, err := Protections(ctx, c.DB)
	if err != nil {
		return "", err
	}
	now, err := systable.Now(ctx, c.DB)
	if err != nil {
		return "", err
	}
	restarted := hlc.Add(now, -time.Since(started)) > h.Created()
	within, cancel := context.WithTimeout(ctx, witnessWithin)
	defer cancel()
	var found atomic.Pointer[string]
	var asking sync.WaitGroup
	for _, p := range chains {
		asking.Go(func() {
			if aborted, err := c.abortedAt(within, p, h.ID()); aborted {
				found.Store(new("a backup lists it as aborted"))
			} else if err != nil && restarted {
				found.CompareAndSwap(nil, new(fmt.Sprintf("the backup at %s, which would tell, cannot be read (%v)", p.Url, err)))
			}
		})
	}
	asking.Wait()
	return *cmp.Or(found.Load(), new("")), ctx.Err()
}

// abortedAt also fails for damage, which may hide the link that has the abort.
func (c Config) abortedAt(ctx context.Context, p *wire.Protection, id uint64) (bool, error) {
	if p.Url == "" {
		return false, nil
	}
	store, err := c.Blobs(ctx, p.Url)
	if err != nil {
		return false, err
	}
	catalog, err := archive.LoadFrom(ctx, store, p.Chain)
	if tips := tipsOf(p); err == nil && len(tips) > 0 {
		catalog = catalog.Expect(tips[0])
	}
	return slices.ContainsFunc(catalog, func(c chain.Chain) bool {
		return slices.ContainsFunc(chain.StatusesOf(c.Links), func(o *chainpb.Outcome) bool { return o.Import == id && o.GetAborted() != 0 })
	}), cmp.Or(err, errors.Join(catalog.Damage()...))
}
