package restore

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// goBackEvery keeps a refusal that going back does not end from making a loop.
const goBackEvery = time.Minute

var errRangeLost = api.Errorf(api.Code_NOT_COVERED, "one of the standby's ranges has lost all that it had: start a new standby, or restore the backup")

// publishOrGoBack is publish for a standby whose own ranges may have lost history. It reports whether it went back instead.
func (s *standby) publishOrGoBack(ctx context.Context) (wentBack bool, _ error) {
	refusal := s.publish(ctx)
	if !api.HasCode(refusal, api.Code_REFUSED) || time.Since(s.wentBack) < goBackEvery {
		return false, refusal
	}
	err := s.goBack(ctx)
	if api.HasCode(err, api.Code_NOT_COVERED) {
		return false, refusal
	}
	if err == nil {
		s.wentBack = time.Now()
	}
	return err == nil, err
}

// goBack has the standby apply again all that follows the earliest time that a range shows. A range has every version
// up to that time, since those lie before it in its log (S7). It fails with NOT_COVERED if a range is left with a part of its first load.
func (s *standby) goBack(ctx context.Context) error {
	now, err := systable.Now(ctx, s.DB)
	at := s.saved.Standby
	earliest := at.Applied
	if err == nil && at.Applied != 0 {
		earliest, _, err = s.shownTimes(ctx)
	}
	if api.HasCode(err, api.Code_NOT_COVERED) {
		earliest, err = s.reload(ctx, now)
	}
	if err != nil {
		return err
	}
	at.Complete, at.Applied, at.WentBackAt = earliest, earliest, now
	s.saved, s.published = &wire.RestoreCheckpoint{Standby: at, Pin: s.saved.Pin}, false
	return s.checkpoint(ctx)
}

// shownTimes returns the bounds of the applied time and of those that the ranges show.
func (s *standby) shownTimes(ctx context.Context) (earliest, latest hlc.Timestamp, err error) {
	earliest, latest = s.saved.Standby.Applied, s.saved.Standby.Applied
	err = s.DB.Router().Every(ctx, keys.BackedUp, func(s span.Span) *wire.Request {
		return &wire.Request{Key: s.Start, End: s.End, Observe: &wire.Observe{}}
	}, func(_ span.Span, resp *wire.Response) error {
		if resp.Standby {
			earliest, latest = min(earliest, resp.Timestamp), max(latest, resp.Timestamp)
		} else if resp.OwnFrom == 0 {
			return errRangeLost
		}
		return nil
	})
	return earliest, latest, err
}

// checkLevel keeps a promotion, which cannot be taken back, from being decided for a time that some range would refuse.
func (s *standby) checkLevel(ctx context.Context) error {
	earliest, latest, err := s.shownTimes(ctx)
	if err == nil && earliest != latest {
		return api.Errorf(api.Code_REFUSED, "the standby has lost some of its own history, and must first apply the backup up to %s again", hlc.Format(latest))
	}
	return err
}
