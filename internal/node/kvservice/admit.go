package kvservice

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// A request counts once more against a budget for each bytesPerUnit that it holds.
const bytesPerUnit = 8 << 10

// budget is a hard bound on requests in flight.
type budget struct {
	limit int64
	used  atomic.Int64
}

// take lets one claim through whatever its size, so that none is too large ever to be served.
func (b *budget) take(n int64) bool {
	if used := b.used.Add(n); used > b.limit && used > n {
		b.used.Add(-n)
		return false
	}
	return true
}

func (b *budget) give(n int64) { b.used.Add(-n) }

// units is a request's share of a budget. Only those that carry rows can be large.
func units(req *wire.Request) int64 {
	if req.Commit == nil && req.Prepare == nil && req.ImportStep == nil {
		return 1
	}
	return 1 + int64(req.SizeVT()/bytesPerUnit)
}

func totalUnits(requests []*wire.Request) (total int64) {
	for _, req := range requests {
		total += units(req)
	}
	return total
}

// burstTime is how long a queue may be over its level before that counts as overload.
const burstTime = 100 * time.Millisecond

// shedding says which new work a batch loses.
type shedding struct{ all, writes bool }

func (s shedding) refuses(req *wire.Request) bool {
	return req.Begins() && !req.Urgent && (s.all || s.writes && (req.Commit != nil || req.Get.GetLockOwner() != 0))
}
