package gateway

import (
	"bytes"
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
)

const (
	// pagesBytes is what a scan holds while it reads: a page and the next one, each as a frame and as rows.
	pagesBytes = 8 << 20
	// A message takes no more rows once it has messageBytes.
	messageBytes = 32 << 10
	rowOverhead  = 24
	// A caller who has not taken a message in slowAfter loses the rest of its page, which is read again later. One
	// who has not in stallLimit loses its scan, but only if others need the room.
	slowAfter  = 100 * time.Millisecond
	stallLimit = 10 * time.Second
)

var (
	probeSlowScan = probe.New("scan_dropped_page_for_a_slow_reader")
)

// scan is one caller's scan. It holds pages only while the caller keeps up, and is otherwise just a position
// and a timestamp. So scans that nobody reads cost little, and hold up nobody.
type scan struct {
	*service
	rest    span.Span
	options kv.ScanOptions // whose limit counts down
	done    bool
	// stride, unless zero, is the most rows to read at a time for a caller who has been slow.
	stride int
	pulse  pulse

	send func(*api.ScanResponse) error
}

// scan calls send at least once, unless it fails first. abort is as for await.
func (s *service) scan(ctx context.Context, req *api.ScanRequest, send func(*api.ScanResponse) error, abort func()) error {
	if req.WithCursor {
		return s.scanWithCursor(ctx, req, send, abort)
	}
	sc := &scan{
		service: s, rest: keys.UserSpan(req.Span.GetFrom(), req.Span.GetTo()), send: send, pulse: newPulse(),
		options: kv.ScanOptions{At: req.AsOf, Limit: int(req.Limit), Reverse: req.Reverse, FreshRange: true},
	}
	return s.admit(func() error {
		for !sc.done {
			slow, err := sc.sendPages(ctx)
			if slow != nil {
				err = sc.await(ctx, slow, abort)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// sendPages goes on from the scan's position until it is done, the caller proves slow, or others wait for room.
func (sc *scan) sendPages(ctx context.Context) (slow *sending, err error) {
	h := holding{service: sc.service}
	defer h.release()
	if err := h.takeBytes(ctx, pagesBytes); err != nil {
		return nil, err
	}
	options, read := sc.options, 0
	strided := sc.stride > 0 && (options.Limit == 0 || sc.stride < options.Limit)
	if strided {
		options.Limit, sc.stride = sc.stride, min(4*sc.stride, 1<<30)
	}
	for page, err := range sc.db.Pages(ctx, sc.rest, options) {
		if err != nil {
			return nil, err
		}
		for rows, more := page.Rows, sc.pulse.sends(sc.options.Begun && len(page.Rows) == 0); more; more = len(rows) > 0 {
			resp, size := oneMessage(rows)
			rows, resp.ReadTimestamp = rows[len(resp.Rows):], page.At
			sc.pass(resp)
			message := startSending(2*size, func() error { return sc.send(resp) }) // as rows, and encoded
			select {
			case err := <-message.sent:
				if err != nil {
					return nil, err
				}
			case <-time.After(slowAfter):
				probeSlowScan.Hit()
				sc.stride = 4 * max(len(resp.Rows), 1)
				return message, nil
			}
		}
		if read += len(page.Rows); len(page.Rows) > 0 && sc.othersWait() {
			return nil, nil
		}
	}
	sc.done = sc.done || !strided || read < options.Limit
	return nil, nil
}

// pass moves the scan's position past a message.
func (sc *scan) pass(resp *api.ScanResponse) {
	sc.options.At, sc.options.Begun = resp.ReadTimestamp, true
	if len(resp.Rows) == 0 {
		return
	}
	if last := keys.User(resp.Rows[len(resp.Rows)-1].Key); sc.options.Reverse {
		sc.rest.End = last
	} else {
		sc.rest.Start = span.Next(last)
	}
	if sc.options.Limit > 0 {
		sc.options.Limit -= len(resp.Rows)
		sc.done = sc.options.Limit == 0
	}
}

// oneMessage returns a copy of as many of the first rows as fit a message, which must not keep their page in memory.
func oneMessage(rows []*wire.Row) (resp *api.ScanResponse, size int) {
	for resp = (&api.ScanResponse{}); len(rows) > 0 && size < messageBytes; rows = rows[1:] {
		row := kv.PublicRow(rows[0])
		row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
		resp.Rows = append(resp.Rows, row)
		size += len(row.Key) + len(row.Value) + rowOverhead
	}
	return resp, size
}
