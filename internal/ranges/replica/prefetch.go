package replica

import "github.com/tallowmere/waybill/internal/base/prefetch"

// Prefetch brings what a message or a poll needs into the processor's cache.
func (r *Replica) Prefetch() {
	for _, member := range r.desc().Replicas {
		prefetch.Struct(member)
	}
	prefetch.Struct(r.lead)
	if r.holder != nil {
		r.holder.PrefetchLog()
	}
	prefetch.Slice(r.mail)
	prefetch.Slice(r.committed)
	if r.group != nil {
		r.group.Prefetch()
	}
}

// PrefetchStage does the same for Stage.
func (r *Replica) PrefetchStage() {
	if len(r.committed) == 0 {
		return
	}
	prefetch.Slice(r.committed[0].Data)
	prefetch.Struct(r.machine.Progress)
	prefetch.Slice(r.staged)
	prefetch.Slice(r.desc().Start)
	prefetch.Slice(r.desc().End)
}

// PrefetchHolder does the same for a request. It may be called on any goroutine.
func (r *Replica) PrefetchHolder() {
	v := r.view.Load()
	prefetch.Struct(&r.traffic)
	if v.holder != nil {
		v.holder.PrefetchRead()
	}
}
