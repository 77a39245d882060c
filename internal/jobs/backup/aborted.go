package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// witnessWithin is how long storage that is down may hold up a job that has nothing to do with it.
const witnessWithin = 10 * time.Second

// doubtOrder says why an inherited import may have been aborted, or returns "". After all disks were put back, only the URLs that
// the cluster backs up to remember that (I9). So one that cannot be read counts, unless this node has run since before the job,
// or somebody has only just ordered the commit.
func (c Config) doubtOrder(ctx context.Context, h *job.Handle, started time.Time) (why string, aborted hlc.Timestamp, _ error) {
	chains, err := Protections(ctx, c.DB)
	if err != nil {
		return "", 0, err
	}
	now, err := systable.Now(ctx, c.DB)
	if err != nil {
		return "", 0, err
	}
	restarted := hlc.Add(now, -time.Since(started)) > h.Created()
	if !restarted && !h.Adopted() {
		return "", 0, nil
	}
	within, cancel := context.WithTimeout(ctx, witnessWithin)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range chains {
		asking.Go(func() {
			at, err := c.abortedAt(within, p, h)
			mu.Lock()
			defer mu.Unlock()
			if at != 0 {
				why, aborted = "a backup lists it as aborted", max(aborted, at)
			} else if err != nil && restarted && h.Adopted() {
				why = cmp.Or(why, fmt.Sprintf("the backup at %s, which would tell, cannot be read (%v)", p.Url, err))
			}
		})
	}
	asking.Wait()
	return why, aborted, ctx.Err()
}

// abortedAt also fails for damage, which may hide the link that has the abort.
func (c Config) abortedAt(ctx context.Context, p *wire.Protection, h *job.Handle) (at hlc.Timestamp, _ error) {
	if p.Url == "" {
		return 0, nil
	}
	store, err := c.Blobs(ctx, p.Url)
	if err != nil {
		return 0, err
	}
	catalog, err := archive.LoadFrom(ctx, store, p.Chain)
	if tips := tipsOf(p); err == nil && len(tips) > 0 {
		catalog = catalog.Expect(tips[0])
	}
	err = cmp.Or(err, errors.Join(catalog.Damage()...))
	// A chain that began after the disks were put back knows no more than they do.
	if links := catalog.Links(); p.Chain > 1 && len(links) > 0 && catalog.Find(links[0].Chain).FullEnd() > h.Created() {
		all, failure := archive.Load(ctx, store)
		catalog, err = append(catalog, all...), cmp.Or(err, failure)
	}
	for _, c := range catalog {
		for _, o := range chain.StatusesOf(c.Links) {
			if o.Import == h.ID() {
				at = max(at, o.GetAborted())
			}
		}
	}
	return at, err
}
