package feed

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
)

// idlePatience is how long a store may take to name its idle keys, before its ranges are asked one by one.
const idlePatience = hlc.MaxOffset + 50*time.Millisecond

// tablePatience is how long a node may take at first to use the cluster's own tables, before another is asked.
const tablePatience = time.Second

// countEvery is how often a feed of few ranges looks whether they have become many.
const countEvery = 10 * time.Second

// steps gives each key a count: the sum of the entries at and before it. Spans that touch cancel each other's
// entries, so the spans of all stores together take room only where they leave a gap.
type steps map[string]int32

func (s steps) add(key string, n int32) {
	if s[key] += n; s[key] == 0 {
		delete(s, key)
	}
}

func (s steps) subtract(other steps) {
	for key, n := range other {
		s.add(key, -n)
	}
}

// gaps returns the keys of within whose count is zero.
func (s steps) gaps(within span.Span) span.Set {
	var counted span.Set
	var count int32
	bounds := slices.Sorted(maps.Keys(s))
	for i, key := range bounds[:max(len(bounds)-1, 0)] {
		if count += s[key]; count > 0 {
			counted = append(counted, span.Span{Start: []byte(key), End: []byte(bounds[i+1])})
		}
	}
	return span.NewSet(counted...).Gaps(within)
}

// Server implements wire.FeedServer.
type Server struct {
	wire.UnimplementedFeedServer
	// Find returns the keys of a span that the store serves, that have no version in (since, until], and
	// that now count as read at until.
	Find func(ctx context.Context, s span.Span, since, until hlc.Timestamp) span.Set
	// Outage, if set, says whether the store was running at a time.
	Outage func(hlc.Timestamp) *wire.Outage
	// DB reaches the cluster's own tables.
	DB *kv.DB
	// Admitted reports whether some range counts on this run of the store, and Lacks whether its disk has lost a position.
	Admitted func() bool
	Lacks    func([]*wire.LogPosition) bool
	// Forked reports whether two lists of a store's runs cannot be from one history of its disk.
	Forked func(a, b []*wire.LogPosition) bool
	// Runs returns what gossip has told of a store's.
	Runs func(wire.StoreID) []*wire.LogPosition
	// KeepsReceipts reports whether all nodes can. History returns the setting.
	KeepsReceipts func(context.Context) (bool, error)
	History       func() time.Duration

	// swept is when the node last deleted old receipts.
	swept atomic.Pointer[time.Time]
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
		now := make(steps, len(last))
		for _, idle := range s.Find(stream.Context(), span.Span{Start: req.Key, End: req.End}, req.Since, req.Until) {
			now.add(string(idle.Start), 1)
			now.add(string(idle.End), -1)
		}
		resp := &wire.IdleResponse{}
		if req.Position != 0 && s.Outage != nil {
			resp.Outage = s.Outage(req.Position)
		}
		resp.Unadmitted = len(req.Reached) > 0 && !s.Admitted()
		resp.Lacks = slices.ContainsFunc(req.Reached, func(r *wire.Reached) bool {
			return s.Lacks([]*wire.LogPosition{{Incarnation: r.Incarnation, Position: r.Position}})
		})
		if req.Receipts != nil {
			if resp.Receipts, err = s.receipts(stream.Context(), req.Receipts); err != nil {
				return err
			}
		}
		if resp.Lacked, err = s.lacked(stream.Context(), req.Absent); err != nil {
			return err
		}
		if req.Recorded {
			if resp.Recorded, err = recordedAt(stream.Context(), s.DB, req.Position); err != nil {
				return err
			}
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

// idleWatch asks every store for its idle keys. It only saves requests: whatever no store names is exported.
type idleWatch struct {
	ctx    context.Context
	router *route.Router
	span   span.Span
	stores map[wire.StoreID]*idleStream
	// all is the sum of the stores' steps.
	all     steps
	counted time.Time
}

type idleStream struct {
	ctx    context.Context
	close  context.CancelFunc
	stream grpc.BidiStreamingClient[wire.IdleRequest, wire.IdleResponse]
	steps  steps
	// answer is the latest, or nil if there was none.
	answer *wire.IdleResponse
}

func newIdleWatch(ctx context.Context, router *route.Router, s span.Span) *idleWatch {
	return &idleWatch{ctx: ctx, router: router, span: s, stores: map[wire.StoreID]*idleStream{}, all: steps{}}
}

// changed returns the keys that may have a version in (since, until].
func (w *idleWatch) changed(since, until hlc.Timestamp) span.Set {
	if stores := w.router.Stores(); len(w.stores) > 0 || w.hasMoreRanges(len(stores)) {
		for _, id := range stores {
			if w.stores[id] == nil {
				ctx, cancel := context.WithCancel(w.ctx)
				w.stores[id] = &idleStream{ctx: ctx, close: cancel, steps: steps{}}
			}
		}
	}
	req := &wire.IdleRequest{Key: w.span.Start, End: w.span.End, Since: since, Until: until}
	var asking sync.WaitGroup
	for id, s := range w.stores {
		asking.Go(func() { s.answer = s.ask(w.router, id, req, idlePatience) })
	}
	asking.Wait()
	for id, s := range w.stores {
		if s.answer == nil {
			s.close()
			w.all.subtract(s.steps)
			delete(w.stores, id)
		}
		for _, step := range s.answer.GetSteps() {
			s.steps.add(string(step.Key), step.Add)
			w.all.add(string(step.Key), step.Add)
		}
	}
	return w.all.gaps(w.span)
}

// hasMoreRanges reports whether the span is found to have more than n ranges. It seldom looks.
func (w *idleWatch) hasMoreRanges(n int) bool {
	if time.Since(w.counted) < countEvery {
		return false
	}
	w.counted = time.Now()
	ctx, cancel := context.WithTimeout(w.ctx, idlePatience)
	defer cancel()
	for _, err := range w.router.Ranges(ctx, w.span) {
		if n--; n < 0 {
			return err == nil
		}
	}
	return false
}

func (s *idleStream) ask(router *route.Router, id wire.StoreID, req *wire.IdleRequest, patience time.Duration) *wire.IdleResponse {
	defer time.AfterFunc(patience, s.close).Stop()
	if s.stream == nil {
		conn, err := router.Conn(s.ctx, id)
		if err != nil {
			return nil
		}
		if s.stream, err = wire.NewFeedClient(conn).Idle(s.ctx); err != nil {
			return nil
		}
	}
	if s.stream.Send(req) != nil {
		return nil
	}
	resp, _ := s.stream.Recv() // Any failure only costs requests.
	return resp
}

// askOnce returns a store's answer, or nil. Silence counts in a check, so it allows for the distance, and for more as the tries go on.
func (f *reader) askOnce(ctx context.Context, id wire.StoreID, req *wire.IdleRequest, try int) *wire.IdleResponse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := idlePatience + 3*min(time.Duration(f.trip.Load()), time.Second)
	return (&idleStream{ctx: ctx, close: cancel}).ask(f.router, id, req, patience<<min(try/outageTries, 3))
}

// askAny has some node answer a request that needs the cluster's own tables. It keeps to one node until that fails, and
// gives the nodes more time as long as all do.
func (f *reader) askAny(ctx context.Context, req *wire.IdleRequest) (_ *wire.IdleResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, tablePatience<<min(f.failures/3, 4))
	defer func() {
		if cancel(); err != nil {
			f.failures++
		} else {
			f.failures = 0
		}
	}()
	node := f.round.Same
	if f.failures > 0 {
		node = f.round.Next
	}
	conn, err := node(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := wire.NewFeedClient(conn).Idle(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(req) // Recv has the reason for a failure.
	return stream.Recv()
}
