package restore

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// observeAtOnce is how many ranges are asked for their time together.
const observeAtOnce = 256

// publishOrGoBack is publish for a standby whose own ranges may have lost history. It reports whether it went back instead.
// An owner does that once, since every such loss restarts the nodes.
func (s *standby) publishOrGoBack(ctx context.Context) (wentBack bool, _ error) {
	refusal := s.publish(ctx)
	if !api.HasCode(refusal, api.Code_REFUSED) || s.wentBack {
		return false, refusal
	}
	err := s.goBack(ctx)
	if api.HasCode(err, api.Code_NOT_COVERED) {
		return false, refusal
	}
	s.wentBack = err == nil
	return s.wentBack, err
}

// goBack has the standby apply again all that follows the earliest time that a range shows. A range has every version
// up to that time, since those lie before it in its log (S7). It fails with NOT_COVERED if a range has lost its first load.
func (s *standby) goBack(ctx context.Context) error {
	now, err := systable.Now(ctx, s.DB)
	at := s.saved.Standby
	earliest, latest := at.Applied, at.ShownUpTo
	if err == nil && at.Applied != 0 {
		err = s.DB.Router().Each(ctx, keys.BackedUp, observeAtOnce, func(s span.Span) *wire.Request {
			return &wire.Request{Key: s.Start, End: s.End, Observe: &wire.Observe{}}
		}, func(_ span.Span, resp *wire.Response) error {
			if !resp.Standby {
				return api.Errorf(api.Code_NOT_COVERED, "a range is no standby's")
			}
			earliest, latest = min(earliest, resp.Timestamp), max(latest, resp.Timestamp)
			return nil
		})
	}
	if err != nil {
		return err
	}
	at.Complete, at.Applied, at.ShownUpTo, at.WentBackAt = earliest, earliest, latest, now
	s.saved = &wire.RestoreCheckpoint{Standby: at, Pin: s.saved.Pin}
	return s.checkpoint(ctx)
}
