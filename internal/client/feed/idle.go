package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route"
)

// idlePatience is how long a store may take to name its idle keys, before its ranges are asked one by one.
const idlePatience = hlc.MaxOffset + 50*time.Millisecond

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
	used   bool
}

func newIdleWatch(ctx context.Context, router *route.Router, s span.Span) *idleWatch {
	return &idleWatch{ctx: ctx, router: router, span: s, stores: map[wire.StoreID]*idleStream{}, all: steps{}}
}

// changed returns the keys that may have a version in (since, until]. If a store answered on a new stream, it may have restarted.
func (w *idleWatch) changed(since, until hlc.Timestamp) (_ span.Set, newStream bool) {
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
			continue
		}
		newStream, s.used = newStream || !s.used, true
		for _, step := range s.answer.GetSteps() {
			s.steps.add(string(step.Key), step.Add)
			w.all.add(string(step.Key), step.Add)
		}
	}
	return w.all.gaps(w.span), newStream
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
		n--
		if n < 0 {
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
