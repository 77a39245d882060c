package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probeResumed = probe.New("backup_resumed")

// progress collects a draft's finished calls. A large cluster's tiles would not fit a job's
// checkpoint, so it saves them beside the objects. Losing such a file only costs work.
type progress struct {
	store  blob.Store
	prefix string
	every  time.Duration
	// recovered is the keys that earlier owners exported.
	recovered span.Set

	mu       sync.Mutex
	calls    []*wire.ExportSpansResponse
	tiles    uint64
	saved    int // how many of calls
	lastSave time.Time
}

func newProgress(store blob.Store, prefix string, every time.Duration) *progress {
	return &progress{store: store, prefix: prefix + "progress-", every: every, lastSave: time.Now()}
}

// recover takes over what earlier owners saved.
func (p *progress) recover(ctx context.Context) error {
	for object, err := range p.store.List(ctx, p.prefix) {
		if err != nil {
			return err
		}
		file, err := p.store.Get(ctx, object.Name)
		if err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
			return err
		}
		var saved wire.ExportProgress
		if chain.Decode(file, &saved) == nil {
			for _, call := range saved.Calls {
				p.adopt(call)
			}
		}
	}
	p.saved = len(p.calls)
	return nil
}

// adopt leaves out a call whose keys were exported twice, as by an owner that did not know it was replaced.
func (p *progress) adopt(call *wire.ExportSpansResponse) {
	var spans []*chainpb.Span
	for _, r := range call.Tiles {
		if spans = append(spans, r.Span); chain.Overlaps(p.recovered, r.Span.Span()) {
			return
		}
	}
	probeResumed.Hit()
	p.recovered = chain.Union(p.recovered, chainpb.Set(spans))
	p.calls, p.tiles = append(p.calls, call), p.tiles+uint64(len(spans))
}

// add counts a finished call, and returns how many tiles there are now.
func (p *progress) add(ctx context.Context, call *wire.ExportSpansResponse) uint64 {
	var unsaved wire.ExportProgress
	p.mu.Lock()
	p.calls, p.tiles = append(p.calls, call), p.tiles+uint64(len(call.Tiles))
	if time.Since(p.lastSave) >= p.every {
		unsaved.Calls, p.saved, p.lastSave = slices.Clone(p.calls[p.saved:]), len(p.calls), time.Now()
	}
	tiles := p.tiles
	p.mu.Unlock()
	if len(unsaved.Calls) > 0 {
		// An error must not reach the dispatcher, which would export, and count, the spans again.
		_ = p.store.Put(retry.Optional(ctx), uniqueName(p.prefix), chain.Encode(&unsaved))
	}
	return tiles
}
