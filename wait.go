package waybill

import (
	"context"

	"github.com/tallowmere/waybill/api"
)

// WaitOptions say where the time of a wait is from, as those of the same names in [FeedOptions] do.
type WaitOptions struct{ Unproven, Relative bool }

// Wait returns a key's first version after a time, which may be a deletion, as soon as there is one. It waits out any outage, until
// its context ends. Waits cost almost nothing while their keys do not change, so a program may have many thousands.
//
// The time is the timestamp of a version that the key still has, however old, or one that a feed could start at. Any other fails
// with [ErrNotCovered]. To get each version in turn, wait after the timestamp of the last.
func (db *DB) Wait(ctx context.Context, key []byte, after Timestamp, opts ...WaitOptions) (Row, error) {
	req := &api.WaitRequest{Key: key, After: uint64(after), Stamp: string(db.StampOf(after))}
	for _, o := range opts {
		req.Unproven, req.Relative = req.Unproven || o.Unproven, req.Relative || o.Relative
	}
	v, err := db.followers.Waits.Wait(ctx, db.kv, req, nil)
	if err != nil {
		return Row{}, err
	}
	return Row{Key: v.Key, Value: v.Value, Timestamp: Timestamp(v.Timestamp), Deleted: v.Deleted, Import: JobID(v.Import), Author: v.Author}, nil
}
