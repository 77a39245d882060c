package console

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"html"
	"iter"
	"math"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/monitor"
	"github.com/tallowmere/waybill/test/bubble"
)

const hour = hlc.Timestamp(time.Hour)

// broken describes a cluster of which nothing can be read.
func broken() Config {
	away := errors.New("no majority")
	return Config{
		Standby:    func() bool { return false },
		Now:        func() hlc.Timestamp { return 10 * hour },
		Status:     func(context.Context) (*api.StatusResponse, error) { return nil, away },
		Traffic:    func(context.Context) ([]monitor.Moment, []uint32) { return nil, []uint32{2, 3} },
		Unfinished: func(context.Context) ([]*api.Job, error) { return nil, away },
		Schedules:  func(context.Context) ([]*api.BackupSchedule, error) { return nil, away },
		Older: func(context.Context, uint64, int) iter.Seq2[*wire.JobRecord, error] {
			return func(yield func(*wire.JobRecord, error) bool) { yield(nil, away) }
		},
		Hour: func(context.Context) ([]*wire.HourResponse, []uint32) { return nil, []uint32{2, 3} },
		Events: func(context.Context, hlc.Timestamp, hlc.Timestamp, int) ([]*api.ClusterEvent, error) {
			return nil, away
		},
		Indexes:  func(context.Context) ([]*api.Index, error) { return nil, away },
		Callers:  func(context.Context) ([]*api.CallerRule, error) { return nil, away },
		Replicas: func(context.Context) ([]*api.SpanReplicas, error) { return nil, away },
		Backups:  func(context.Context) ([]string, error) { return nil, away },
		Leases: func(_ context.Context, s span.Span) ([]*wire.RangeLoad, []uint32) {
			return []*wire.RangeLoad{{Start: s.Start, End: s.End}}, []uint32{2, 3}
		},
	}
}

func open(t *testing.T, cfg Config) func(path string) string {
	c := New(cfg)
	t.Cleanup(c.Close)
	return func(path string) string {
		w := httptest.NewRecorder()
		c.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, http.StatusOK, w.Code, w.Body.String())
		require.Contains(t, w.Header().Get("Content-Security-Policy"), "default-src 'none'")
		require.NotRegexp(t, `NaN|Inf|ZgotmplZ`, w.Body.String())
		return w.Body.String()
	}
}

func TestPagesSayWhatCannotBeRead(t *testing.T) {
	get := open(t, broken())
	for _, path := range []string{"/", "/jobs", "/imports", "/backups", "/events", "/setup"} {
		require.Contains(t, get(path), "no majority")
	}
	require.Contains(t, get("/"), "No answer from node 2, 3")
	require.Contains(t, get("/ranges"), "had no leaseholder")
	require.Contains(t, get("/ranges?from=z&to=a"), "There are no such keys")
	require.Contains(t, get("/"), `http-equiv="refresh"`)
	require.NotContains(t, get("/?paused"), `http-equiv="refresh"`)
}

func TestASlowCheckHoldsUpNoPageAndRunsOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var checks atomic.Int32
		cfg := broken()
		cfg.Traffic = noneSilent
		cfg.Status = func(ctx context.Context) (*api.StatusResponse, error) {
			checks.Add(1)
			select {
			case <-time.After(10 * time.Second):
			case <-ctx.Done():
			}
			return &api.StatusResponse{}, nil
		}
		get := open(t, cfg)
		require.Contains(t, get("/"), "Checking")
		require.Contains(t, get("/"), "Checking")
		time.Sleep(10 * time.Second)
		require.Contains(t, get("/"), "Healthy")
		require.EqualValues(t, 1, checks.Load())
		time.Sleep(maxRest)
		require.Contains(t, get("/"), "the check before, 15s ago")
		require.EqualValues(t, 2, checks.Load())
	})
}

func TestAnOldReadingIsNeverShownAsThePresent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var away atomic.Bool
		answer := func(ctx context.Context) error {
			if away.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		all := chainpb.Spans(span.Set{keys.Users})
		cfg := broken()
		cfg.Traffic = noneSilent
		cfg.Status = func(ctx context.Context) (*api.StatusResponse, error) {
			return &api.StatusResponse{Nodes: []*api.Node{{Id: 1, Live: true}}}, answer(ctx)
		}
		cfg.Backups = func(context.Context) ([]string, error) { return []string{"s3://b/p"}, nil }
		cfg.Catalog = func(ctx context.Context, _ string) (chain.Catalog, error) {
			return chain.Catalog{{Links: []chain.Link{{Manifest: &chainpb.Manifest{Start: hour, End: 2 * hour, Scope: all, Introduced: all}}}}}, answer(ctx)
		}
		get := open(t, cfg)
		require.Contains(t, get("/"), "Healthy")
		require.Contains(t, get("/backups"), "Restorable to any moment")

		away.Store(true)
		time.Sleep(time.Minute)
		for range 2 {
			require.NotRegexp(t, `Healthy|"succeeded"`, get("/"))
			require.Contains(t, get("/"), "Health unknown")
			require.NotContains(t, get("/backups"), "Restorable to any moment")
			require.Contains(t, get("/backups"), "storage has not answered")
		}
	})
}

