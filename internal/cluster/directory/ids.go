package directory

import (
	"context"
	"math/rand/v2"
	"strconv"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// A node takes leastIDs range IDs from the counter, and then twice as many each time, since all its splits
// wait meanwhile. Those it has not used when it stops are never used.
const leastIDs, mostIDs = 32, 2048

// idBlock is the IDs from next up to, but not including, end.
type idBlock struct{ next, end, size uint64 }

// NewRangeID returns an ID that no range has had.
func (d *Directory) NewRangeID(ctx context.Context) (uint64, error) {
	var block idBlock
	select {
	case block = <-d.ids:
		defer func() { d.ids <- block }()
	case <-ctx.Done():
		return 0, api.Errorf(api.Code_UNAVAILABLE, "waiting for a range ID: %v", ctx.Err())
	}
	for block.next == block.end {
		var err error
		if block, err = d.takeBlock(ctx, min(max(2*block.size, leastIDs), mostIDs)); err != nil {
			return 0, err
		}
	}
	block.next++
	return block.next - 1, nil
}

// takeBlock returns an empty block if the counter's new value was lost with a reply.
func (d *Directory) takeBlock(ctx context.Context, size uint64) (idBlock, error) {
	add := &wire.Write{Key: keys.RangeCounter, Kind: wire.Write_ADD, Delta: int64(size)}
	id := &wire.TxnID{Anchor: add.Key, Born: d.router.Time(), Nonce: rand.Uint64()}
	resp, err := d.router.Commit(ctx, &wire.Commit{Id: id, Txn: &wire.Txn{Writes: []*wire.Write{add}}})
	if api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
		return idBlock{}, api.Errorf(api.Code_UNAVAILABLE, "taking a range ID: %v", err)
	}
	if err != nil || len(resp.Rows) == 0 {
		return idBlock{}, err
	}
	taken, err := strconv.ParseUint(string(resp.Rows[0].Value), 10, 64)
	if err != nil || taken < size {
		return idBlock{}, api.Errorf(api.Code_DAMAGED, "the counter of range IDs holds %q", resp.Rows[0].Value)
	}
	return idBlock{keys.FirstFreeRangeID + taken - size, keys.FirstFreeRangeID + taken, size}, nil
}
