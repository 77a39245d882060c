package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

// askWithin bounds a question to the cluster, so that an outage is reported.
const askWithin = 30 * time.Second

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
		at.Cursor, err = r.lastCursor(ctx, o)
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
	covered := api.AsError(err).Windows
	if len(covered) == 0 || covered[0].Start <= uint64(then) {
		return 0, "", err
	}
	return r.cursorOfFounding(ctx, waybill.Timestamp(covered[0].Start), err)
}

// These are the least and the default of the setting history.
const leastHistory, usualHistory = 2 * time.Second, 25 * time.Hour

// cursorOfFounding is for a sink that was first run before the oldest time that the cluster covers. It starts there if that is
// where the span's history begins, as in a cluster that was founded since, and otherwise returns the refusal.
func (r *Relay) cursorOfFounding(ctx context.Context, oldest waybill.Timestamp, refusal error) (waybill.Timestamp, waybill.Cursor, error) {
	waited := time.Since(r.FirstRun)
	snapshot, cursor, err := r.db.AsOf(oldest).Unproven().WithCursor(ctx, r.Span)
	if err != nil || waited < leastHistory {
		return oldest, cursor, err
	}
	history, err := r.history(ctx)
	if err != nil || waited >= history {
		return 0, "", cmp.Or(err, refusal)
	}
	for _, err := range snapshot.Scan(ctx, r.Span, waybill.Limit(1), waybill.KeysOnly()) {
		return 0, "", cmp.Or(err, refusal)
	}
	return oldest, cursor, nil
}

// history returns the default if the sink's certificate may not read settings.
func (r *Relay) history(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	settings, err := r.db.Settings(ctx)
	if err != nil && !errors.Is(err, waybill.ErrPermissionDenied) {
		return 0, err
	}
	if i := slices.IndexFunc(settings, func(s waybill.Setting) bool { return s.Name == "history" }); i >= 0 {
		return time.ParseDuration(settings[i].Value)
	}
	return usualHistory, nil
}

func earlier(t waybill.Timestamp, by time.Duration) waybill.Timestamp {
	return waybill.At(t.Time().Add(-by))
}
