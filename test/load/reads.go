package load

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// step makes one call, picked by weight.
func (c *client) step(ctx context.Context) {
	ctx, cancel := c.call(ctx)
	defer cancel()
	n := c.IntN(100)
	for _, choice := range []struct {
		weight int
		call   func(context.Context)
	}{
		{18, c.get}, {4, c.getMany}, {8, c.scan}, {1, c.fingerprint}, {1, c.now}, {4, c.view},
		{16, c.put}, {6, c.swap}, {6, c.count}, {6, c.named}, {22, c.appendLists}, {8, c.rewrite},
	} {
		if n -= choice.weight; n < 0 {
			choice.call(ctx)
			return
		}
	}
}

// beginRead starts a read of the present, of the past, or of the moment at which writes are landing.
func (c *client) beginRead(name string) (*history.Op, waybill.Snapshot) {
	var at uint64
	switch newest := c.newest.Load(); {
	case newest == 0 || c.oneIn(2):
	case c.oneIn(3):
		at = c.someTime()
	case c.oneIn(8):
		at = newest + uint64(c.upTo(200*time.Millisecond))
	default:
		at = newest + uint64(c.upTo(3*time.Millisecond))
	}
	if at != 0 {
		name += "-as-of"
	}
	op := c.recorder.Begin(history.Txn, name)
	op.ReadAt, op.Fresh = at, at == 0
	return op, c.past(at)
}

// past reads a time anew, whichever run gave it. The record holds each answer against the others, across stops of all nodes too.
func (c *client) past(at uint64) waybill.Snapshot { return c.db.AsOf(waybill.Timestamp(at)).Unproven() }

func (c *client) get(ctx context.Context) {
	key := c.key(c.anyArea())
	op, snapshot := c.beginRead("get")
	row, err := snapshot.GetRow(ctx, []byte(key))
	c.end(op, 0, noteRow(op, key, row, err))
}

func (c *client) getMany(ctx context.Context) {
	var wanted [][]byte
	for _, key := range c.distinct(6, func() string { return c.key(c.anyArea()) }) {
		wanted = append(wanted, []byte(key))
	}
	op, snapshot := c.beginRead("get-many")
	rows, err := snapshot.GetMany(ctx, wanted)
	for i := 0; err == nil && i < len(wanted); i++ {
		err = noteRow(op, string(wanted[i]), rows[i], nil)
	}
	c.end(op, 0, err)
}

func (c *client) scan(ctx context.Context) {
	op, snapshot := c.beginRead("scan")
	s := c.someScan(c.anyArea())
	c.end(op, 0, s.note(op, snapshot.Scan(ctx, spanOf(s.Span), s.options()...)))
}

func (c *client) fingerprint(ctx context.Context) {
	if at := c.someTime(); at != 0 {
		_ = c.sum(ctx, c.span(c.anyArea()), at) // the record has the error
	}
}

func (c *client) sum(ctx context.Context, s history.Span, at uint64) error {
	op := c.recorder.Begin(history.Txn, "fingerprint")
	op.ReadAt = at
	sum, err := c.past(at).Fingerprint(ctx, spanOf(s))
	if err == nil {
		op.Sum = &history.Sum{Span: s, Rows: sum.Rows, Hex: sum.Sum}
	}
	c.end(op, 0, err)
	return err
}

func (c *client) now(ctx context.Context) {
	op := c.recorder.Begin(history.Now, "now")
	at, err := c.db.Now(ctx)
	c.end(op, at, err)
}

// noteRow records the answer to a read of one key, and returns any error but the key's absence.
func noteRow(op *history.Op, key string, row waybill.Row, err error) error {
	read := history.Read{Span: history.Key(key)}
	if err != nil && !errors.Is(err, waybill.ErrNotFound) {
		return err
	}
	if err == nil && !row.Deleted {
		read.Rows = []history.Row{rowOf(row)}
	}
	op.Reads = append(op.Reads, read)
	return nil
}

func rowOf(row waybill.Row) history.Row {
	return history.Row{Key: string(row.Key), Value: string(row.Value), Timestamp: uint64(row.Timestamp), Absent: row.Deleted}
}

// versionOf is rowOf for a history or a feed, which also name the job that wrote a version.
func versionOf(row waybill.Row) history.Row {
	version := rowOf(row)
	if row.Import != 0 {
		version.Job = row.Import.String()
	}
	return version
}

// scanning is a scan that is about to be made.
type scanning struct {
	history.Span
	reverse bool
	limit   int
}

func (c *client) someScan(a area) scanning {
	s := scanning{Span: c.span(a), reverse: c.oneIn(3)}
	if c.oneIn(3) {
		s.limit = 1 + c.IntN(6)
	}
	return s
}

func (s scanning) options() []waybill.ScanOption {
	if s.reverse {
		return []waybill.ScanOption{waybill.Limit(s.limit), waybill.Reverse()}
	}
	return []waybill.ScanOption{waybill.Limit(s.limit)}
}

// note records a scan's rows. One that ends early, by its limit or by an error, has read up to its last.
func (s scanning) note(op *history.Op, rows iter.Seq2[waybill.Row, error]) (failure error) {
	read := history.Read{Span: s.Span, Reverse: s.reverse}
	for row, err := range rows {
		if failure = err; err != nil {
			break
		}
		read.Rows = append(read.Rows, rowOf(row))
	}
	n := len(read.Rows)
	switch {
	case failure == nil && (s.limit == 0 || n < s.limit):
	case n == 0:
		return failure
	case s.reverse:
		read.From = max(read.From, read.Rows[n-1].Key)
	default:
		read.To = min(read.To, history.Key(read.Rows[n-1].Key).To)
	}
	op.Reads = append(op.Reads, read)
	return failure
}
