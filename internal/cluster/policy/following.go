package policy

import (
	"sync/atomic"

	"github.com/tallowmere/waybill/api/wire"
)

// Following is [Values.With] for the path of requests. It parses each policy only once.
func (v Values) Following(latest func() *wire.Policy) func() *Values {
	type parsed struct {
		from   *wire.Policy
		values Values
	}
	var cache atomic.Pointer[parsed]
	return func() *Values {
		p, last := latest(), cache.Load()
		if last == nil || last.from != p {
			last = &parsed{p, v.With(p)}
			cache.Store(last)
		}
		return &last.values
	}
}
