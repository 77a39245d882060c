package route

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// Conclude takes the response, or nil, to a request that went another way than through the router, and returns what a [Try] would have.
func (r *Router) Conclude(resp *wire.Response) (served *wire.Response, doubt bool) {
	var t Try
	r.conclude(&t, reply{resp: resp, sent: true})
	return t.Response, t.Doubt
}

// TimeoutUntil returns the timeout_ms of a request that is sent now.
func TimeoutUntil(deadline time.Time) uint32 {
	return uint32(min(max(time.Until(deadline), 0), time.Hour)/time.Millisecond) + 1
}
