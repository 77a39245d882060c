package backup

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// A page costs about as much as pageCost bytes of rows, and each stored entry that it visits as entryCost.
	pageCost  = 2 << 10
	entryCost = 64

	// A scheduled link's rate doubles so often in one interval. Half of that, when it becomes overdue, is then enough for
	// writes at three times the setting, and all of it for a hundred times.
	doublingsPerInterval = 10
)

// pacedRanges pays for each page of an export. The price halves again and again from the link's end on, so
// that backups keep up with any rate of writes.
type pacedRanges struct {
	ranges
	pacer *pace.Throttle
	// every is the interval of the link's schedule, or zero.
	every time.Duration
}

func (r pacedRanges) halvingTime() time.Duration {
	return min(cmp.Or(r.every/doublingsPerInterval, time.Hour), time.Hour)
}

func (r pacedRanges) Do(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	resp, err := r.ranges.Do(ctx, req)
	halvings := max(time.Since(hlc.Time(req.Export.End))/r.halvingTime(), 0)
	pay := r.pacer.Pay
	if resp.GetAmongLive() {
		pay = r.pacer.PayAnyway // The holder serves clients, though this node may not.
	}
	pay(ctx, (pageCost+max(len(resp.GetBlock()), entryCost*int(resp.GetSkipped())))>>halvings)
	return resp, err
}

// scheduledEvery returns the interval of the schedule that a link keeps up to date, or zero. A full backup has none:
// it could not end within one anyway, and interim links keep the chain before it on time.
func (r *run) scheduledEvery(ctx context.Context, link *chainpb.Manifest) (every int64, _ error) {
	if link.Link == 0 {
		return 0, nil
	}
	row, err := readRow[wire.ScheduleRow](ctx, r.DB, scheduleTable, scheduleVersion, r.location)
	return row.GetSchedule().GetEvery(), err
}

// pacedSource pays for each read of a merge.
type pacedSource struct {
	pack.Source
	pacer *pace.Throttle
}

func (s pacedSource) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	s.pacer.Pay(ctx, pageCost+int(n))
	return s.Source.CopyRange(ctx, name, off, n, to)
}
