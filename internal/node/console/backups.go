package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// drawnChains is how many of a URL's newest chains get a timeline.
const drawnChains = 8

type backupList struct {
	Err       error
	Schedules []*api.BackupSchedule
	Backups   []backup
	// Unsearched is the ID below which the timelines have not looked for imports, if that may have missed some.
	Unsearched uint64
}

type backup struct {
	URL     string
	Catalog result[chain.Catalog]
	Windows []*api.Window
	// Chains is newest first, and Older counts those left out.
	Chains []timeline
	Older  int
}

func (c *Console) backups(r *http.Request) any {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	urls, err := c.cfg.Backups(ctx)
	if err != nil {
		return backupList{Err: err}
	}
	page := backupList{Backups: make([]backup, len(urls))}
	var wg sync.WaitGroup
	for i, url := range urls {
		wg.Go(func() { page.Backups[i] = backup{URL: url, Catalog: c.catalogs.get(r.Context(), url)} })
	}
	page.Schedules, page.Err = c.cfg.Schedules(ctx)
	wg.Wait()
	since := c.cfg.Now()
	for _, b := range page.Backups {
		for _, ch := range b.drawn() {
			if len(ch.Links) > 0 {
				since = min(since, ch.Links[0].Start)
			}
		}
	}
	imports := c.findJobs(r.Context(), 0, since, searchedJobs, jobRow.loadsRows)
	page.Err, page.Unsearched = cmp.Or(page.Err, imports.Err), imports.Next
	for i := range page.Backups {
		page.Backups[i].draw(imports.Jobs, c.cfg.Now())
	}
	return page
}

func (b *backup) drawn() chain.Catalog {
	return b.Catalog.Value[max(len(b.Catalog.Value)-drawnChains, 0):]
}

func (b *backup) draw(imports []jobRow, now hlc.Timestamp) {
	b.Windows, b.Older = b.Catalog.Value.Windows(nil), len(b.Catalog.Value)-len(b.drawn())
	for _, ch := range slices.Backward(b.drawn()) {
		b.Chains = append(b.Chains, newTimeline(ch, imports, now, len(b.Chains) == 0))
	}
}
