package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// testifyWithin is how long storage that is down may hold up a job that has nothing to do with it.
const testifyWithin = 10 * time.Second

// markWithin is how long storage that is down may hold up an abort, which is how an operator frees a span.
const markWithin = 3 * time.Second

// confirmWithin is less than a caller's try, so that it hears which URL fails.
const confirmWithin = 2500 * time.Millisecond

// tellOfAbort starts markAborted, which goes on after the wait for it has ended.
func (c Config) tellOfAbort(id uint64, at hlc.Timestamp) (await func(context.Context)) {
	marked, late := make(chan struct{}), time.After(markWithin)
	c.Jobs.Go(func(ctx context.Context) {
		err := c.markAborted(ctx, id, at)
		close(marked)
		if err != nil && ctx.Err() == nil {
			c.Logger.Warn("an abort is not yet recorded with every backup", "job", strconv.FormatUint(id, 10), "error", err)
			persist(ctx, func() error { return c.markAborted(ctx, id, at) })
		}
	})
	return func(ctx context.Context) {
		select {
		case <-marked:
		case <-late:
		case <-ctx.Done():
		}
	}
}

// confirmAbort succeeds unless a job was aborted, and some URL cannot be brought to have that (I9).
func (c Config) confirmAbort(ctx context.Context, id uint64) error {
	at, err := c.Protocol.AbortedAt(ctx, id)
	if err != nil || at == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	if err := c.markAborted(ctx, id, at); err != nil {
		return api.Errorf(api.Code_REFUSED, "%v", err)
	}
	return nil
}

func persist(ctx context.Context, try func() error) {
	_ = retry.Policy{First: time.Second, Max: 10 * time.Second}.Do(ctx, func(error) bool { return true }, try) // Only ctx ends it.
}

// MarkEarlierAborts records the aborts that a node may have been marking when it stopped.
func (s *Service) MarkEarlierAborts(ctx context.Context) {
	persist(ctx, func() error {
		chains, _, err := s.cfg.urlsInUse(ctx)
		if err != nil || len(chains) == 0 {
			return err
		}
		aborts, err := s.cfg.Protocol.Aborts(ctx)
		for id, at := range aborts {
			err = cmp.Or(s.cfg.markAt(ctx, chains, id, at), err)
		}
		return err
	})
}

// urlsInUse returns the URLs that the cluster has written backups to, with those whose first one is under way.
// The planned ones are only named by a job or a schedule. They may never work, or may have begun to in history that is lost.
func (c Config) urlsInUse(ctx context.Context) (used, planned []*wire.Protection, _ error) {
	// A job protects its chain before it finishes, so in this order a URL that passes between them is seen.
	running, err := job.Active(ctx, c.DB, kind)
	if err != nil {
		return nil, nil, err
	}
	chains, err := Protections(ctx, c.DB)
	if err != nil {
		return nil, nil, err
	}
	used = slices.Collect(maps.Values(chains))
	addTo := func(list *[]*wire.Protection, url string) {
		if !slices.ContainsFunc(slices.Concat(used, *list), func(p *wire.Protection) bool { return p.Url == url }) {
			*list = append(*list, &wire.Protection{Url: url})
		}
	}
	for _, record := range running {
		var saved wire.BackupCheckpoint
		if location, ok := locationOf(record); ok && saved.UnmarshalVT(record.Checkpoint) == nil && saved.Draft != nil {
			addTo(&used, location.String())
		} else if ok {
			addTo(&planned, location.String())
		}
	}
	for stored, err := range c.DB.Scan(ctx, keys.Table(scheduleTable), kv.ScanOptions{}) {
		row, err := systable.Decode[wire.ScheduleRow](stored, err, scheduleVersion)
		if err != nil {
			return nil, nil, err
		}
		addTo(&planned, row.Schedule.Url)
	}
	return used, planned, nil
}

