package load

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// ProbeSuffix ends the keys that others may delete among a Load's, unrecorded, to see that a range takes writes.
const ProbeSuffix = "\x00probe"

// period names the changes since a time of any run. The record shows whether a stop of all nodes has cost them a version.
func period(since, until uint64) waybill.FeedOptions {
	return waybill.FeedOptions{Since: waybill.Timestamp(since), Until: waybill.Timestamp(until), Unproven: since != 0}
}

// follow reads the one feed of all keys for a while, through any handle, from where that was last resolved.
func (c *client) follow(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.upTo(c.Timeout))
	defer cancel()
	db := c.DBs[c.IntN(len(c.DBs))]
	_ = c.resumeFeed("follow", c.feedOfAll(ctx, db, true)) // the record has the error
}

// feedOfAll goes on with the one feed of all keys, and keeps the cursor of each resolved time.
func (c *client) feedOfAll(ctx context.Context, db *waybill.DB, follow bool) iter.Seq2[waybill.Event, error] {
	o := waybill.FeedOptions{Cursor: c.cursor, Follow: follow}
	if c.cursor == "" {
		o = period(c.resolved, 0)
		o.Follow = follow
	}
	return func(yield func(waybill.Event, error) bool) {
		for event, err := range db.Feed(ctx, spanOf(c.keys.all()), o) {
			if event.Resolved != 0 {
				c.cursor = event.Cursor
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

// finishFeed takes the feed to the present, so that it is checked for the whole run.
func (c *client) finishFeed(ctx context.Context) error {
	return c.persist(ctx, func(ctx context.Context) error {
		if c.resolved == 0 {
			return nil
		}
		op := c.recorder.Begin(history.Now, "changes-end")
		err := c.resumeFeed("changes", c.feedOfAll(ctx, c.db, false))
		c.end(op, waybill.Timestamp(c.resolved), err)
		if c.resolved != 0 && c.FalseLoss != nil && c.FalseLoss(err) {
			c.cursor = "" // A bare time is not checked. The record must still show that nothing was lost.
		}
		return err
	})
}

// readPeriod reads the changes of a few keys, between two times or up to the present.
func (c *client) readPeriod(ctx context.Context) {
	ctx, cancel := c.call(ctx)
	defer cancel()
	a, b, s := c.someTime(), c.someTime(), c.span([...]area{bulk(), c.anyArea()}[c.IntN(2)])
	switch {
	case a == b:
	case c.oneIn(2):
		c.readChanges("period", s, min(a, b), max(a, b), c.db.Feed(ctx, spanOf(s), period(min(a, b), max(a, b))))
	default:
		op := c.recorder.Begin(history.Now, "changes-end")
		end, err := c.noteFeed("recent", s, a, c.db.Feed(ctx, spanOf(s), period(a, 0)))
		c.end(op, waybill.Timestamp(end), err)
	}
}

// readChanges records a feed that must end at until, or with an error.
func (c *client) readChanges(name string, s history.Span, since, until uint64, events iter.Seq2[waybill.Event, error]) {
	if end, err := c.noteFeed(name, s, since, events); err == nil && end != until {
		op := c.recorder.Begin(history.Changes, name)
		op.Feed = &history.Feed{Span: s, Since: end}
		c.end(op, 0, nil) // A period that succeeds without being resolved is a violation.
	}
}

func (c *client) resumeFeed(name string, events iter.Seq2[waybill.Event, error]) (err error) {
	c.resolved, err = c.noteFeed(name, c.keys.all(), c.resolved, events)
	if errors.Is(err, waybill.ErrNotCovered) && c.History != 0 {
		c.resolved, c.cursor = 0, "" // It has fallen behind the history, and starts again at the present.
	}
	return err
}

// archiveChanges reads a period from the backups. The other queries' Op only says that they were opened.
func (c *client) archiveChanges(ctx context.Context, archive *waybill.Archive, op *history.Op) error {
	s := c.span(c.anyArea())
	if c.oneIn(3) {
		s = c.keys.data()
	}
	_, err := c.noteFeed("archive-changes", s, op.ReadAt, archive.Feed(ctx, new(spanOf(s)), period(op.ReadAt, 0)))
	if errors.Is(err, waybill.ErrNotCovered) || errors.Is(err, waybill.ErrInvalid) {
		return nil // A later gap says nothing of the Op's own time.
	}
	return err
}

// noteFeed records an Op for each period of a feed, and returns the last resolved time.
func (c *client) noteFeed(name string, s history.Span, since uint64, events iter.Seq2[waybill.Event, error]) (uint64, error) {
	var op *history.Op
	for event, err := range events {
		if op == nil {
			op = c.recorder.Begin(history.Changes, name)
			op.Feed = &history.Feed{Span: s, Since: since}
		}
		if err == nil && event.Resolved == 0 {
			if !event.Deleted || !bytes.HasSuffix(event.Key, []byte(ProbeSuffix)) {
				op.Feed.Rows = append(op.Feed.Rows, versionOf(event.Row))
			}
			continue
		}
		if op.Feed.Resolved = uint64(event.Resolved); since == 0 {
			op.Feed.Since = op.Feed.Resolved
		}
		c.end(op, 0, err)
		if err != nil {
			return since, err
		}
		since, op = uint64(event.Resolved), nil
	}
	if op != nil {
		c.end(op, 0, nil)
	}
	return since, nil
}
