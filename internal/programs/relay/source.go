package relay

import (
	"context"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/feed"
)

// versionBytes is what a version costs beyond its key and value.
const versionBytes = 64

// lastCursor reads a feed that has no versions, and so only proves its start.
func (r *Relay) lastCursor(ctx context.Context, o waybill.FeedOptions) (last waybill.Cursor, _ error) {
	for e, err := range r.db.Feed(ctx, r.Span, o) {
		if err != nil {
			return "", err
		}
		last = e.Cursor
	}
	return last, nil
}

// cutter gathers versions into pieces.
type cutter struct {
	ctx   context.Context
	to    chan<- *Batch
	piece *Batch
}

func (c *cutter) add(v waybill.Row) {
	c.piece.Versions, c.piece.Bytes = append(c.piece.Versions, v), c.piece.Bytes+len(v.Key)+len(v.Value)+versionBytes
}

// cut hands the piece over, and reports whether more are wanted.
func (c *cutter) cut(at Position) bool {
	c.piece.Position = at
	select {
	case c.to <- c.piece:
		c.piece = &Batch{}
		return true
	case <-c.ctx.Done():
		return false
	}
}

// read gives all that comes after a position. A period's last versions come in one piece with its resolved time.
func (r *Relay) read(ctx context.Context, at Position, pieces chan<- *Batch) error {
	c := &cutter{ctx: ctx, to: pieces, piece: &Batch{}}
	if at.Scan != nil {
		if err := r.scan(ctx, at, c); err != nil {
			return err
		}
		if at = (Position{Cursor: at.Cursor, Resolved: at.Scan.AsOf}); !c.cut(at) {
			return ctx.Err()
		}
	}
	for e, err := range r.db.Feed(feed.WithCursorAfterEachPage(ctx), r.Span, waybill.FeedOptions{Cursor: at.Cursor, Part: r.Feed.Part, Follow: true}) {
		if err != nil {
			return err
		}
		if e.Resolved != 0 {
			if at = (Position{Cursor: e.Cursor, Resolved: e.Resolved}); !c.cut(at) {
				break
			}
			continue
		}
		if at.Cursor != "" && c.piece.Bytes >= pieceBytes && !c.cut(at) {
			break
		}
		c.add(e.Row)
		at.Cursor = e.Cursor
	}
	return ctx.Err()
}

// scan leaves its last rows with the cutter.
func (r *Relay) scan(ctx context.Context, at Position, c *cutter) error {
	// The snapshot is tied to the cluster's present run before the cursor is checked, so no disk can be put back unnoticed between the two.
	rest := waybill.Span{From: at.Scan.From, To: r.Span.To}
	snapshot, _, err := r.db.AsOf(at.Scan.AsOf).Unproven().WithCursor(ctx, rest)
	if err == nil {
		_, err = r.lastCursor(ctx, waybill.FeedOptions{Cursor: at.Cursor, Part: r.Feed.Part, Until: at.Scan.AsOf})
	}
	if err != nil {
		return err
	}
	var tagged []byte
	for row, err := range snapshot.Scan(ctx, rest) {
		if err != nil {
			return err
		}
		tagged = keys.AppendUser(tagged[:0], row.Key)
		if !rows.Part(r.Feed.Part).Has(tagged) {
			continue
		}
		if c.piece.Bytes >= pieceBytes && !c.cut(Position{Cursor: at.Cursor, Scan: &Scan{AsOf: at.Scan.AsOf, From: row.Key}}) {
			return ctx.Err()
		}
		c.add(row)
	}
	return nil
}
