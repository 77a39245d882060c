package feed

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
)

const (
	// watchBeat is how often a store with nothing to say shows that its watches stand.
	watchBeat = 400 * time.Millisecond
	// watchBytes is what a watch holds of the store's memory, besides its key.
	watchBytes = 512
)

// Watch implements wire.FeedServer.
func (s *Server) Watch(stream grpc.BidiStreamingServer[wire.WatchRequest, wire.WatchResponse]) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	requests := make(chan *wire.WatchRequest)
	go func() {
		for {
			req, err := stream.Recv()
			if err != nil || !send(ctx, requests, req) {
				end(err)
				return
			}
		}
	}()
	w := &servedWatches{Server: s, open: map[uint64]func(){}, news: make(chan struct{}, 1)}
	defer func() {
		for id := range w.open {
			w.drop(id)
		}
	}()
	beat := time.NewTicker(watchBeat)
	defer beat.Stop()
	for {
		resp := &wire.WatchResponse{}
		select {
		case req := <-requests:
			w.take(ctx, req, resp)
			if len(req.Begin) == 0 {
				continue
			}
		case <-w.news:
		case <-beat.C:
			// A store that is cut off may not hear that its leases have gone.
			if err := s.Serving(); err != nil {
				return err
			}
		case <-ctx.Done():
			if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
				return err
			}
			return nil
		}
		resp.Ended = append(resp.Ended, w.collect()...)
		if err := stream.Send(resp); err != nil {
			return err
		}
	}
}

// servedWatches are those of one stream.
type servedWatches struct {
	*Server
	// open has what cancels each.
	open map[uint64]func()
	news chan struct{}

	mu    sync.Mutex
	ended []uint64
}

func (w *servedWatches) take(ctx context.Context, req *wire.WatchRequest, resp *wire.WatchResponse) {
	for _, watch := range req.Begin {
		w.drop(watch.Id)
		if w.begin(ctx, watch.Id, watch.Key) {
			resp.Begun = append(resp.Begun, watch.Id)
		} else {
			resp.Ended = append(resp.Ended, watch.Id)
		}
	}
	for _, id := range req.End {
		w.drop(id)
	}
}

// begin refuses a key that the caller may not read, since the time of a write tells of it too.
func (w *servedWatches) begin(ctx context.Context, id uint64, key []byte) bool {
	if !keys.Users.Contains(key) || auth.CallerOf(ctx).May(auth.Read, span.Span{Start: key}) != nil {
		return false
	}
	room := account.Of(ctx).Hold(account.Call)
	if fits := room.Try(watchBytes + len(key)); !fits {
		return false
	}
	cancel := w.WatchKey(key, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.ended = append(w.ended, id)
		pace.Signal(w.news)
	})
	if cancel == nil {
		room.Release()
		return false
	}
	w.open[id] = func() {
		cancel()
		room.Release()
	}
	return true
}

// collect drops the watches that holders have ended, and returns them.
func (w *servedWatches) collect() []uint64 {
	w.mu.Lock()
	ended := w.ended
	w.ended = nil
	w.mu.Unlock()
	for _, id := range ended {
		w.drop(id)
	}
	return ended
}

func (w *servedWatches) drop(id uint64) {
	if cancel := w.open[id]; cancel != nil {
		cancel()
		delete(w.open, id)
	}
}
