package gateway

import (
	"bytes"
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/account"
)

const (
	// pagesBytes is what a scan holds while it reads: a page and the next one, each as a frame and as rows.
	pagesBytes = 8 << 20
	// A message takes no more rows once it has messageBytes.
	messageBytes = 32 << 10
	rowOverhead  = 24
	// A message that waits for its caller is held as rows, and encoded.
	heldCopies = 2
	// A caller who has not taken a message in slowAfter loses the rest of its page, which is read again later.
	slowAfter = 100 * time.Millisecond
	// Its next page has pageGrowth times the rows of that message, and each full page that it takes makes them as much larger.
	pageGrowth = 4
	// A scan keeps the room of its next message only so long while it waits for a page's, which others may hold while they wait for that room.
	keepRoom = 2 * time.Second
)

var (
	probeSlowScan = probe.New("scan_dropped_page_for_a_slow_reader")
)

// scan is one caller's scan. It holds pages only while the caller keeps up, and is otherwise just a position
// and a timestamp. So scans that nobody reads cost little, and hold up nobody.
type scan struct {
	*service
	rest    span.Span
	options kv.ScanOptions // whose limit counts down, and whose pages are small after its caller has been slow
	pin     *route.Pin
	// answered says that a message has been sent.
	answered, done bool
	pulse          pulse

	send func(*api.ScanResponse) error
	// room is that of the message under way. The scan is held up by one that is not yet sent, or else by one that lacks so many bytes.
	room    *account.Hold
	sent    chan error
	lacking int
}

// scan calls send at least once, unless it fails first.
func (s *service) scan(ctx context.Context, req *api.ScanRequest, send func(*api.ScanResponse) error) error {
	if req.WithCursor {
		return s.scanWithCursor(ctx, req, send)
	}
	id, err := s.db.Router().ParseStamp(req.Stamp, req.AsOf)
	if err != nil {
		return err
	}
	sc := &scan{
		service: s, pin: route.NewPin(id), rest: keys.UserSpan(req.Span.GetFrom(), req.Span.GetTo()), send: s.atRate(ctx, req, send), pulse: newPulse(), room: account.Of(ctx).Hold(account.Answer),
		options: kv.ScanOptions{At: req.AsOf, Limit: int(req.Limit), Reverse: req.Reverse, OfPresent: req.AsOf == 0 || req.OfPresent},
	}
	sc.options.Begun, sc.options.Long = goesOn(req), goesOnAtLength(req)
	sc.options.AnyTime = takesAnyTime(ctx)
	sc.options.FreshRange = !sc.options.AnyTime
	defer sc.room.Release()
	ctx = route.WithPin(ctx, sc.pin)
	return s.admit(func() error {
		for !sc.done {
			if err := sc.sendPages(ctx); err != nil {
				return err
			}
			if err := sc.await(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// goesOn reports whether a request is for the rest of a scan of the present.
func goesOn(req *api.ScanRequest) bool { return req.OfPresent && req.AsOf != 0 }

// goesOnAtLength is goesOn for a request of more rows than a person would page through.
func goesOnAtLength(req *api.ScanRequest) bool {
	const screenful = 100
	return goesOn(req) && (req.Limit == 0 || req.Limit > screenful)
}

// await waits, with no page in hand, for whatever holds the scan up.
func (sc *scan) await(ctx context.Context) (err error) {
	switch {
	case sc.sent != nil:
		err = <-sc.sent
		sc.room.Release()
	case sc.lacking > 0:
		err = sc.room.Wait(ctx, sc.lacking)
	}
	sc.sent, sc.lacking = nil, 0
	return err
}

// offer sends a message, which may be the scan's last, and reports whether it had room and the caller took it at once.
func (sc *scan) offer(ctx context.Context, resp *api.ScanResponse, bytes int, last bool) (taken bool, _ error) {
	if sc.options.Long {
		defer sc.scans.take(ctx)()
	}
	if fits := sc.room.Try(bytes); !fits {
		sc.lacking = bytes
		return false, nil
	}
	sc.room.Send(bytes)
	sc.pass(resp)
	sc.done = sc.done || last
	sent := make(chan error, 1)
	go func() { sent <- sc.send(resp) }()
	select {
	case err := <-sent:
		sc.room.Release()
		return err == nil, err
	case <-time.After(slowAfter):
		probeSlowScan.Hit()
		sc.sent = sent
		return false, nil
	}
}

// sendPages goes on from the scan's position until it is done or held up, or others wait for the budget.
func (sc *scan) sendPages(ctx context.Context) error {
	h := holding{service: sc.service}
	defer h.release()
	giveBack := time.AfterFunc(keepRoom, sc.room.Release)
	err := h.takePages(ctx, sc.options.Long)
	giveBack.Stop()
	if err != nil {
		return err
	}
	for page, err := range sc.db.Pages(ctx, sc.rest, sc.options) {
		if err != nil {
			return err
		}
		sc.options.Long = page.LongToCome || sc.options.Long
		for rows, more := page.Rows, sc.pulse.sends(sc.answered && len(page.Rows) == 0); more; more = len(rows) > 0 {
			resp, size := oneMessage(rows, page.Old)
			rows, resp.ReadTimestamp, resp.Stamp = rows[len(resp.Rows):], page.At, sc.db.Router().Stamp(sc.pin.Run())
			if taken, err := sc.offer(ctx, resp, heldCopies*size, page.Last && len(rows) == 0); !taken {
				sc.options.PageRows = pageGrowth * max(len(resp.Rows), 1)
				return err
			}
		}
		if page.Last || len(page.Rows) == 0 {
			continue
		}
		if len(page.Rows) == sc.options.PageRows {
			sc.options.PageRows *= pageGrowth
			return nil
		}
		if sc.options.Long && !h.turnLong() || !sc.budget.HasRoom(classOfScan(sc.options.Long), admission.Cost{Bytes: 1}) {
			return nil
		}
	}
	sc.done = true
	return nil
}

// pass moves the scan's position past a message.
func (sc *scan) pass(resp *api.ScanResponse) {
	sc.options.At, sc.options.Begun, sc.answered = resp.ReadTimestamp, true, true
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
// It takes all rows of a page that cannot be read again, which is a small one.
func oneMessage(rows []*wire.Row, all bool) (resp *api.ScanResponse, size int) {
	for resp = (&api.ScanResponse{}); len(rows) > 0 && (all || size < messageBytes); rows = rows[1:] {
		row := kv.PublicRow(rows[0])
		row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
		resp.Rows = append(resp.Rows, row)
		size += len(row.Key) + len(row.Value) + rowOverhead
	}
	return resp, size
}
