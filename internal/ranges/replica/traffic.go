package replica

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/holder"
)

// traffic counts the reads and commits that a replica serves and, while asked to, samples their keys.
// It also counts the entries that the replica applies.
type traffic struct {
	requests, entries atomic.Uint64
	// surcharge is what the requests have cost beyond one read each.
	surcharge atomic.Uint64
	sampler   atomic.Pointer[sampler]
}

type sampler struct {
	oneIn uint64
	keys  chan<- []byte
}

func (t *traffic) note(c *holder.Call) {
	if req := c.Request; req.Get != nil || req.Commit != nil || req.Scan != nil || req.Prepare != nil {
		t.count(req.Key, c.Surcharge())
	}
}

func (t *traffic) count(key []byte, surcharge uint64) {
	t.requests.Add(1)
	if surcharge > 0 {
		t.surcharge.Add(surcharge)
	}
	if s := t.sampler.Load(); s != nil && rand.Uint64N(s.oneIn) <= surcharge {
		select {
		case s.keys <- bytes.Clone(key):
		default:
		}
	}
}

// applied leaves out the entries that only move the range or its lease. Counted as work, they would call for more moves.
func (t *traffic) applied(c *command.Command) {
	if c != nil && (c.State == nil && c.Acquire == nil && c.ReleaseTo == 0 || c.Ingest != nil || c.Clear != nil || c.Collect != nil) {
		t.entries.Add(1)
	}
}

// Traffic counts the reads and commits served here, their [holder.Call.Surcharge], and the entries applied.
// It may be called on any goroutine.
func (r *Replica) Traffic() (requests, surcharge, entries uint64) {
	return r.traffic.requests.Load(), r.traffic.surcharge.Load(), r.traffic.entries.Load()
}

// Sample sends the keys of those requests to a channel, about one for so many reads of their cost, if it has room and
// until stop is called. It may be called on any goroutine.
func (r *Replica) Sample(oneIn uint64, keys chan<- []byte) (stop func()) {
	s := &sampler{max(oneIn, 1), keys}
	r.traffic.sampler.Store(s)
	return func() { r.traffic.sampler.CompareAndSwap(s, nil) }
}
