package load

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/feed"
)

// consume is a consumer that keeps crashing. It takes events in only together with the next cursor, and goes on
// from the last that it took, through any handle. What it yields must look like one feed that was never stopped.
func (c *client) consume(ctx context.Context, s waybill.Span, o waybill.FeedOptions) iter.Seq2[waybill.Event, error] {
	ctx = feed.WithCursorAfterEachPage(ctx)
	return func(yield func(waybill.Event, error) bool) {
		for crashed := true; crashed; {
			crashed = false
			var pending []waybill.Event
			for event, err := range c.DBs[c.IntN(len(c.DBs))].Feed(ctx, s, o) {
				if err != nil {
					yield(event, err)
					return
				}
				pending = append(pending, event)
				if event.Cursor == "" {
					continue
				}
				ended := !o.Follow && event.Resolved == o.Until
				crashed = !ended && c.oneIn(4)
				if crashed && c.oneIn(2) {
					break // before it has stored the cursor
				}
				for _, taken := range pending {
					if !yield(taken, nil) {
						return
					}
				}
				pending, o.Cursor, o.Since = nil, event.Cursor, 0
				if crashed {
					break
				}
			}
		}
	}
}

// readInParts has up to three such consumers share a period, from a scan's cursor.
func (c *client) readInParts(ctx context.Context) {
	ctx, cancel := c.call(ctx)
	defer cancel()
	s, since, until, parts := c.span(c.anyArea()), c.someTime(), c.newest.Load(), 1+c.Uint32N(3)
	if since == 0 || since >= until {
		return
	}
	c.readChanges("parts", s, since, until, func(yield func(waybill.Event, error) bool) {
		var versions []waybill.Event
		var end waybill.Event
		_, cursor, err := c.past(since).WithCursor(ctx, spanOf(s))
		for part := uint32(1); part <= parts && err == nil; part++ {
			o := waybill.FeedOptions{Cursor: cursor, Until: waybill.Timestamp(until), Part: waybill.Part{Index: part, Of: parts}}
			for end, err = range c.consume(ctx, spanOf(s), o) {
				if end.Key != nil {
					versions = append(versions, end)
				}
			}
		}
		slices.SortStableFunc(versions, func(a, b waybill.Event) int { return bytes.Compare(a.Key, b.Key) })
		for _, version := range versions {
			if !yield(version, nil) {
				return
			}
		}
		yield(end, err)
	})
}

// followInCrowd has enough followers use one handle that they share their requests.
func (c *client) followInCrowd(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.upTo(2*c.Timeout))
	defer cancel()
	db := c.db
	c.together(8, func(c *client) {
		if s, since := c.span(c.anyArea()), c.newest.Load(); since != 0 {
			o := period(since, 0)
			o.Follow = true
			c.readChanges("crowd", s, since, 0, db.Feed(ctx, spanOf(s), o)) // It has no end but an error.
		}
	})
}
