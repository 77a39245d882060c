package store

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// host is the store as its replicas see it.
type host struct{ *Store }

func (h host) Post(r *replica.Replica, fn func()) { h.loopOf(r).post(event{replica: r, run: fn}) }

// Go is only called from tasks, so the store cannot have finished closing.
func (h host) Go(fn func(context.Context)) { h.tasks.Go(func() { fn(h.ctx) }) }

func (h host) Ask(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	return h.cfg.Cluster.Do(ctx, req)
}

func (h host) Overlapping(keys span.Span) (replicas []*replica.Replica) {
	for _, s := range overlapping(h.index.byKey.Load().tree, keys) {
		replicas = append(replicas, s.replica)
	}
	return replicas
}

func (h host) Reshaped(r, right *replica.Replica) {
	if right != nil {
		h.index.put(r, right)
		h.start(right)
		return
	}
	for _, absorbed := range h.index.put(r) {
		h.dropLog(absorbed.ID())
	}
}

func (h host) Removed(r *replica.Replica) {
	h.dropLog(r.ID())
	h.index.remove(r)
}

func (h host) Publish(d *wire.Descriptor) { h.news.changed(d) }
func (h host) Moved(m *wire.Move)         { h.news.moved(m) }
func (h host) Fatal(err error)            { h.fatal(err) }
