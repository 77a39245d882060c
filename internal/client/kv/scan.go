package kv

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A scan is an ordinary call for its first shortPages, of up to shortRows each. After those, or after a page that was full, it is long.
const shortPages, shortRows = 4, 1000

// ScanOptions shape a scan. The zero value reads all of the span at present, in key order.
type ScanOptions struct {
	// At is the snapshot's timestamp. A transaction's scans ignore it.
	At hlc.Timestamp
	// Limit, unless zero, is the most rows that the scan's caller wants in all. A scan of the present takes a time that is
	// fresh only as far as those rows reach, so a caller that will read on must use PageRows instead.
	Limit int
	// PageRows, unless zero, is the most rows of one page. The page after such a full one is not read ahead.
	PageRows int
	Reverse  bool
	// FreshRange makes the timestamp of a scan of the present fresh for all of its first range, as in ReadFor.
	FreshRange bool
	// Begun says that the scan goes on with an earlier one, and so is not new work.
	Begun bool
	// Long makes the scan bulk work from its first page on.
	Long bool
	// OfPresent says that At is only the present at which the scan, or the one that it goes on with, began.
	OfPresent bool
	// KeysOnly says that the rows need no values. Some may have them all the same.
	KeysOnly bool
	// AnyTime says that the caller does not go on from the timestamp of a scan of the present, so a follower may answer at an old one.
	AnyTime bool
	// countUpTo is that of wire.Scan.
	countUpTo hlc.Timestamp
}

// Page is some of a scan's rows, perhaps none, and the timestamp of its snapshot.
type Page struct {
	Rows []*wire.Row
	At   hlc.Timestamp
	// LongToCome says that the scan's next page is bulk work.
	LongToCome bool
	// Last says that the scan has no further page.
	Last bool
	// Old says that a follower has chosen At, which may be out of the history. Such a page is the whole scan, and cannot be read again.
	Old bool
	// counted is for countUpTo.
	counted uint64
}

// Scan yields a span's live rows from one snapshot. An error ends it.
func (db *DB) Scan(ctx context.Context, s span.Span, o ScanOptions) iter.Seq2[*wire.Row, error] {
	return func(yield func(*wire.Row, error) bool) {
		o.AnyTime = true
		for page, err := range db.Pages(ctx, s, o) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

// Pages is Scan a page at a time. It yields at least once.
func (db *DB) Pages(ctx context.Context, s span.Span, o ScanOptions) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		c, err := newCursor(s, o)
		if err != nil {
			yield(Page{}, err)
			return
		}
		if c.done() {
			var at hlc.Timestamp
			_, err := db.router.InOneRun(ctx, func(ctx context.Context) (err error) {
				at, err = db.readNothing(ctx, s.Start, o.At)
				return err
			})
			yield(Page{At: at, Last: true}, err)
			return
		}
		db.yieldPages(ctx, c, o.At, yield)
	}
}

// yieldPages fetches each page while the caller works through the one before.
func (db *DB) yieldPages(ctx context.Context, c cursor, at hlc.Timestamp, yield func(Page, error) bool) {
	present := at == 0
	var resp *wire.Response
	ctx, err := db.router.InOneRun(ctx, func(ctx context.Context) (err error) {
		resp, err = db.snapshotPage(ctx, &c, at)
		return err
	})
	for more := true; more; {
		if present {
			err = ifAhead(err, at)
		}
		if err != nil {
			yield(Page{}, err)
			return
		}
		old := at == 0 && resp.Hedged
		at = cmp.Or(at, resp.Timestamp)
		c.pass(resp)
		c.left -= len(resp.Rows)
		page := Page{Rows: resp.Rows, At: at, LongToCome: c.long && !c.done(), Last: c.done(), Old: old, counted: resp.Counted}
		switch {
		case page.Last:
			yield(page, nil)
			return
		case c.hasPageRows(resp):
			if !yield(page, nil) {
				return
			}
			resp, err = db.page(ctx, c.request(at, 0))
		default:
			resp, err = db.pageDuring(ctx, c.request(at, 0), func() bool { more = yield(page, nil); return more })
		}
	}
}

// pageDuring fetches a page while work runs, and gives it up if that returns false.
func (db *DB) pageDuring(ctx context.Context, req *wire.Request, work func() bool) (*wire.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var resp *wire.Response
	var fetch errgroup.Group
	fetch.Go(func() (err error) {
		resp, err = db.page(ctx, req)
		return err
	})
	if !work() {
		cancel()
	}
	err := fetch.Wait()
	return resp, err
}

// snapshotPage reads the cursor's next page. If at is zero it picks a timestamp that is fresh for
// the whole of the scan, since rows that have been yielded cannot be taken back.
func (db *DB) snapshotPage(ctx context.Context, c *cursor, at hlc.Timestamp) (*wire.Response, error) {
	resp, err := db.page(ctx, c.request(at, 0))
	// A follower cannot tell a page's limit from the scan's. Its time may be of any age, so no page goes on from it.
	if err == nil && at == 0 && resp.Hedged && !c.endsWith(resp) {
		c.anyTime = false
		resp, err = db.page(ctx, c.request(0, 0))
	}
	if err != nil || at != 0 || c.endsWith(resp) || c.upTo(resp.Bound).Equal(c.rest) {
		return resp, err
	}
	if at, err = db.observe(ctx, c.begun, c.rest); err != nil {
		return nil, err
	}
	return db.page(ctx, c.request(max(at, resp.Timestamp), 0))
}

