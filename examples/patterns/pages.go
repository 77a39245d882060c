package main

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill"
)

// cursor is where a listing goes on. Give it to your caller as an opaque token.
type cursor struct {
	At    waybill.Timestamp
	Stamp waybill.Stamp
	After []byte
}

// page returns up to size rows, and the next page's cursor unless this is the last. The zero cursor starts.
func page(ctx context.Context, db *waybill.DB, prefix string, c cursor, size int) (rows []waybill.Row, next *cursor, err error) {
	if c.At == 0 {
		if c.At, err = db.Now(ctx); err != nil {
			return nil, nil, err
		}
		c.Stamp = db.StampOf(c.At)
	} else if err := db.Adopt(c.At, c.Stamp); err != nil {
		return nil, nil, err
	}
	span := waybill.Prefix(prefix)
	if span.Contains(c.After) {
		span.From = slices.Concat(c.After, []byte{0}) // the next possible key
	}
	for row, err := range db.AsOf(c.At).Scan(ctx, span, waybill.Limit(size+1)) {
		if err != nil {
			return nil, nil, err
		}
		if len(rows) == size {
			return rows, &cursor{c.At, c.Stamp, rows[size-1].Key}, nil
		}
		rows = append(rows, row)
	}
	return rows, nil, nil
}
