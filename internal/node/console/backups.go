package console

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

const (
	// drawnChains is how many of a URL's newest chains get a timeline.
	drawnChains = 8
	// searchedJobs is how far back a timeline looks for imports that left no row in a link.
	searchedJobs = 2000
)

type backupList struct {
	Err     error
	Backups []backup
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
	jobs, err := c.cfg.Recent(ctx, searchedJobs)
	page := backupList{Err: err, Backups: make([]backup, len(urls))}
	var wg sync.WaitGroup
	for i, url := range urls {
		wg.Go(func() { page.Backups[i] = c.backup(r.Context(), url, jobs) })
	}
	wg.Wait()
	return page
}

func (c *Console) backup(ctx context.Context, url string, jobs []*api.Job) backup {
	b := backup{URL: url, Catalog: c.catalogs.get(ctx, url)}
	catalog := b.Catalog.Value
	b.Windows, b.Older = catalog.Windows(nil), max(len(catalog)-drawnChains, 0)
	for _, ch := range slices.Backward(catalog[b.Older:]) {
		b.Chains = append(b.Chains, newTimeline(ch, jobs, c.cfg.Now(), len(b.Chains) == 0))
	}
	return b
}