func (db *DB) page(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	ctx, cancel := db.pageContext(ctx)
	defer cancel()
	return db.router.Do(ctx, req)
}

// cursor is a scan's position. It is a key and no more, so ranges may split and move under it (R5).
type cursor struct {
	rest    span.Span
	left    int // rows still wanted
	pages   int // those passed
	reverse bool
	// These are those of ScanOptions.
	pageRows                                              int
	freshRange, begun, long, keysOnly, ofPresent, anyTime bool
	countUpTo                                             hlc.Timestamp
}

func newCursor(s span.Span, o ScanOptions) (cursor, error) {
	c := cursor{rest: s, left: o.Limit, pageRows: o.PageRows, reverse: o.Reverse, freshRange: o.FreshRange, begun: o.Begun, keysOnly: o.KeysOnly, countUpTo: o.countUpTo}
	c.ofPresent, c.anyTime, c.long = o.OfPresent || o.At == 0, o.AnyTime, o.Long
	if o.Limit < 0 {
		return c, api.Errorf(api.Code_INVALID, "a scan's limit of %d is negative", o.Limit)
	}
	if o.Limit == 0 {
		c.left = math.MaxInt
	}
	return c, checkSpan(s)
}

func (c *cursor) done() bool { return c.left <= 0 || c.rest.Empty() }

// endsWith reports whether the next page is the scan's last.
func (c *cursor) endsWith(resp *wire.Response) bool {
	return len(resp.Rows) >= c.left || len(c.resumeAfter(resp)) == 0
}

// mostRows returns the most rows of the next page, if the scan wants so many.
func (c *cursor) mostRows() int {
	most := cmp.Or(c.pageRows, math.MaxInt)
	if c.long {
		return most
	}
	return min(most, shortRows)
}

// hasPageRows reports whether a page is as large as the scan's caller allows.
func (c *cursor) hasPageRows(resp *wire.Response) bool {
	return c.pageRows > 0 && len(resp.Rows) == c.pageRows
}

func (c *cursor) request(at, uncertainUntil hlc.Timestamp) *wire.Request {
	scan := &wire.Scan{Timestamp: at, UncertainUntil: uncertainUntil, Reverse: c.reverse, KeysOnly: c.keysOnly, CountUpTo: c.countUpTo, OfPresent: c.ofPresent && at != 0}
	scan.Long = c.long
	if limit := min(c.left, c.mostRows()); limit < math.MaxInt32 {
		scan.Limit = uint32(limit)
	}
	return &wire.Request{Key: c.rest.Start, End: c.rest.End, Scan: scan, FreshRange: c.freshRange && at == 0, Begun: c.begun, AnyTime: c.anyTime}
}

// upTo returns the part of the rest that the scan covers before it gets to bound.
func (c *cursor) upTo(bound []byte) span.Span {
	if c.reverse {
		return c.rest.Intersect(span.Span{Start: bound, End: c.rest.End})
	}
	return c.rest.Intersect(span.Span{Start: c.rest.Start, End: bound})
}

// pass moves past a page, and returns the keys that it covered.
func (c *cursor) pass(resp *wire.Response) span.Span {
	covered, resume := c.rest, c.resumeAfter(resp)
	c.pages++
	full := !bytes.Equal(resume, resp.Bound) && !c.hasPageRows(resp)
	c.begun, c.long = true, c.long || c.pages >= shortPages || full
	switch {
	case len(resume) == 0:
		c.rest.Start = c.rest.End
	case c.reverse:
		covered.Start, c.rest.End = resume, resume
	default:
		covered.End, c.rest.Start = resume, resume
	}
	return covered
}

// resumeAfter returns where the scan goes on. A short page that has reached its limit says nothing beyond its last row,
// where a restore may be bringing rows (I10).
func (c *cursor) resumeAfter(resp *wire.Response) []byte {
	if c.long || len(resp.Rows) != c.mostRows() {
		return resp.Resume
	}
	last := resp.Rows[len(resp.Rows)-1].Key
	if c.reverse {
		return bytes.Clone(last) // The caller may change the row.
	}
	return span.Next(last)
}

// compare orders keys as the scan meets them.
func (c *cursor) compare(a, b []byte) int {
	if c.reverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// readNothing is the scan of an empty span. Its time must be covered all the same, so it reads a key beside the bound.
func (db *DB) readNothing(ctx context.Context, bound []byte, at hlc.Timestamp) (hlc.Timestamp, error) {
	key := bound[:min(len(bound), 1+api.MaxKeyBytes)]
	if len(key) == 1 {
		key = span.Next(key)
	}
	_, read, err := db.Read(ctx, key, at)
	if last := len(key) - 1; api.HasCode(err, api.Code_PERMISSION_DENIED) && key[last] > 0 { // The bound may end the caller's prefix.
		below := slices.Concat(key[:last], []byte{key[last] - 1}, slices.Repeat([]byte{0xff}, api.MaxKeyBytes-last))
		if _, read, belowErr := db.Read(ctx, below, at); !api.HasCode(belowErr, api.Code_PERMISSION_DENIED) {
			return read, belowErr
		}
	}
	return read, err
}
