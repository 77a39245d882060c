package feed

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
)

const (
	// watchPatience is how long a store may be silent before its watches count as ended.
	watchPatience = 4 * watchBeat
	// watchLinger is how long a stream with no watches is kept for the next.
	watchLinger = 5 * time.Second
	// watchRest is how long a store whose stream could not begin is left alone, as one of an earlier release.
	watchRest = time.Second
	// watchRequestBytes is the size from which a request takes no further watch.
	watchRequestBytes = 8 << 10
)

// Waits lets the waits of one program share a stream to each store. Its zero value is ready.
type Waits struct {
	// Reads, if set, bounds how many waits read their versions at once. One write may end thousands, and each then reads a page.
	Reads *pace.Places

	mu      sync.Mutex
	streams map[wire.StoreID]*watchStream
	lastID  uint64
}

// watchStream is guarded by the lock of its Waits.
type watchStream struct {
	// watches is nil once the stream has failed.
	watches map[uint64]*watch
	begin   []*wire.WatchRequest_Watch
	end     []uint64
	unsent  chan struct{}
	used    time.Time
}

type watch struct {
	begun, ended chan struct{}
	cancel       func()
}

// watch returns a watch that is in place at the key's holder, or nil if there can be none now.
func (w *Waits) watch(ctx context.Context, router *route.Router, key []byte) *watch {
	store := router.Cached(key, false).GetHolder()
	if store == 0 {
		return nil
	}
	added := w.add(router, store, key)
	if added == nil {
		return nil
	}
	select {
	case <-added.begun:
		return added
	case <-added.ended:
	case <-ctx.Done():
	}
	added.cancel()
	return nil
}

func (w *Waits) add(router *route.Router, store wire.StoreID, key []byte) *watch {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.streams[store]
	if s == nil {
		if w.streams == nil {
			w.streams = map[wire.StoreID]*watchStream{}
		}
		s = &watchStream{watches: map[uint64]*watch{}, unsent: make(chan struct{}, 1)}
		w.streams[store] = s
		if started := router.Go(func(ctx context.Context) { w.keep(ctx, router, store, s) }); !started {
			s.watches = nil
		}
	}
	if s.watches == nil {
		return nil
	}
	w.lastID++
	id := w.lastID
	s.watches[id] = &watch{begun: make(chan struct{}, 1), ended: make(chan struct{}), cancel: func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if s.watches[id] != nil {
			delete(s.watches, id)
			s.end = append(s.end, id)
			pace.Signal(s.unsent)
		}
	}}
	s.begin, s.used = append(s.begin, &wire.WatchRequest_Watch{Id: id, Key: key}), time.Now()
	pace.Signal(s.unsent)
	return s.watches[id]
}

// keep runs a stream until it fails or is no longer used, and then ends its watches.
func (w *Waits) keep(ctx context.Context, router *route.Router, store wire.StoreID, s *watchStream) {
	answered := w.listen(ctx, router, store, s)
	w.mu.Lock()
	for _, watch := range s.watches {
		close(watch.ended)
	}
	s.watches = nil
	w.mu.Unlock()
	if !answered {
		pace.Sleep(ctx, watchRest)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.streams, store)
}

// listen drops its errors. Whatever they were, the waiters' reads find the holder or the cause.
func (w *Waits) listen(ctx context.Context, router *route.Router, store wire.StoreID, s *watchStream) (answered bool) {
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(watchPatience, cancel)
	defer silence.Stop()
	conn, err := router.Conn(ctx, store)
	if err != nil {
		return false
	}
	stream, err := wire.NewFeedClient(conn).Watch(ctx)
	if err != nil {
		return false
	}
	sending.Go(func() { w.sendAll(ctx, stream, s) })
	for ; ; answered = true {
		resp, err := stream.Recv()
		if err != nil || !w.hear(s, resp) {
			return answered
		}
		silence.Reset(watchPatience)
	}
}

// hear reports whether the stream is still wanted.
func (w *Waits) hear(s *watchStream, resp *wire.WatchResponse) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(s.watches) > 0 {
		s.used = time.Now()
	}
	for _, id := range resp.Begun {
		if watch := s.watches[id]; watch != nil {
			pace.Signal(watch.begun)
		}
	}
	for _, id := range resp.Ended {
		if watch := s.watches[id]; watch != nil {
			close(watch.ended)
			delete(s.watches, id)
		}
	}
	return time.Since(s.used) < watchLinger
}

func (w *Waits) sendAll(ctx context.Context, stream grpc.BidiStreamingClient[wire.WatchRequest, wire.WatchResponse], s *watchStream) {
	for {
		select {
		case <-s.unsent:
		case <-ctx.Done():
			return
		}
		if stream.Send(w.nextRequest(s)) != nil {
			return
		}
	}
}

// nextRequest ends no watch before it has begun.
func (w *Waits) nextRequest(s *watchStream) *wire.WatchRequest {
	const idBytes = 16
	w.mu.Lock()
	defer w.mu.Unlock()
	req, size := &wire.WatchRequest{}, 0
	for ; len(s.begin) > 0 && size < watchRequestBytes; s.begin = s.begin[1:] {
		req.Begin, size = append(req.Begin, s.begin[0]), size+idBytes+len(s.begin[0].Key)
	}
	for ; len(s.end) > 0 && size < watchRequestBytes; s.end = s.end[1:] {
		req.End, size = append(req.End, s.end[0]), size+idBytes
	}
	if len(s.begin)+len(s.end) > 0 {
		pace.Signal(s.unsent)
	}
	return req
}
