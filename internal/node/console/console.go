// Package console serves the pages that show a cluster to its operators.
//
// The pages only read, and take nothing from a request but a span of keys, a job's ID or a time. They are rendered here, with
// inline SVG, and hold no script, so their policy forbids scripts and outside assets altogether. Each
// page shows what it could learn when parts of the cluster do not answer.
package console

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"iter"
	"net/http"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/monitor"
)

const (
	securityPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
	// readTimeout bounds what one page reads from the cluster's tables.
	readTimeout = 4 * time.Second
)

//go:embed pages
var files embed.FS

// Config is where the console gets its facts.
type Config struct {
	Cluster string
	Node    uint32
	Now     func() hlc.Timestamp
	Status  func(context.Context) (*api.StatusResponse, error)
	// Standby reports whether the cluster follows another's backup.
	Standby func() bool
	// Traffic, Hour and Leases also return the nodes that did not answer.
	Traffic func(context.Context) ([]monitor.Moment, []uint32)
	Hour    func(context.Context) ([]*wire.HourResponse, []uint32)
	Leases  func(context.Context, span.Span) ([]*wire.RangeLoad, []uint32)
	Top     func(ctx context.Context, limit int) (*api.TopResponse, error)
	// Unfinished returns the jobs that are running or held, and Older up to limit jobs below an ID, newest first.
	Unfinished func(context.Context) ([]*api.Job, error)
	Older      func(ctx context.Context, before uint64, limit int) iter.Seq2[*wire.JobRecord, error]
	// Outcomes returns the import status table's entries for some jobs.
	Outcomes func(ctx context.Context, ids []uint64) (map[uint64]*chainpb.Outcome, error)
	// Backups returns the URLs that the cluster backs up to. Catalog is called with no others.
	Backups   func(context.Context) ([]string, error)
	Schedules func(context.Context) ([]*api.BackupSchedule, error)
	Catalog   func(ctx context.Context, url string) (chain.Catalog, error)
	// Events returns up to limit events in (since, until], newest first.
	Events   func(ctx context.Context, since, until hlc.Timestamp, limit int) ([]*api.ClusterEvent, error)
	Indexes  func(context.Context) ([]*api.Index, error)
	Callers  func(context.Context) ([]*api.CallerRule, error)
	Replicas func(context.Context) ([]*api.SpanReplicas, error)
}

// Console is an http.Handler for the root of a site.
type Console struct {
	http.Handler
	cfg      Config
	status   *cache[*api.StatusResponse]
	catalogs *cache[chain.Catalog]
	hour     *cache[*lastHour]
}

// New returns a console, which does nothing until it is asked for a page.
func New(cfg Config) *Console {
	c := &Console{
		cfg:      cfg,
		status:   newCache(func(ctx context.Context, _ string) (*api.StatusResponse, error) { return cfg.Status(ctx) }),
		catalogs: newCache(cfg.Catalog),
	}
	c.hour = newCache(c.loadHour)
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", c.page("Overview", "overview.html", true, c.overview))
	mux.Handle("GET /latency", c.page("Latency", "latency.html", false, c.latency))
	mux.Handle("GET /ranges", c.page("Ranges", "ranges.html", false, c.ranges))
	mux.Handle("GET /top", c.page("Busiest", "top.html", true, c.top))
	mux.Handle("GET /jobs", c.page("Jobs", "jobs.html", true, c.jobs))
	mux.Handle("GET /imports", c.page("Imports", "imports.html", false, c.imports))
	mux.Handle("GET /backups", c.page("Backups", "backups.html", false, c.backups))
	mux.Handle("GET /events", c.page("Events", "events.html", false, c.events))
	mux.Handle("GET /setup", c.page("Setup", "setup.html", false, c.setup))
	for _, asset := range []string{"style.css", "icon.svg"} {
		mux.HandleFunc("GET /"+asset, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, "pages/"+asset) })
	}
	c.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", securityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
	return c
}

func (c *Console) top(r *http.Request) any {
	const shown = 15
	top, _ := c.cfg.Top(r.Context(), shown) // Only a limit that is too high fails.
	return top
}

// Close ends the reads that the console has under way.
func (c *Console) Close() {
	c.status.close()
	c.catalogs.close()
	c.hour.close()
}

// frame is what the layout shows around a page.
type frame struct {
	Title, Cluster string
	Node           uint32
	Now            hlc.Timestamp
	// Live pages reload by themselves unless paused.
	Live, Paused bool
	Page         any
}

func (c *Console) page(title, file string, live bool, build func(*http.Request) any) http.HandlerFunc {
	// Parsing waits for a request, since most nodes are never asked for a page.
	return func(w http.ResponseWriter, r *http.Request) {
		var out bytes.Buffer
		t, err := template.New("layout.html").Funcs(formats()).ParseFS(files, "pages/layout.html", "pages/"+file)
		if err == nil {
			err = t.Execute(&out, frame{
				Title: title, Cluster: c.cfg.Cluster, Node: c.cfg.Node, Now: c.cfg.Now(),
				Live: live && beforeOf(r) == 0, Paused: r.URL.Query().Has("paused"), Page: build(r),
			})
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = out.WriteTo(w) // It fails only if the browser has gone.
	}
}
