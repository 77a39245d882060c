package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// askWithin bounds a question to the cluster, so that an outage is reported.
const askWithin = 30 * time.Second

// leastHistory is the least value of the setting history.
const leastHistory = 2 * time.Second

// StartsByTheClock reports whether a new sink's start depends on when it is first run.
func StartsByTheClock(o waybill.FeedOptions) bool {
	return o.Cursor == "" && (o.Since == 0 || o.Relative)
}

// noteFirstRun stores when a new sink was first run, before it waits for the cluster. A later run then starts from the same moment.
func (r *Relay) noteFirstRun(ctx context.Context, stored *Position) error {
	if stored != nil && !stored.FirstRun.After(r.FirstRun) {
		if stored.FirstRun.Before(r.FirstRun) { // This run's own has the monotonic clock, which is better.
			r.FirstRun = stored.FirstRun
		}
		return nil
	}
	if !StartsByTheClock(r.Feed) {
		return nil
	}
	return r.store(ctx, &Batch{Position: Position{FirstRun: r.FirstRun}})
}

// start settles where a new sink begins. That is stored before any version is sent, or a second start could choose another time.
func (r *Relay) start(ctx context.Context) (*Position, error) {
	at := &Position{Cursor: r.Feed.Cursor}
	var err error
	switch {
	case at.Cursor != "":
		return at, nil // It is the same each time, and is stored once a feed has accepted it.
	case r.Feed.Since != 0:
		o := r.Feed
		if o.Relative {
			o.Since = earlier(o.Since, r.began.Sub(r.FirstRun))
		}
		o.Until, at.Resolved = o.Since, o.Since
		at.Cursor, err = r.cursorOfSince(ctx, o)
	default:
		at.Resolved, at.Cursor, err = r.cursorOfFirstRun(ctx)
	}
	if errors.Is(err, waybill.ErrNotCovered) && StartsByTheClock(r.Feed) {
		err = fmt.Errorf("%w; the sink's start goes by its first run, at %s, and one with another --name would start afresh", err, r.FirstRun.UTC().Format(time.RFC3339))
	}
	if err != nil {
		return nil, err
	}
	if r.InitialScan {
		at.Scan, at.Resolved = &Scan{AsOf: at.Resolved, From: r.Span.From}, 0
	}
	return at, r.store(ctx, &Batch{Position: *at})
}

// cursorOfSince waits out a stop of all nodes as cursorOfFirstRun does, if the start is counted back from the first run.
// A stop that had ended by then is refused, as for any feed.
func (r *Relay) cursorOfSince(ctx context.Context, o waybill.FeedOptions) (waybill.Cursor, error) {
	cursor, refusal := r.lastCursor(ctx, o)
	if !o.Relative || !errors.Is(refusal, waybill.ErrNotCovered) {
		return cursor, refusal
	}
	then, err := r.timeOfFirstRun(ctx)
	if err != nil {
		return "", err
	}
	_, err = r.lastCursor(ctx, waybill.FeedOptions{Since: then, Until: then, Relative: true})
	if !errors.Is(err, waybill.ErrNotCovered) {
		return "", cmp.Or(err, refusal)
	}
	o.Unproven = true
	return r.lastCursor(ctx, o)
}

// timeOfFirstRun counts back from the cluster's time, since this machine's clock may be set otherwise. It errs on the early side.
func (r *Relay) timeOfFirstRun(ctx context.Context) (waybill.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	// The time that Ago takes moves the start back, so any wait for the cluster is got over first.
	if _, err := r.db.Now(ctx); err != nil {
		return 0, err
	}
	asked := time.Now()
	then, err := r.db.Ago(ctx, asked.Sub(r.FirstRun))
	return earlier(then, time.Since(asked)), err
}

func (r *Relay) cursorOfFirstRun(ctx context.Context) (waybill.Timestamp, waybill.Cursor, error) {
	then, err := r.timeOfFirstRun(ctx)
	if err != nil {
		return 0, "", err
	}
	// All nodes may have been down since. The receiver has nothing yet, so whichever history they have now is the one to send.
	_, cursor, err := r.db.AsOf(then).Unproven().WithCursor(ctx, r.Span)
	if !errors.Is(err, waybill.ErrNotCovered) {
		return then, cursor, err
	}
	refusal := api.AsError(err)
	if len(refusal.Windows) == 0 || refusal.Windows[0].Start <= uint64(then) {
		return 0, "", err
	}
	// A later start misses nothing only if no history can have been removed since the first run.
	if !strings.Contains(refusal.Message, wire.BeforeFounding) && time.Since(r.FirstRun) >= leastHistory {
		return 0, "", err
	}
	oldest := waybill.Timestamp(refusal.Windows[0].Start)
	_, cursor, err = r.db.AsOf(oldest).Unproven().WithCursor(ctx, r.Span)
	return oldest, cursor, err
}

func earlier(t waybill.Timestamp, by time.Duration) waybill.Timestamp {
	return waybill.At(t.Time().Add(-by))
}
