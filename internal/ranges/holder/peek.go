package holder

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Peeker is what a batch of peeks shares: one reading of the clocks, and memory to work in.
//
// A lease that covered that reading was in force after every read of the batch had arrived, which is all
// that a lone read's own check shows by the time that it is answered.
type Peeker struct {
	now     hlc.Timestamp
	mono    time.Duration
	request wire.Request
	get     wire.Get
	call    Call
	value   []byte
}

// Begin starts a batch of reads, all of which have arrived.
func (p *Peeker) Begin(env *Env) {
	p.now, p.mono = env.Clock.Now(), env.Mono()
	p.request.Get = &p.get
}

// Peek is a current read of one key that gives up rather than wait or go to the disk. It returns the
// version, whose value lasts until p is used again, and the read's timestamp.
func (h *Holder) Peek(p *Peeker, key []byte) (v rows.Entry, at hlc.Timestamp, ok bool) {
	c := &h.core
	p.request.Key, p.call = key, Call{Request: &p.request, Began: p.mono}
	c.mu.Lock()
	r, stop := reading{}, waitFor(c.admit(&p.request, p.now, p.mono))
	if !c.isPlain(span.Span{Start: key}) {
		stop = waitFor(again)
	}
	if !stop.stops() {
		r, stop = c.pick(&p.call, p.now, 0, 0)
	}
	c.mu.Unlock()
	if stop.stops() {
		return rows.Entry{}, 0, false
	}
	if v, ok = c.env.Engine.Peek(key, p.value[:0], r.at, r.state.Committed); ok {
		p.value = v.Value
	}
	return v, r.at, ok && c.version.Load() == r.version
}
