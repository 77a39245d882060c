package gateway

import (
	"bufio"
	"cmp"
	"context"
	"net/http"
	"strconv"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// feedAhead bounds the pages that a feed holds.
	feedAhead = 16
	// A feed's pages fill up while it waits for its caller. The one in hand is also there as versions, and encoded.
	feedBytes = (feedAhead + 8) * feed.PageBytes
)

var (
	errNeedsFeed = api.Errorf(api.Code_INVALID, "Changes takes no cursor and no part, since a node of an earlier release would ignore them; call Feed")
	errNoStart   = api.Errorf(api.Code_INVALID, "Feed needs a cursor or since; Now gives the present")
)

func (s *service) Changes(req *api.ChangesRequest, stream grpc.ServerStreamingServer[api.ChangesResponse]) error {
	if req.Cursor != "" || req.Part != 0 || req.Parts != 0 {
		return errNeedsFeed
	}
	return s.changes(stream.Context(), req, rpc.Writing[*api.ChangesResponse](stream))
}

func (s *service) Feed(req *api.ChangesRequest, stream grpc.ServerStreamingServer[api.ChangesResponse]) error {
	if req.Cursor == "" && req.Since == 0 {
		return errNoStart
	}
	return s.changes(stream.Context(), req, rpc.Writing[*api.ChangesResponse](stream))
}

func (s *service) changes(ctx context.Context, req *api.ChangesRequest, send func(*api.ChangesResponse) error) error {
	return s.feeds.run(ctx, auth.CallerOf(ctx).Name, func(ctx context.Context) error {
		return s.admit(func() error { return s.sendChanges(ctx, req, send) })
	})
}

func (s *service) sendChanges(ctx context.Context, req *api.ChangesRequest, send func(*api.ChangesResponse) error) error {
	out := &feedSender{ctx: ctx, deliver: send, room: account.Of(ctx).Hold(account.Answer)}
	defer out.room.Release()
	options := feed.Options{
		Span: keys.UserSpan(req.Span.GetFrom(), req.Span.GetTo()), Since: req.Since, Until: req.Until, Follow: req.Follow,
		Stamp: req.Stamp, Unproven: req.Unproven, Relative: req.Relative, Resolving: req.Resolving, Cursor: req.Cursor,
		Part: rows.Part{Index: req.Part, Of: req.Parts}, Ahead: feedAhead, Room: out.reserve,
	}
	pulse := newPulse()
	for batch, err := range feed.Read(ctx, s.db, options) {
		if err != nil {
			return err
		}
		if !pulse.sends(len(batch.Versions) == 0 && batch.Resolved == 0) {
			continue
		}
		resp := &api.ChangesResponse{Resolved: batch.Resolved, Cursor: batch.Cursor}
		if req.Until == 0 {
			resp.Resolving = batch.Resolving
		}
		for _, v := range batch.Versions {
			resp.Versions = append(resp.Versions, feed.PublicVersion(v))
		}
		if err := out.send(resp); err != nil {
			return err
		}
	}
	return nil
}

// sendCharged has what a stream holds on its account until the caller has taken a message.
func sendCharged[M any](ctx context.Context, bytes int, send func(M) error, message M) error {
	hold := account.Of(ctx).Hold(account.Answer)
	defer hold.Release()
	hold.Send(bytes)
	return send(message)
}

// httpChanges streams a version or a resolved time a line, and ends as a scan does.
func (h *holding) httpChanges(w http.ResponseWriter, r *http.Request) error {
	req, err := readBrief(h, r, apijson.ReadChanges)
	if err != nil {
		return err
	}
	conn, out, started := http.NewResponseController(w), bufio.NewWriterSize(w, 64<<10), false
	err = h.changes(r.Context(), req, func(resp *api.ChangesResponse) error {
		if !started {
			started = true
			w.Header().Set("Content-Type", "application/x-ndjson")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			if req.Since != 0 {
				w.Header().Set("Waybill-Since", strconv.FormatUint(req.Since, 10))
			}
			if req.Until != 0 {
				w.Header().Set("Waybill-Until", strconv.FormatUint(req.Until, 10))
			}
		}
		writeChanges(out, resp, req.Cursor != "" || req.Parts != 0)
		if err := out.Flush(); err != nil {
			return err
		}
		return conn.Flush()
	})
	if !started {
		return err
	}
	endStream(r.Context(), w, err)
	return nil
}

// writeChanges leaves any error for Flush. A caller that has not shown that it knows of cursors would take a line
// with only a cursor for a version, so it gets that on the line of the version before.
func writeChanges(out *bufio.Writer, resp *api.ChangesResponse, knowsCursors bool) {
	for i, v := range resp.Versions {
		line := apijson.Change(v)
		if i == 0 && resp.Resolving != 0 {
			line = line.Time("resolving", resp.Resolving)
		}
		if i == len(resp.Versions)-1 && resp.Cursor != "" && !knowsCursors {
			line = line.With("cursor", resp.Cursor)
		}
		_ = apijson.Write(out, line)
	}
	switch {
	case resp.Resolved != 0:
		_ = apijson.Write(out, apijson.Resolved(resp.Resolved, resp.Cursor))
	case resp.Cursor != "" && knowsCursors:
		_ = apijson.Write(out, apijson.Cursor(resp.Cursor))
	case len(resp.Versions) == 0:
		writePulse(out)
	}
}

// scanWithCursor takes the cursor before the rows, and sends it after them.
func (s *service) scanWithCursor(ctx context.Context, req *api.ScanRequest, send func(*api.ScanResponse) error) error {
	sendSmall := func(resp *api.ScanResponse) error {
		return sendCharged(ctx, resp.SizeVT(), send, resp)
	}
	router := s.db.Router()
	id, err := router.ParseStamp(req.Stamp, req.AsOf)
	if err != nil {
		return err
	}
	id = cmp.Or(id, router.Run()) // The time is handed out before the cursor is whole, so it cannot be taken again in another run.
	pulse, last := newPulse(), &api.ScanResponse{Stamp: router.Stamp(id)}
	alive := func(at hlc.Timestamp) error {
		if !pulse.sends(true) {
			return nil
		}
		return sendSmall(&api.ScanResponse{ReadTimestamp: at, Stamp: last.Stamp})
	}
	err = s.admit(func() (err error) {
		ctx := route.WithPin(ctx, route.NewPin(id))
		last.ReadTimestamp, last.Cursor, err = feed.CursorAt(ctx, s.db, keys.UserSpan(req.Span.GetFrom(), req.Span.GetTo()), req.AsOf, alive)
		return err
	})
	if err != nil {
		return err
	}
	plain := req.CloneVT()
	plain.AsOf, plain.WithCursor, plain.OfPresent = last.ReadTimestamp, false, req.AsOf == 0 || req.OfPresent
	if err := s.scan(ctx, plain, send); err != nil {
		return err
	}
	return sendSmall(last)
}
