package frombackup

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/base/span"
)

// The URL is listed at least every lookEvery. A read that fails has it listed at once, but no sooner than lookPause after the last time.
const lookEvery, lookPause = 5 * time.Second, 250 * time.Millisecond

// Config says which backup is read.
type Config struct {
	Store blob.Store
	// NeverStandby is what the URL says.
	NeverStandby bool
	// Present, unless zero, stays the present whatever links are added. No later time is served.
	Present hlc.Timestamp
	// Revoke, if set, is told of all certificates that the backup's cluster has revoked, before any read of the link that says so.
	Revoke func(serials []string)
	Logger *slog.Logger
}

// Backup is the links under one URL, as they were last listed.
type Backup struct {
	Config
	// Cluster made the backup.
	Cluster string

	reloader archive.Reloader
	view     atomic.Pointer[view]
	wanted   chan struct{}
	revoked  map[string]bool
	seen     chain.Seen
}

// view is one look at the URL.
type view struct {
	catalog chain.Catalog
	fixed   hlc.Timestamp
	// looked is when the look began. If it failed, the catalog is that of the view before.
	looked  time.Time
	failure error
	// replaced is closed once there is a newer view.
	replaced chan struct{}
}

// Open reads the manifests. It fails if there are none, or they do not cover a Present that is given.
func Open(ctx context.Context, cfg Config) (*Backup, error) {
	b := &Backup{Config: cfg, wanted: make(chan struct{}, 1), revoked: map[string]bool{}}
	v := b.look(ctx, nil)
	if v.failure != nil {
		return nil, v.failure
	}
	b.view.Store(v)
	switch _, err := v.present(); {
	case err == nil:
	case cfg.Present != 0 || len(v.catalog.Links()) == 0:
		_, ofAllKeys := v.catalog.PlanState(cmp.Or(cfg.Present, chain.Latest), nil) // It reads better.
		return nil, cmp.Or(ofAllKeys, err)
	default:
		cfg.Logger.Warn("only reads that name a time can be served", "error", err)
	}
	return b, nil
}

// Present returns the time of a read that names none.
func (b *Backup) Present() (hlc.Timestamp, error) { return b.current().present() }

// newRun returns a run for a server that starts now. A scan's pages carry it, so it must differ wherever the rows of a time may.
// The link of a fixed present proves all that is served, so servers of that one can stand in for each other.
func (b *Backup) newRun() run.Run {
	if plan, err := b.current().plan(0, span.Set{}); err == nil && b.Config.Present != 0 {
		return run.Run{ID: run.ID(binary.BigEndian.Uint64(plan.Link) | 1)}
	}
	return run.Run{ID: run.ID(rand.Uint64() | 1)}
}

func (b *Backup) current() *view { return b.view.Load() }

func (b *Backup) look(ctx context.Context, last chain.Catalog) *view {
	v := &view{catalog: last, fixed: b.Config.Present, looked: time.Now(), replaced: make(chan struct{})}
	catalog, err := b.reloader.Load(ctx, b.Store)
	if v.failure = err; err != nil {
		return v
	}
	_ = catalog.EndAtPromotion(b.NeverStandby) // A read of the times that this cuts off is told why.
	links := catalog.Links()
	if len(links) > 0 {
		maker := links[len(links)-1].Cluster
		if b.Cluster == "" {
			b.Cluster = maker
		}
		if maker != b.Cluster {
			v.failure = api.Errorf(api.Code_REFUSED, "the URL now holds a backup of cluster %s, and not of %s: start the server again to read that", maker, b.Cluster)
			return v
		}
	}
	b.heedRevocations(links)
	catalog, err = b.seen.Add(catalog)
	if err != nil {
		v.failure = api.Errorf(api.Code_REFUSED, "%v: start the server again to read that", err)
		return v
	}
	v.catalog = catalog
	return v
}

// heedRevocations forgets none, since the link that lists one may expire or be lost.
func (b *Backup) heedRevocations(links []chain.Link) {
	known := len(b.revoked)
	for _, l := range links {
		for _, r := range l.Setup.GetRevocations() {
			b.revoked[r.Serial] = true
		}
	}
	if b.Revoke != nil && len(b.revoked) > known {
		b.Revoke(slices.Collect(maps.Keys(b.revoked)))
	}
}

func (b *Backup) follow(ctx context.Context) {
	for pace.Sleep(ctx, lookPause) {
		select {
		case <-b.wanted:
		case <-time.After(lookEvery - lookPause):
		case <-ctx.Done():
			return
		}
		last := b.current()
		next := b.look(ctx, last.catalog)
		if next.failure != nil && last.failure == nil && ctx.Err() == nil {
			b.Logger.Warn("cannot look for new links, so the present stays where it is", "error", next.failure)
		}
		b.view.Store(next)
		close(last.replaced)
	}
}

// read asks again of a fresh view if the time may lie in a new link, or its objects have been replaced or have expired.
func (b *Backup) read(ctx context.Context, at hlc.Timestamp, ask func(*view) (*wire.Response, error)) (*wire.Response, error) {
	began, v := time.Now(), b.current()
	resp, err := ask(v)
	mayBeNew := api.HasCode(err, api.Code_NOT_COVERED) && v.fixed == 0 && at > v.catalog.End()
	if !mayBeNew && !api.HasCode(err, api.Code_DAMAGED) {
		return resp, err
	}
	for v = b.current(); !v.looked.After(began); v = b.current() {
		pace.Signal(b.wanted)
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil, err
		}
	}
	if v.failure != nil {
		return nil, v.failure
	}
	return ask(v)
}

func (v *view) present() (hlc.Timestamp, error) {
	plan, err := v.plan(0, span.Set{}) // of no keys, so that any scope will do
	return plan.GetAsOf(), err
}

// plan takes zero for the present.
func (v *view) plan(at hlc.Timestamp, keys span.Set) (*chainpb.Plan, error) {
	if v.fixed != 0 && at > v.fixed {
		refusal := api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: this server reads a backup as of %s, and no later", hlc.Format(at), hlc.Format(v.fixed))
		for _, w := range v.catalog.Restorable(keys) {
			if w.Start <= v.fixed {
				refusal.Windows = append(refusal.Windows, &api.Window{Start: w.Start, End: min(w.End, v.fixed)})
			}
		}
		return nil, refusal
	}
	plan, err := v.catalog.PlanState(cmp.Or(at, v.fixed, chain.Latest), keys)
	// Clients take NOT_COVERED at the present for a clock's fault, and try again.
	if api.HasCode(err, api.Code_NOT_COVERED) && len(keys) > 0 && (at == 0 || at == cmp.Or(v.fixed, v.catalog.End())) {
		return nil, api.Errorf(api.Code_REFUSED, "%v", err)
	}
	return plan, err
}
