package waybill

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
)

// WaitOptions are for [DB.Wait].
type WaitOptions struct {
	// Unproven and Relative say where the time is from, as those of the same names in [FeedOptions] do.
	Unproven, Relative bool
	// Timeout, if positive, has the wait read the key once more after so long, and fail with [ErrNotFound] if it has no later version.
	// The end of the context tells less, since the cluster may have been out of reach.
	Timeout time.Duration
}

// Wait returns a key's first version after a time, which may be a deletion, as soon as there is one. It waits out any outage, until
// its context ends. Waits cost almost nothing while their keys do not change, so a program may have many thousands.
//
// The time is the timestamp of a version that the key still has, however old, or one that a feed could start at. Any other fails
// with [ErrNotCovered]. To get each version in turn, wait after the timestamp of the last.
func (db *DB) Wait(ctx context.Context, key []byte, after Timestamp, opts ...WaitOptions) (Row, error) {
	req := &api.WaitRequest{Key: key, After: uint64(after), Stamp: string(db.StampOf(after))}
	var up <-chan struct{}
	for _, o := range opts {
		req.Unproven, req.Relative = req.Unproven || o.Unproven, req.Relative || o.Relative
		if o.Timeout > 0 {
			timer, stop := context.WithTimeout(context.Background(), o.Timeout)
			defer stop()
			up = timer.Done()
		}
	}
	v, err := db.followers.Waits.Wait(ctx, db.kv, req, up)
	if err != nil {
		return Row{}, err
	}
	if v == nil {
		return Row{}, api.Errorf(api.Code_NOT_FOUND, "no version of the key came before the timeout was up")
	}
	return Row{Key: v.Key, Value: v.Value, Timestamp: Timestamp(v.Timestamp), Deleted: v.Deleted, Import: JobID(v.Import), Author: v.Author}, nil
}
