package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

var probeSilent = probe.New("transport_connection_went_silent")

const (
	// A lane gives its connection up when a ping has had no answer for this long. TCP would keep it,
	// and after a partition would wait out a back-off as long as the partition itself.
	heartbeatPatience = time.Second
	rangePatience     = 10 * time.Second
	pingEvery         = 500 * time.Millisecond
	// A lane that is known to work still pings, to learn if its store has been superseded.
	provenPingEvery = 10 * time.Second
	// A lane closes its connection after between one and two such periods without use.
	idlePeriod = time.Minute
)

var (
	errSilent = errors.New("the peer stopped answering")
	errIdle   = errors.New("the stream was idle")
)

// lane sends one queue to one peer, connecting whenever there is something to send.
type lane struct {
	t        *Transport
	to       wire.StoreID
	queue    *queue
	patience time.Duration
	// direct lets those who send write to the socket themselves. Heartbeats stay apart from the reactor, so that no load delays them.
	direct bool
	// idle has the session's writer while nobody is using it.
	idle chan *writer
	// onSilence, if set, is called when this lane goes silent.
	onSilence func()
	current   atomic.Pointer[session]
	// proven is when the peer last answered a heartbeat that went by this lane, which is as good as a ping.
	proven atomic.Pointer[time.Time]
}

func (t *Transport) newLane(to wire.StoreID, patience time.Duration) *lane {
	return &lane{t: t, to: to, patience: patience, queue: newQueue(t.cfg.Limits), idle: make(chan *writer, 1)}
}

func (l *lane) run() {
	ctx := l.t.ctx
	for receive(ctx, l.t.started) && receive(ctx, l.queue.filled) {
		s, err := l.t.connect(ctx, l.to, rpc.PeerMessages)
		if err != nil {
			l.queue.discard()
		} else {
			pace.Signal(l.queue.filled)
			err = l.serve(s)
		}
		if err != nil && ctx.Err() == nil {
			l.t.cfg.Logger.Debug("no stream to peer", "node", wire.NodeOf(l.to), "error", err)
		}
	}
}

// receive waits for c, and reports false if ctx ends first.
func receive(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// serve uses a session until it fails or falls idle.
func (l *lane) serve(s *session) error {
	l.current.Store(s)
	if l.direct {
		s.Join(l.t.cfg.Reactor)
	}
	watch := newWatch(l.patience, func() { l.wentSilent(s) })
	var helpers sync.WaitGroup
	helpers.Go(func() {
		for {
			if err := s.awaitAck(); err != nil {
				s.cancel(err)
				return
			}
			watch.answered()
		}
	})
	w := &writer{session: s, watch: watch}
	helpers.Go(func() { closeWhenIdle(s, &w.used) })
	err := l.pump(w)
	s.close()
	helpers.Wait()
	watch.timer.Stop()
	return err
}

func (l *lane) wentSilent(s *session) {
	probeSilent.Hit()
	s.cancel(errSilent)
	if l.onSilence != nil {
		l.onSilence()
	}
}

// writer is the right to send on a lane's session.
type writer struct {
	*session
	watch *watch
	batch wire.PeerBatch
	used  atomic.Bool
	// congested says that the socket has not taken all of the last batch.
	congested bool
}

// next returns the lane's next batch, or nil.
func (l *lane) next(w *writer) *rpc.Frame {
	f := l.queue.take(&w.batch)
	if f == nil {
		return nil
	}
	w.used.Store(true)
	w.batch.Ping = w.watch.pingDue(l.proven.Load())
	f.Append(&w.batch, l.t.stamp(&w.batch).SizeVT())
	return f
}

// flush sends a batch if that takes no waiting, and leaves the rest to the pump.
func (l *lane) flush() {
	select {
	case w := <-l.idle:
		if !w.congested {
			if f := l.next(w); f != nil {
				whole, err := w.Offer(f)
				if w.congested = !whole; err != nil {
					w.cancel(err)
				}
			}
		}
		if w.congested {
			pace.Signal(l.queue.filled)
		}
		l.idle <- w
	default:
		pace.Signal(l.queue.filled)
	}
}

// pump sends what flush has not, until the session ends. It then keeps the writer.
func (l *lane) pump(w *writer) error {
	for {
		l.idle <- w
		open := receive(w.ctx, l.queue.filled)
		<-l.idle
		if !open {
			return context.Cause(w.ctx)
		}
		if err := w.Drain(); err != nil {
			return err
		}
		w.congested = false
		if f := l.next(w); f != nil {
			if err := w.SendFrame(f); err != nil {
				return err
			}
		}
	}
}

func closeWhenIdle(s *session, used *atomic.Bool) {
	for {
		select {
		case <-time.After(idlePeriod):
			if !used.Swap(false) {
				s.cancel(errIdle)
			}
		case <-s.ctx.Done():
			return
		}
	}
}

// watch notices a ping that goes unanswered. At most one is outstanding.
type watch struct {
	patience time.Duration
	timer    *time.Timer
	lastPing time.Time
	waiting  atomic.Bool
}

func newWatch(patience time.Duration, silent func()) *watch {
	w := &watch{patience: patience, timer: time.AfterFunc(patience, silent)}
	w.timer.Stop()
	return w
}

// pingDue reports whether the next batch should be a ping and, if so, starts to wait for its answer.
func (w *watch) pingDue(proven *time.Time) bool {
	every := pingEvery
	if proven != nil && time.Since(*proven) < pingEvery {
		every = provenPingEvery
	}
	if w.waiting.Load() || time.Since(w.lastPing) < every {
		return false
	}
	w.lastPing = time.Now()
	w.waiting.Store(true)
	w.timer.Reset(w.patience)
	return true
}

func (w *watch) answered() {
	w.timer.Stop()
	w.waiting.Store(false)
}