func TestTwoClicksFindTheHotRangeAmong60000(t *testing.T) {
	const count, hot = 60_000, 41_234
	bound := func(i int) []byte { return keys.User(fmt.Appendf(nil, "k&\xff/%05d", i)) }
	var all []*wire.RangeLoad
	for i := range count {
		all = append(all, &wire.RangeLoad{Id: uint64(i + 1), Start: bound(i), End: bound(i + 1), Holder: uint32(i%100 + 1)})
	}
	all[hot].RequestsPerS = 900
	cfg := broken()
	cfg.Leases = func(_ context.Context, s span.Span) ([]*wire.RangeLoad, []uint32) {
		return slices.DeleteFunc(slices.Clone(all), func(r *wire.RangeLoad) bool {
			return bytes.Compare(r.End, s.Start) <= 0 || bytes.Compare(r.Start, s.End) >= 0
		}), nil
	}
	get, busy := open(t, cfg), regexp.MustCompile(`<a href="([^"]*)"[^>]*><title>[^<]*: 900 requests`)
	page := get("/ranges")
	require.Contains(t, page, "60,000")
	require.Less(t, len(page), 1<<20)
	require.Regexp(t, fmt.Sprintf(`(?s)The busiest.*?</tr>\s*<tr>\s*<td>%d<`, hot+1), page)
	for range 2 {
		page = get(html.UnescapeString(busy.FindStringSubmatch(page)[1]))
	}
	require.Equal(t, 5, strings.Count(page, `class="column"`))
	require.Contains(t, page, html.EscapeString(`"k&\xff/41234"`))
}

func TestTimeline(t *testing.T) {
	begunAt := func(hours uint64) uint64 {
		return uint64(sort.Search(math.MaxInt, func(id int) bool { return uint64(api.JobIDTime(uint64(id)).UnixMilli()) >= hours*3600_000 }))
	}
	some, all := chainpb.Spans(span.Set{keys.UserSpan([]byte("a"), []byte("b"))}), chainpb.Spans(span.Set{keys.Users})
	ch := chain.Chain{Number: 1, Links: []chain.Link{
		{Manifest: &chainpb.Manifest{Start: 0, End: 2 * hour, Scope: some, Introduced: some}},
		{Manifest: &chainpb.Manifest{Link: 1, Start: 2 * hour, End: 5 * hour, Scope: all, Introduced: all}},
		{Manifest: &chainpb.Manifest{Link: 2, Start: 5 * hour, End: 8 * hour, Scope: all, Ledger: chain.Statuses{
			{Import: begunAt(3), Aborted: new(4 * hour)}, {Import: begunAt(3) + 1, Committed: 7 * hour}, {Import: begunAt(6), Aborted: new(uint64)},
		}}},
	}}
	cfg := broken()
	var got []string
	for _, row := range newTimeline(ch, 10*hour, true).Rows {
		for _, m := range row.Bars {
			if m.Class == "aborted" {
				require.Len(t, row.Bars, 1, "nothing may be drawn over it")
			}
			got = append(got, fmt.Sprintf("%s %.0f+%.0f", m.Class, (m.X-axisLeft+markerWidth)/100, m.Width/100))
		}
	}
	require.Equal(t, []string{
		"partial 0+2", "window 2+6", "uncovered 8+2", "full 0+2", "link 2+3", "link 5+3",
		"introduced 0+0", "introduced 2+0", "committed 3+4", "commit 7+0", "aborted 3+1", "undecided 6+2",
	}, got)

	cfg.Backups = func(context.Context) ([]string, error) { return []string{"s3://b/p"}, nil }
	cfg.Catalog = func(context.Context, string) (chain.Catalog, error) {
		return chain.Catalog{ch, {Number: 2, Damage: errors.New("link 0 is missing")}}, nil
	}
	get := open(t, cfg)
	require.Contains(t, get("/backups"), "Damaged: link 0 is missing")
	require.Contains(t, get("/backups"), "from <b>1970-01-01T02:00:00.000000000Z</b> to <b>1970-01-01T08:00:00.000000000Z</b>")
}

func TestManyLinksMakeASmallPage(t *testing.T) {
	var ch chain.Chain
	all, step := chainpb.Spans(span.Set{keys.Users}), hlc.Timestamp(10*time.Second)
	for i := range hlc.Timestamp(60_000) {
		ch.Links = append(ch.Links, chain.Link{Manifest: &chainpb.Manifest{Link: uint32(i), Start: i * step, End: (i + 1) * step, Scope: all}})
	}
	drawn := newTimeline(ch, 0, false)
	bars := drawn.links()
	require.Less(t, len(bars), 300)
	require.Contains(t, bars[len(bars)-1].Title, "to 59999,")
}

func TestSchedulesShowTheirLastError(t *testing.T) {
	cfg := broken()
	cfg.Older = older(nil)
	cfg.Backups = func(context.Context) ([]string, error) { return nil, nil }
	cfg.Schedules = func(context.Context) ([]*api.BackupSchedule, error) {
		return []*api.BackupSchedule{
			{Url: "s3://b/good", Every: int64(10 * time.Second), FullEvery: int64(168 * time.Hour), Keep: int64(time.Hour), Covered: hour},
			{Url: "s3://b/never", Span: &api.BackupSpan{From: []byte("a")}, Failure: &api.Error{Message: "no <room>"}},
			{Url: "s3://b/late", Overdue: true, Covered: hour},
		}, nil
	}
	require.Regexp(t, `(?s)b/good.*on time.*<td>10s<td>7d<td>1h\s.*b/never.*a&#34; to end.*failing.*no &lt;room&gt;.*b/late.*overdue`, open(t, cfg)("/backups"))
}

// A browser alters whatever in a form's field is not plain text.
func TestAnyBoundSurvivesTheForm(t *testing.T) {
	for _, key := range []string{"plain é", "k\xff", "a\nb", `"quoted"`, "`raw`", `back\slash`} {
		text := toType(keys.User([]byte(key)))
		require.Equal(t, key, string(typedKey(strings.ToValidUTF8(strings.ReplaceAll(text, "\n", ""), "?"))))
	}
}
