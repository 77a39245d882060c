package feed

import (
	"context"
	"math/rand/v2"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// A feed gives a marked position only once the cluster's own tables have a receipt for it, which is written after all
// its versions were read (F5). So disks that lack any of those either lack the receipt too, or are named in it.

// positionAt returns the first position that the feed can give at or after a time.
func (f *reader) positionAt(ctx context.Context, at hlc.Timestamp) (hlc.Timestamp, error) {
	if !f.receipted && keys.Users.Covers(f.Span) {
		resp, err := f.askReceipts(ctx, &wire.ReceiptsRequest{})
		if err != nil {
			return 0, err
		}
		f.receipted = resp.GetKept()
	}
	if f.receipted {
		return f.mark.next(at), nil
	}
	return f.mark.avoid(at), nil
}

// needsAllLogs reports whether a receipt is due that has none before it. That must name the logs of idle ranges too,
// since the consumer may have their rows from a scan.
func (f *reader) needsAllLogs() bool {
	return f.receipted && f.present && !f.mark.isOn(f.resumed) && len(f.logs.list()) == 0
}

// readReceipts fails if the feed starts at a marked position that has none, and else takes over the logs that they name.
// One whose receipts have expired is judged like any other time.
func (f *reader) readReceipts(ctx context.Context) error {
	if !f.mark.isOn(f.resumed) {
		return nil
	}
	resp, err := f.askReceipts(ctx, &wire.ReceiptsRequest{Position: f.resumed, Span: uint64(f.mark)})
	if err != nil || resp == nil {
		return err
	}
	if len(resp.Found) == 0 && !resp.Expired {
		return api.Errorf(api.Code_NOT_COVERED, "the cluster has no record of giving the position %s. Its disks have been put back or recovered since: "+
			"build the consumer again from a scan. If no feed gave that time, start a nanosecond earlier", hlc.Format(f.resumed))
	}
	for _, receipt := range resp.Found {
		f.logs.note(receipt.Reached, false)
	}
	return nil
}

// due returns the period's end if that is to get a receipt. One that the caller chose gets none.
func (f *reader) due() hlc.Timestamp {
	if f.receipted && f.present && f.mark.isOn(f.Until) {
		return f.Until
	}
	return 0
}

// writeReceipt records the period's end, if that is due.
func (f *reader) writeReceipt(ctx context.Context) error {
	if f.due() == 0 {
		return nil
	}
	// A receipt vouches for other feeds' positions between its own, so it must not span a time in which disks could have gone back.
	if r := f.receipt; r == nil || f.Until > min(hlc.Add(r.First, longestReceipt), hlc.Add(r.Last, shortestOutage)) {
		f.receipt = &wire.Receipt{Span: uint64(f.mark), Feed: rand.Uint64(), First: f.Until}
	}
	f.receipt.Last, f.receipt.Reached = f.Until, f.logs.list()
	resp, err := f.askReceipts(ctx, &wire.ReceiptsRequest{Write: f.receipt})
	if err == nil && resp == nil {
		return api.Errorf(api.Code_NOT_COVERED, "the nodes have gone back to an earlier release: build the consumer again from a scan")
	}
	return err
}

// askReceipts returns nil if the node is of a release that keeps none.
func (f *reader) askReceipts(ctx context.Context, req *wire.ReceiptsRequest) (*wire.ReceiptsResponse, error) {
	resp, err := f.askTables(ctx, &wire.IdleRequest{Receipts: req})
	return resp.GetReceipts(), err
}

// askTables is askAny until the cluster's own tables answer.
func (f *reader) askTables(ctx context.Context, req *wire.IdleRequest) (resp *wire.IdleResponse, err error) {
	err = f.persist(ctx, func(ctx context.Context) (err error) {
		if resp, err = f.askAny(ctx, req); err == nil {
			return nil
		}
		return tablesFailure(err)
	})
	return resp, err
}

// tablesFailure makes an outage of a write that a node ran out of time for, which ends with its last try's error. It is safe to write again.
func tablesFailure(err error) error {
	switch e := api.AsError(err); e.Code {
	case api.Code_OUTCOME_UNKNOWN, api.Code_CONFLICT, api.Code_ABORTED:
		return api.Errorf(api.Code_UNAVAILABLE, "the cluster's own tables did not take the feed's position: %v", err)
	default:
		return e
	}
}
