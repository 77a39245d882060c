package route

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// Conclude ends a try whose response came another way than through the router.
func (r *Router) Conclude(t *Try, resp *wire.Response) { r.conclude(t, reply{resp: resp}) }

// TimeoutUntil returns the timeout_ms of a request that is sent now.
func TimeoutUntil(deadline time.Time) uint32 {
	return uint32(min(max(time.Until(deadline), 0), time.Hour)/time.Millisecond) + 1
}
