package waybill

import (
	"context"
	"iter"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/route"
)

// Cursor says where a change feed goes on, with no gap and no repeat. It is opaque text of at most 4 KB and one key in a
// cluster of 120 nodes. It holds only for the span and part that gave it, and is refused with [ErrNotCovered] if
// the cluster has lost the history that it came from.
type Cursor string

// Part is the Index-th of Of consumers, counted from 1, which together get every version once. A key always has the same part.
// The zero Part gets all keys.
type Part struct{ Index, Of uint32 }

// Event is one step of a change feed: a committed version or, if Resolved is set, word that every version up to
// that time has been given.
//
// Each key's versions come oldest first. Between two resolved times, different keys come in key order, so a
// transaction's writes are whole only at a resolved time.
type Event struct {
	Row
	Resolved Timestamp
	// Cursor, unless empty, is where to go on after this step. Each resolved time has one, and so has at least every 100,000th version.
	Cursor Cursor
}

// FeedOptions say which of a span's versions a feed gives.
type FeedOptions struct {
	// The feed starts after Cursor or, if that is empty, after Since. Store cursors: a time cannot show that history was lost.
	Cursor Cursor
	Since  Timestamp
	// Unproven starts at a Since that may be from another history: from before a stop of all nodes, or from a cluster that this one has
	// replaced. The feed may then pass over writes, or follow some that are lost. Without it, such a time fails with [ErrNotCovered].
	Unproven bool
	// Relative says that Since was counted back from a clock, as in "an hour ago", so no other cluster gave it.
	Relative bool
	// Until is the feed's last resolved time. Zero is the present, or a backup's end.
	Until Timestamp
	// Follow is in place of Until, as in [DB.Follow].
	Follow bool
	Part   Part
}

// Feed yields a span's versions, deletions included, and ends with a resolved time unless it follows. An error is the last thing it yields.
// A DB's followers share their requests, so a program may have thousands.
func (db *DB) Feed(ctx context.Context, s Span, o FeedOptions) iter.Seq2[Event, error] {
	options := o.of(s)
	options.Pool, options.Stamp = &db.followers, string(db.StampOf(o.Since))
	return events(feed.Read(ctx, db.kv, options))
}

func (o FeedOptions) of(s Span) feed.Options {
	return feed.Options{
		Span: s.tagged(), Cursor: string(o.Cursor), Since: uint64(o.Since), Unproven: o.Unproven, Relative: o.Relative,
		Until: uint64(o.Until), Follow: o.Follow, Part: rows.Part(o.Part),
	}
}

// Changes is [DB.Feed] for the times in (since, until]. A zero until is the present.
func (db *DB) Changes(ctx context.Context, s Span, since, until Timestamp) iter.Seq2[Event, error] {
	return db.Feed(ctx, s, FeedOptions{Since: since, Until: until})
}

// Follow is [DB.Changes] without an end, with a resolved time twice a second. A zero since is the present. It waits
// out any outage or overload, and ends only with its context, or with [ErrNotCovered] once its history is too old or lost.
func (db *DB) Follow(ctx context.Context, s Span, since Timestamp) iter.Seq2[Event, error] {
	return db.Feed(ctx, s, FeedOptions{Since: since, Follow: true})
}

// WithCursor returns the snapshot at a fixed time, and the cursor from which a feed of the span, or of any part of it, goes
// on after that time. Scan the snapshot that it returns: the cursor does not answer for rows that were read before the call.
func (s Snapshot) WithCursor(ctx context.Context, span Span) (Snapshot, Cursor, error) {
	if s.at == 0 {
		s.pin, s.ofPresent = route.NewPin(0), true
	}
	at, cursor, err := feed.CursorAt(s.pinned(ctx), s.db.kv, span.tagged(), uint64(s.at), func(uint64) error { return nil })
	s.at = Timestamp(at)
	return s, Cursor(cursor), err
}

func events(batches iter.Seq2[feed.Batch, error]) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for batch, err := range batches {
			for i, v := range batch.Versions {
				event := Event{Row: versionRow(v)}
				if i == len(batch.Versions)-1 {
					event.Cursor = Cursor(batch.Cursor)
				}
				if !yield(event, nil) {
					return
				}
			}
			if (batch.Resolved != 0 || err != nil) && !yield(Event{Resolved: Timestamp(batch.Resolved), Cursor: Cursor(batch.Cursor)}, err) {
				return
			}
		}
	}
}

func versionRow(v rows.Entry) Row {
	return Row{Key: keys.Bare(v.Key), Value: v.Value, Timestamp: Timestamp(v.Timestamp), Deleted: v.Deleted, Import: JobID(v.Import), Author: string(v.Author)}
}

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
