package console

import (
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
}

type backup struct {
	URL     string
	Catalog result[chain.Catalog]
	Windows []*api.Window
	// Damaged says that some chain is, so that a restore within the windows may fail.
	Damaged bool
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
	for i := range page.Backups {
		page.Backups[i].draw(c.cfg.Now())
	}
	return page
}

func (b *backup) drawn() chain.Catalog {
	return b.Catalog.Value[max(len(b.Catalog.Value)-drawnChains, 0):]
}

func (b *backup) draw(now hlc.Timestamp) {
	b.Windows, b.Older = b.Catalog.Value.Windows(nil), len(b.Catalog.Value)-len(b.drawn())
	b.Damaged = slices.ContainsFunc(b.Catalog.Value, func(ch chain.Chain) bool { return ch.Damage != nil })
	for _, ch := range slices.Backward(b.drawn()) {
		b.Chains = append(b.Chains, newTimeline(ch, now, len(b.Chains) == 0))
	}
}
