package replica

import "github.com/tallowmere/waybill/internal/base/prefetch"

// These bring what a replica is about to need into the processor's cache. Each follows only pointers that the one
// before has fetched, so a batch takes all its replicas through one before the next.

// PrefetchOwn comes first, for a message or a poll. It may be called on any goroutine.
func (r *Replica) PrefetchOwn() { prefetch.Between(&r.view, &r.strangers) }

// Prefetch comes next.
func (r *Replica) Prefetch() {
	if r.lead != nil {
		prefetch.Between(&r.lead.Tenure, &r.lead.longCatchUp)
	}
	prefetch.Struct(r.machine.Progress)
	if r.holder != nil {
		r.holder.PrefetchLog()
	}
	if r.group != nil {
		r.group.Prefetch()
	}
}

// PrefetchLog comes last.
func (r *Replica) PrefetchLog() {
	if r.lead != nil {
		prefetch.Shared(r.lead.Tenure)
	}
	if r.group != nil {
		r.group.PrefetchLog()
	}
}

// PrefetchStage is for Stage, after a poll.
func (r *Replica) PrefetchStage() {
	const mostEntries = 12
	for _, e := range r.committed[:min(len(r.committed), mostEntries)] {
		prefetch.Slice(e.Data)
	}
}

// PrefetchFront comes first, for a request. It may be called on any goroutine.
func (r *Replica) PrefetchFront() { prefetch.Between(&r.view, &r.env) }

// PrefetchHolder comes next. It may be called on any goroutine.
func (r *Replica) PrefetchHolder() {
	if h := r.Holder(); h != nil {
		h.PrefetchRead()
	}
}

// PrefetchServe is PrefetchHolder for more than a peek.
func (r *Replica) PrefetchServe() {
	prefetch.Shared(r.view.Load())
	prefetch.Struct(r.Holder())
}
