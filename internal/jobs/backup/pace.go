package backup

import (
	"context"
	"io"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// A page costs about as much as pageCost bytes of rows, and each stored entry that it visits as entryCost.
	pageCost  = 2 << 10
	entryCost = 64
)

// pacedRanges pays for each page of an export. The price halves with every hour since the link's end, so
// that backups keep up with any rate of writes.
type pacedRanges struct {
	ranges
	pacer *pace.Throttle
}

func (r pacedRanges) Do(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	resp, err := r.ranges.Do(ctx, req)
	hours := max(time.Since(hlc.Time(req.Export.End))/time.Hour, 0)
	r.pacer.Pay(ctx, (pageCost+max(len(resp.GetBlock()), entryCost*int(resp.GetSkipped())))>>hours)
	return resp, err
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
