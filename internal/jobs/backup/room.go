package backup

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// exportRoom shares a node's memory and rate among its exports. One that copies spans whole may take hours, and a
// schedule's links must not wait behind it.
type exportRoom struct {
	// scheduled says that the cluster had a schedule at the node's last look. Whole copies then leave a slot free.
	scheduled         atomic.Bool
	slots, wholeSlots *semaphore.Weighted
	whole, changes    *pace.Throttle
}

func newExportRoom(slots int, throttle *pace.Throttle) *exportRoom {
	return &exportRoom{
		slots: semaphore.NewWeighted(int64(slots)), wholeSlots: semaphore.NewWeighted(int64(max(slots-1, 1))),
		whole: throttle, changes: throttle.Urgent(),
	}
}

// enter waits for an export's turn. leave may be called more than once.
func (r *exportRoom) enter(ctx context.Context, whole bool) (_ *pace.Throttle, leave func(), _ error) {
	throttle, wholeSlots := r.changes, int64(0)
	if whole {
		throttle = r.whole
		if r.scheduled.Load() {
			wholeSlots = 1
			if err := r.wholeSlots.Acquire(ctx, wholeSlots); err != nil {
				return nil, nil, err
			}
		}
	}
	if err := r.slots.Acquire(ctx, 1); err != nil {
		r.wholeSlots.Release(wholeSlots)
		return nil, nil, err
	}
	return throttle, sync.OnceFunc(func() {
		r.slots.Release(1)
		r.wholeSlots.Release(wholeSlots)
	}), nil
}
