//go:build browser

package browser

import (
	"context"
	"errors"
	"iter"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/console"
	"github.com/tallowmere/waybill/internal/node/monitor"
)

// troubled is a cluster whose last check was healthy, and whose second node has since fallen silent.
func troubled(t *testing.T) console.Config {
	const now = 1 << 60
	purge, err := (&api.ImportResult{Deleted: 1500, Timestamp: now}).MarshalVT()
	require.NoError(t, err)
	return console.Config{
		Now:        func() hlc.Timestamp { return now },
		Status:     func(context.Context) (*api.StatusResponse, error) { return &api.StatusResponse{}, nil },
		Traffic:    func(context.Context) ([]monitor.Moment, []uint32) { return nil, []uint32{2} },
		Unfinished: func(context.Context) ([]*api.Job, error) { return nil, errors.New("no majority") },
		Schedules:  func(context.Context) ([]*api.BackupSchedule, error) { return nil, nil },
		Backups:    func(context.Context) ([]string, error) { return nil, nil },
		Older: func(context.Context, uint64, int) iter.Seq2[*wire.JobRecord, error] {
			return func(yield func(*wire.JobRecord, error) bool) {
				yield(&wire.JobRecord{Job: &api.Job{Id: 7, Kind: api.KindImport, State: api.Job_SUCCEEDED, Result: purge}}, nil)
			}
		},
		Outcomes: func(context.Context, []uint64) (map[uint64]*chainpb.Outcome, error) {
			return map[uint64]*chainpb.Outcome{7: {Committed: now, Rows: new(uint64(1500))}}, nil
		},
		Leases: func(_ context.Context, s span.Span) ([]*wire.RangeLoad, []uint32) {
			return []*wire.RangeLoad{{Start: s.Start, End: s.End, Holder: 1, Replicas: []uint32{1, 2, 3}}}, []uint32{2}
		},
		Top: func(context.Context, int) (*api.TopResponse, error) {
			return &api.TopResponse{Keys: []*api.TopResponse_Key{{Key: []byte(strings.Repeat("k", 200) + "/end"), ReadsPerS: 0.0999}, {Key: []byte("two  spaces")}}}, nil
		},
	}
}

// Bug 1433. A page's inner text is what the browser has laid out, so it lacks what is hidden, and spaces that have collapsed.
func TestPagesShowNoMoreThanIsKnown(t *testing.T) {
	var standby atomic.Bool
	cfg := troubled(t)
	cfg.Standby = standby.Load
	pages := console.New(cfg)
	t.Cleanup(pages.Close)
	site := httptest.NewServer(pages)
	t.Cleanup(site.Close)
	b := openTab(t)
	visit := func(path string, texts ...string) string {
		b.must("Page.navigate", object{"url": site.URL + path})
		b.await(`location.pathname + location.search == "` + path + `"`)
		for _, text := range texts {
			b.awaitText(text)
		}
		return b.await("document.body.innerText").(string)
	}
	require.NotContains(t, visit("/", "No answer from node 2"), "Healthy")
	visit("/top", "/end", "0.1", "two  spaces")
	visit("/imports", "1,500 deleted")
	visit("/ranges", "1, 2 (silent), 3")

	const bannerShows = `[...document.querySelectorAll("body *")].some(e => e.childElementCount < 2 && e.textContent.includes("says nothing of the present") &&
		e.checkVisibility({visibilityProperty: true, opacityProperty: true}) && e.getBoundingClientRect().height > 10)`
	for _, path := range []string{"/ranges", "/imports", "/backups"} {
		visit(path)
		b.await(`(document.getAnimations().forEach(a => a.currentTime = 0), !` + bannerShows + `)`)
		b.await(`(document.getAnimations().forEach(a => a.currentTime = 21000), ` + bannerShows + `)`)
	}

	standby.Store(true)
	require.NotContains(t, visit("/backups?again"), "backup create")
	require.Empty(t, b.complaints)
}
