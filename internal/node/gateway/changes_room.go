package gateway

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/network/account"
)

// feedSender has a feed take turns with other large answers. The feed holds no page while it waits for its turn.
type feedSender struct {
	ctx     context.Context
	deliver func(*api.ChangesResponse) error
	// room is that of the next message with versions.
	room *account.Hold
	// turn is set if the feed has waited for that room. It gives the room back if the page is slow to come.
	turn *time.Timer
	// periodBytes counts the versions since the last resolved time.
	periodBytes int
}

// heldWith returns what a feed holds while it sends a message. A page that a value has overrun is held in all its
// forms, and the next may be another.
func heldWith(message int) int { return feedBytes + 4*max(message-feed.PageBytes, 0) }

// reserve is the feed's Options.Room. A period with few changes never waits, as no small answer does.
func (s *feedSender) reserve(batch feed.Batch) (wait func() error) {
	size := 0
	for _, v := range batch.Versions {
		size += len(v.Key) + len(v.Value) + rowOverhead
	}
	s.periodBytes += size
	if s.periodBytes <= account.SmallAnswer || s.turn != nil {
		return nil
	}
	if reserved := s.room.Try(heldWith(size)); reserved {
		return nil
	}
	return func() error {
		// The caller may have heard nothing yet.
		if err := sendCharged(s.ctx, account.CallBytes, s.deliver, &api.ChangesResponse{}); err != nil {
			return err
		}
		if err := s.room.Wait(s.ctx, heldWith(size)); err != nil {
			return err
		}
		s.turn = time.AfterFunc(keepRoom, s.room.Release)
		return nil
	}
}

func (s *feedSender) send(resp *api.ChangesResponse) error {
	switch {
	case resp.Resolved != 0: // No page is left by then.
		s.periodBytes = 0
		return sendCharged(s.ctx, heldCopies*resp.SizeVT(), s.deliver, resp)
	case len(resp.Versions) == 0:
		return sendCharged(s.ctx, feedBytes, s.deliver, resp)
	case s.turn != nil:
		s.turn.Stop()
		s.turn = nil
	}
	defer s.room.Release()
	s.room.Send(heldWith(resp.SizeVT()))
	return s.deliver(resp)
}
