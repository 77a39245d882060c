package account

import (
	"context"
	"errors"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// SmallAnswer is the room for values that a request has by its call alone.
	SmallAnswer = 16 << 10
	// Until it has been encoded, a value is held as it was read, in a frame, and in buffers that grow, where JSON may escape it.
	answerCopies = 8
)

// MakeRoom goes on from a request's first try. For as long as that wants more room for its answer, it waits for that
// and tries again. The caller releases the hold.
func (h *Hold) MakeRoom(ctx context.Context, tried error, again func(room uint32) error) error {
	for {
		wanted, short := errors.AsType[wire.WantsRoom](tried)
		if !short {
			return tried
		}
		// The values may grow meanwhile.
		room := int(wanted + wanted/8)
		if err := h.Wait(ctx, answerCopies*room); err != nil {
			return err
		}
		tried = again(uint32(room))
	}
}
