package console

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// drawnChains is how many of a URL's newest chains get a timeline.
const drawnChains = 8

type backupList struct {
	Err       error
	Standby   bool
	Schedules []*api.BackupSchedule
	Backups   []backup
}

type backup struct {
	URL     string
	Catalog result[chain.Catalog]
	Windows []*api.Window
	// Narrower is what the chains that are drawn can restore beyond those, for fewer keys.
	Narrower []narrowWindow
	// Damaged says that some chain is, and CostsTimes that no other stands in for it.
	Damaged, CostsTimes bool
	// Chains is newest first, and Older counts those left out.
	Chains []timeline
	Older  int
	// OlderDamage is what is wrong with those.
	OlderDamage []error
}

type narrowWindow struct {
	Scope      []*chainpb.Span
	Start, End hlc.Timestamp
}

func (c *Console) backups(r *http.Request) any {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	urls, err := c.cfg.Backups(ctx)
	if err != nil {
		return backupList{Err: err}
	}
	page := backupList{Standby: c.cfg.Standby(), Backups: make([]backup, len(urls))}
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
	b.Windows, b.Older = b.Catalog.Value.Restorable(nil), len(b.Catalog.Value)-len(b.drawn())
	b.Damaged = slices.ContainsFunc(b.Catalog.Value, func(ch chain.Chain) bool { return ch.KnownDamage() != nil })
	b.CostsTimes = b.Catalog.Value.DamageCostsTimes()
	for _, ch := range b.Catalog.Value[:b.Older] {
		b.OlderDamage = slices.Concat(b.OlderDamage, ch.AllDamage(), ch.MergedDamage)
	}
	for _, ch := range b.drawn() {
		b.addNarrower(ch.Sound())
	}
	for _, ch := range slices.Backward(b.drawn()) {
		b.Chains = append(b.Chains, newTimeline(ch, now, len(b.Chains) == 0))
	}
}

// addNarrower lists a chain's sound links with the keys that all of them have, unless a window has their times.
func (b *backup) addNarrower(links []chain.Link) {
	if len(links) == 0 {
		return
	}
	own := narrowWindow{links[0].Scope, links[0].Start, links[len(links)-1].End}
	if !slices.ContainsFunc(b.Windows, func(w *api.Window) bool { return w.Start <= own.Start && own.End <= w.End }) {
		b.Narrower = append(b.Narrower, own)
	}
}
