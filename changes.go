package waybill

import (
	"context"
	"iter"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/feed"
)

// Event is one step of a change feed: a committed version or, if Resolved is set, word that every version up to
// that time has been given. A feed that starts at a resolved time goes on with no gap and no repeat.
//
// Each key's versions come oldest first. Between two resolved times, different keys come in key order, so a
// transaction's writes are whole only at a resolved time.
type Event struct {
	Row
	Resolved Timestamp
}

// Changes yields every version of a span in (since, until], deletions included, and then until as resolved.
// A zero until is the present. An error is the last thing it yields.
func (db *DB) Changes(ctx context.Context, s Span, since, until Timestamp) iter.Seq2[Event, error] {
	return events(feed.Read(ctx, db.kv, feed.Options{Span: s.tagged(), Since: uint64(since), Until: uint64(until)}))
}

// Follow is [DB.Changes] without an end, with a resolved time twice a second. A zero since is the present. It waits
// out any outage, and ends only with its context, or with [ErrNotCovered] once it is behind the cluster's history.
func (db *DB) Follow(ctx context.Context, s Span, since Timestamp) iter.Seq2[Event, error] {
	return events(feed.Read(ctx, db.kv, feed.Options{Span: s.tagged(), Since: uint64(since), Follow: true}))
}

func events(batches iter.Seq2[feed.Batch, error]) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for batch, err := range batches {
			for _, v := range batch.Versions {
				if !yield(Event{Row: versionRow(v)}, nil) {
					return
				}
			}
			if (batch.Resolved != 0 || err != nil) && !yield(Event{Resolved: Timestamp(batch.Resolved)}, err) {
				return
			}
		}
	}
}

func versionRow(v rows.Entry) Row {
	return Row{Key: keys.Bare(v.Key), Value: v.Value, Timestamp: Timestamp(v.Timestamp), Deleted: v.Deleted, Import: JobID(v.Import)}
}
