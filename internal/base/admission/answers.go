package admission

import (
	"context"
	"errors"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

const (
	// SmallAnswer is the room for values that a request has by its call alone.
	SmallAnswer = 16 << 10
	// A value is held as it was read, in a frame, and encoded for the caller.
	answerCopies = 3
	// Larger answers share this part of the budget's bytes. They have a queue of their own, since their requests hold
	// budget while they wait.
	answersShare = 4
)

var errNoRoomForAnswer = api.Errorf(api.Code_OVERLOADED, "the node has no room for so large an answer now")

// MakeRoom goes on from a request's first try. For as long as that wants more room for its answer, it waits for that
// and tries again. Unless release is nil, the caller calls it once the answer has been written.
func (c *Controller) MakeRoom(ctx context.Context, tried error, again func(room uint32) error) (release func(), err error) {
	for err = tried; ; {
		wanted, short := errors.AsType[wire.WantsRoom](err)
		if release != nil && err != nil {
			release()
			release = nil
		}
		if !short {
			return release, err
		}
		// The values may grow meanwhile.
		room := int64(wanted) + int64(wanted)/8
		cost := Cost{Bytes: min(answerCopies*room, c.limit.Bytes/answersShare)}
		c.answersAwaited.Add(1)
		err = c.answers.Acquire(ctx, cost.Bytes)
		if c.answersAwaited.Add(-1); err != nil {
			return nil, errNoRoomForAnswer
		}
		c.Charge(New, cost)
		release = func() {
			c.Release(New, cost)
			c.answers.Release(cost.Bytes)
		}
		err = again(uint32(room))
	}
}
