package holder

import "github.com/tallowmere/waybill/internal/base/prefetch"

// PrefetchRead brings what a read needs into the processor's cache.
func (h *Holder) PrefetchRead() {
	prefetch.Struct(&h.core.env)
	prefetch.Struct(&h.core.gate)
	prefetch.Struct(&h.core.txns.Intents)
}

// PrefetchLog does the same for Take and Applied.
func (h *Holder) PrefetchLog() {
	prefetch.Struct(&h.core.mu)
	prefetch.Struct(&h.core.pause)
	prefetch.Struct(&h.core.log)
	prefetch.Struct(&h.core.txns.Room)
	prefetch.Struct(&h.core.txns.Intents)
}