// heedAborts cancels the unfinished jobs whose abort a URL has, before the cluster forgets that URL (I9).
// One that cannot be read is passed over, since a release is how an operator says that it is gone.
func (c Config) heedAborts(ctx context.Context, location blob.Location) error {
	p, err := readProtection(ctx, c.DB, location)
	if p == nil {
		return err
	}
	jobs, err := c.Jobs.Unfinished(ctx)
	within, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	var asking panics.Group
	for _, j := range jobs {
		asking.Go(func() (err error) {
			if at, _ := c.abortedAt(within, p, j.Id, j.Created); at != 0 {
				_, err = c.Jobs.Cancel(ctx, j.Id)
			}
			return err
		})
	}
	return cmp.Or(err, asking.Wait())
}

// markAborted records an abort at all the URLs that the cluster backs up to (I9).
func (c Config) markAborted(ctx context.Context, id uint64, at hlc.Timestamp) error {
	chains, _, err := c.urlsInUse(ctx)
	if err != nil {
		return err
	}
	return c.markAt(ctx, chains, id, at)
}

// markAt passes over the URLs where a link lists the abort.
func (c Config) markAt(ctx context.Context, chains []*wire.Protection, id uint64, at hlc.Timestamp) error {
	ctx = retry.LongWork(ctx)
	var marking panics.Group
	for _, p := range chains {
		if p.Url == "" || covered(p) >= at {
			continue
		}
		marking.Go(func() error {
			store, err := c.Blobs(ctx, p.Url)
			if err == nil {
				err = archive.MarkAborted(ctx, store, id, at)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", p.Url, err)
			}
			return nil
		})
	}
	return marking.Wait()
}

// testify asks all the URLs that the cluster backs up to about an import whose job began at a time (I9).
func (c Config) testify(ctx context.Context, id uint64, created hlc.Timestamp) (word ingest.Testimony, _ error) {
	chains, planned, err := c.urlsInUse(ctx)
	if err != nil {
		return word, err
	}
	within, cancel := context.WithTimeout(ctx, testifyWithin)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range slices.Concat(chains, planned) {
		asking.Go(func() {
			at, err := c.abortedAt(within, p, id, created)
			mu.Lock()
			defer mu.Unlock()
			if at != 0 {
				word = ingest.Testimony{Aborted: max(word.Aborted, at)}
			} else if err != nil && word == (ingest.Testimony{}) && !slices.Contains(planned, p) {
				word.Unread = fmt.Sprintf("the backup at %s, which would tell, cannot be read (%v)", p.Url, err)
			}
		})
	}
	asking.Wait()
	return word, ctx.Err()
}

// abortedAt also fails for damage, which may hide the link that has the abort.
func (c Config) abortedAt(ctx context.Context, p *wire.Protection, id uint64, created hlc.Timestamp) (at hlc.Timestamp, _ error) {
	if p.Url == "" {
		return 0, nil
	}
	store, err := c.Blobs(ctx, p.Url)
	if err != nil {
		return 0, err
	}
	at, unmarked := archive.MarkedAborted(ctx, store, id)
	if at != 0 {
		return at, nil
	}
	catalog, err := archive.LoadFrom(ctx, store, p.Chain)
	if tips := tipsOf(p); err == nil && len(tips) > 0 {
		catalog = catalog.Expect(tips[0])
	}
	err = cmp.Or(err, unmarked, errors.Join(catalog.Damage()...))
	// A chain that began after the disks were put back knows no more than they do.
	if links := catalog.Links(); p.Chain > 1 && (len(links) == 0 || catalog.Find(links[0].Chain).FullEnd() > created) {
		all, failure := archive.Load(ctx, store)
		catalog, err = append(catalog, all...), cmp.Or(err, failure)
	}
	for _, c := range catalog {
		for _, o := range chain.StatusesOf(c.Links) {
			if o.Import == id {
				at = max(at, o.GetAborted())
			}
		}
	}
	return at, err
}
