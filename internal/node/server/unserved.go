package server

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// unavailableAfter outlasts a failover.
	unavailableAfter = 3 * time.Second
	// A look walks all replicas, so looks are frequent only while some range is unserved.
	calmLook, troubledLook = 5 * time.Second, 500 * time.Millisecond
)

// watchUnserved counts the replicas whose ranges have been unserved at every look for some seconds, whatever the cause.
// It asks no other node, so it works when nothing can be read.
func (inc *incarnation) watchUnserved(ctx context.Context) {
	var since map[uint64]time.Time
	for wait := calmLook; pace.Sleep(ctx, wait); {
		now, still, lasting := time.Now(), map[uint64]time.Time{}, int64(0)
		for _, id := range inc.store.Unserved() {
			still[id] = cmp.Or(since[id], now)
			if now.Sub(still[id]) >= unavailableAfter {
				lasting++
			}
		}
		since, wait = still, calmLook
		if len(still) > 0 {
			wait = troubledLook
		}
		before := inc.unavailable.Swap(lasting)
		switch {
		case before == 0 && lasting > 0:
			inc.log.Warn("no node serves some of this node's ranges; 'waybill status' says why", "ranges", lasting)
		case before > 0 && lasting == 0:
			inc.log.Info("all of this node's ranges are served again")
		}
	}
}
