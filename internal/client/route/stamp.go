package route

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/run"
)

// This file ties what goes on from an earlier answer to the run that gave the answer (S11).

// Run returns the cluster's run: a node's own, or the one that a client last heard of. It is zero if there is none.
func (r *Router) Run() run.ID {
	if r.node == nil {
		return run.ID(r.heardRun.Load())
	}
	if r.node.Run == nil {
		return 0
	}
	return r.node.Run().ID
}

// Stamp returns the text that names a run of this cluster to other programs. No run has the empty one.
func (r *Router) Stamp(id run.ID) string {
	if id == 0 {
		return ""
	}
	return r.cluster + "-" + strconv.FormatUint(uint64(id), 16)
}

// ParseStamp is the reverse of Stamp, for one that came with a time. It refuses that of another cluster.
func (r *Router) ParseStamp(stamp string, at uint64) (run.ID, error) {
	if stamp == "" {
		return 0, nil
	}
	cluster, digits, _ := strings.Cut(stamp, "-")
	id, err := strconv.ParseUint(digits, 16, 64)
	if _, notCluster := clusterid.Parse(cluster); err != nil || id == 0 || cluster != r.cluster && (notCluster != nil || cluster == "") {
		return 0, api.Errorf(api.Code_INVALID, "%.80q is not a stamp: send it back as it came", stamp)
	}
	if at == 0 {
		return 0, api.Errorf(api.Code_INVALID, "a stamp goes with the time that it came with, and the request names none")
	}
	if cluster != r.cluster {
		return 0, api.Errorf(api.Code_REFUSED, "the time is from cluster %s, and this is cluster %s: start again from a read of this one", cluster, r.cluster)
	}
	return run.ID(id), nil
}

// Pin holds the reads of one snapshot to one run. One that has none takes that of its first answer.
type Pin struct{ id atomic.Uint64 }

// NewPin returns a pin that has a run, unless that is zero.
func NewPin(id run.ID) *Pin {
	p := &Pin{}
	p.id.Store(uint64(id))
	return p
}

// Run returns the pin's run. The pin may be nil.
func (p *Pin) Run() run.ID {
	if p == nil {
		return 0
	}
	return run.ID(p.id.Load())
}

// take reports false if another answer came first, from another run.
func (p *Pin) take(id run.ID) bool {
	return p == nil || p.id.CompareAndSwap(0, uint64(id)) || p.Run() == id
}

type pinKey struct{}

// WithPin returns a context whose reads of the past fail in any run but the pin's.
func WithPin(ctx context.Context, p *Pin) context.Context { return context.WithValue(ctx, pinKey{}, p) }

func pinOf(ctx context.Context) *Pin {
	p, _ := ctx.Value(pinKey{}).(*Pin)
	return p
}

// InOneRun makes some reads in one run, and returns the context under which to go on from them. Unless ctx has a pin with a run,
// they are made again if the router's run changes meanwhile, so read must hand nothing out.
func (r *Router) InOneRun(ctx context.Context, read func(context.Context) error) (context.Context, error) {
	for pin := pinOf(ctx); ; {
		if pin.Run() != 0 {
			return ctx, read(ctx)
		}
		id := r.Run()
		pinned := WithPin(ctx, NewPin(id))
		during := pinned
		// A node that lives through the reads is proof enough. Its run would vouch for a caller's time that came with no stamp.
		if r.node != nil {
			during = ctx
		}
		switch err := read(during); {
		case r.Run() != id:
		case err != nil || pin.take(id):
			return pinned, err
		}
	}
}

// RunOf is InOneRun for a caller that wants the run.
func (r *Router) RunOf(ctx context.Context, read func(context.Context) error) (run.ID, error) {
	pinned, err := r.InOneRun(ctx, read)
	return pinOf(pinned).Run(), err
}

// stamped returns a request as it is sent under a context.
func stamped(ctx context.Context, req *wire.Request) *wire.Request {
	if req.Run != 0 || !req.ReadsAsOf() {
		return req
	}
	if id := pinOf(ctx).Run(); id != 0 {
		req = req.CloneVT()
		req.Run = uint64(id)
	}
	return req
}
