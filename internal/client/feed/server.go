package feed

import (
	"context"
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/cursor"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// Server implements wire.FeedServer.
type Server struct {
	wire.UnimplementedFeedServer
	// Find returns the keys of a span that the store serves, that have no version in (since, until], and
	// that now count as read at until.
	Find func(ctx context.Context, s span.Span, since, until hlc.Timestamp) span.Set
	// WatchKey calls ended, which must not block, once a key may have changed. It returns nil if the store does not serve the key.
	WatchKey func(key []byte, ended func()) (cancel func())
	// Serving fails while the store may serve no keys.
	Serving func() error
	// Incarnation names this run of the store. Admitted reports whether some range counts on it, and Lacks whether its disk has lost a position.
	Incarnation func() uint64
	Admitted    func() bool
	Lacks       func([]*wire.LogPosition) bool
	// Run returns the cluster's run.
	Run func() run.Run
	// Recorded answers for other stores, from the cluster's own tables.
	Recorded func(context.Context, []*wire.Reached) (lacked, healed []wire.StoreID, _ error)
}

// Idle implements wire.FeedServer.
func (s *Server) Idle(stream grpc.BidiStreamingServer[wire.IdleRequest, wire.IdleResponse]) error {
	for last := (steps{}); ; {
		req, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		resp, err := s.answerCheck(stream.Context(), req)
		if err != nil {
			return err
		}
		now := make(steps, len(last))
		for _, idle := range s.find(stream.Context(), req) {
			now.add(string(idle.Start), 1)
			now.add(string(idle.End), -1)
		}
		last.subtract(now)
		for key, n := range last {
			resp.Steps = append(resp.Steps, &wire.IdleResponse_Step{Key: []byte(key), Add: -n})
		}
		if err := stream.Send(resp); err != nil {
			return err
		}
		last = now
	}
}

// find names no key as idle to a caller that may not read all that it asks about. That only costs it requests.
func (s *Server) find(ctx context.Context, req *wire.IdleRequest) span.Set {
	asked, caller := span.Span{Start: req.Key, End: req.End}, auth.CallerOf(ctx)
	if caller.Remit != nil && (len(asked.Start) == 0 || asked.Empty() || caller.May(auth.Read, asked) != nil) {
		return nil
	}
	return s.Find(ctx, asked, req.Since, req.Until)
}

// answerCheck answers what a request asks about lost history.
func (s *Server) answerCheck(ctx context.Context, req *wire.IdleRequest) (resp *wire.IdleResponse, err error) {
	resp = &wire.IdleResponse{}
	switch {
	case len(req.Reached)+len(req.Unconfirmed) > cursor.MostRuns:
		err = api.Errorf(api.Code_INVALID, "ask about %d logs at most", cursor.MostRuns)
	case len(req.Reached) > 0:
		resp.Incarnation, resp.Unadmitted = s.Incarnation(), !s.Admitted()
		resp.Lacks = slices.ContainsFunc(req.Reached, func(r *wire.Reached) bool {
			return s.Lacks([]*wire.LogPosition{{Incarnation: r.Incarnation, Position: r.Position}})
		})
	case len(req.Unconfirmed) > 0:
		resp.Lacked, resp.Healed, err = s.Recorded(ctx, req.Unconfirmed)
	case req.RunningAt != 0:
		err = s.tellRunning(req.RunningAt, resp)
	case req.PositionRecords != nil:
		resp.PositionRecords = &wire.PositionRecordsResponse{Expired: true}
	}
	return resp, err
}

// tellRunning answers a holder before protocol 7, which refuses a bare time if most stores were down then. The answer has it
// refuse what this node would.
func (s *Server) tellRunning(at hlc.Timestamp, resp *wire.IdleResponse) error {
	present := s.Run()
	if present.ID == 0 {
		return run.ErrNone
	}
	resp.During = &wire.Period{From: present.Began, Until: hlc.Max}
	if at < present.Began {
		resp.WasDown, resp.During = true, &wire.Period{Until: present.Began - 1}
	}
	return nil
}
