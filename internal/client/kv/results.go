package kv

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// recoverRows gets the results of a commit whose reply was lost, and whose ID was generated. History has
// the gets just below its timestamp, and the counters at it.
func (db *DB) recoverRows(ctx context.Context, c *wire.Commit, named [][]byte, committed hlc.Timestamp) ([]*wire.Row, error) {
	resultsRecovered.Hit()
	if rows := db.outlinedRows(ctx, c, named); rows != nil {
		return rows, nil
	}
	gets := len(c.Txn.Gets)
	before, err := db.readAll(ctx, named[:gets], committed-1)
	if err != nil {
		return nil, err
	}
	after, err := db.readAll(ctx, named[gets:], committed)
	return append(before, after...), err
}

// outlinedRows needs no history. It returns nil unless the outcome has an outline, and no large value has changed since.
func (db *DB) outlinedRows(ctx context.Context, c *wire.Commit, named [][]byte) []*wire.Row {
	kept, err := db.router.Do(ctx, &wire.Request{Key: c.Id.Anchor, Settle: &wire.Settle{Id: c.Id, Digest: c.Digest}})
	var outline wire.Outline
	if err != nil || outline.UnmarshalVT(kept.Block) != nil || len(outline.Rows) != len(named) {
		return nil
	}
	var large [][]byte
	for _, place := range outline.Withheld {
		large = append(large, named[place])
	}
	present, err := db.readAll(ctx, large, 0)
	for i, place := range outline.Withheld {
		if err != nil || present[i].Deleted || present[i].Timestamp != outline.Rows[place].Timestamp {
			return nil
		}
		outline.Rows[place] = present[i]
	}
	return outline.Rows
}
