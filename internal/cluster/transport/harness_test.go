package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// world is a network in memory, for tests on simulated time. A node's address is its number.
type world struct {
	t         *testing.T
	listeners sync.Map
	// cut loses packets. A connection that meets a cut stays silent for good, which is the worst that
	// TCP's back-off can do.
	cut atomic.Bool
}

type cuttable struct {
	net.Conn
	w      *world
	silent atomic.Bool
}

func (c *cuttable) Write(p []byte) (int, error) {
	if c.w.cut.Load() || c.silent.Load() {
		c.silent.Store(true)
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (w *world) dial(ctx context.Context, address string) (net.Conn, error) {
	if w.cut.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	listener, ok := w.listeners.Load(address)
	if !ok {
		return nil, errors.New("connection refused")
	}
	conn, far := net.Pipe()
	listener.(*rpc.Listener).Hand(far)
	return &cuttable{Conn: conn, w: w}, nil
}

// end is a transport with everything around it faked.
type end struct {
	*Transport
	stop func()

	position, admittedPosition atomic.Uint64
	echoed                     atomic.Uint64
	supersedes                 atomic.Uint32
	busy                       atomic.Bool
	unchecked, toldSuperseded  atomic.Bool
	heartbeats, batches        atomic.Int64
	messages                   chan *wire.RangeMessage
	snapshot                   func(io.Reader) error
	// served counts the appends whose entries were fetched from here. Each takes fetchTime.
	served, fetchTime atomic.Int64
	// has is the last index that needs no fetch.
	has atomic.Uint64
}

func addressOf(store wire.StoreID) string { return strconv.Itoa(int(wire.NodeOf(store))) }

func (e *end) Address(store wire.StoreID) (string, bool) { return addressOf(store), true }
func (e *end) Superseded(store wire.StoreID) bool        { return e.supersedes.Load() == store }
func (e *end) Incarnation() uint64                       { return 7 }
func (e *end) Receive(wire.StoreID, *wire.Heartbeat)     { e.heartbeats.Add(1) }

func (e *end) Echo(wire.StoreID) *wire.LogPosition {
	return &wire.LogPosition{Incarnation: 7, Position: e.admittedPosition.Load()}
}

func (e *end) HeedEcho(_ wire.StoreID, echo *wire.LogPosition) { e.echoed.Store(echo.Position) }

func (e *end) Admit(_ wire.StoreID, incarnation, position uint64) bool {
	e.admittedPosition.Store(position)
	return incarnation == 7 && !e.unchecked.Load()
}

func (e *end) Deliver(_ wire.StoreID, messages []*wire.RangeMessage) {
	e.batches.Add(1)
	for _, m := range messages {
		select {
		case e.messages <- m:
		case <-e.ctx.Done():
		}
	}
}

func (e *end) Entries(m *wire.RangeMessage) (entries []*wire.Entry, _ error) {
	if !pace.Sleep(e.ctx, time.Duration(e.fetchTime.Load())) {
		return nil, e.ctx.Err()
	}
	e.served.Add(1)
	for index := m.Index + 1; index <= m.Withheld.LastIndex; index++ {
		entries = append(entries, &wire.Entry{Index: index, Data: bytes.Repeat([]byte{byte(index)}, largeBytes)})
	}
	return entries, nil
}

func (e *end) Substitute(_ context.Context, m *wire.RangeMessage) *wire.RangeMessage {
	if m.Withheld.LastIndex > e.has.Load() {
		return nil
	}
	return &wire.RangeMessage{Range: m.Range, Index: m.Withheld.LastIndex}
}

func (e *end) AwaitLogged(context.Context, uint64) {}

func (e *end) ReceiveSnapshot(_ context.Context, _ wire.StoreID, _ *wire.SnapshotHeader, body io.Reader) error {
	return e.snapshot(body)
}

func (w *world) start(store wire.StoreID, options ...func(*Config)) *end {
	e := &end{messages: make(chan *wire.RangeMessage, 2000)}
	cfg := Config{
		Cluster: 1, Self: store, Members: e, Clock: hlc.NewClock(time.Now), Position: e.position.Load,
		RPC:          rpc.Options{Dial: w.dial},
		Superseded:   func() { e.toldSuperseded.Store(true) },
		Admission:    admission.NewController(admission.Cost{}),
		Logger:       slog.New(slog.DiscardHandler),
		FlushTrouble: func() error { return nil },
	}
	for _, option := range options {
		option(&cfg)
	}
	e.Transport = New(cfg)
	server, listener := rpc.NewServer(rpc.Options{}), rpc.NewListener(&net.TCPAddr{})
	e.Start(server, e, e, e.busy.Load)
	w.listeners.Store(addressOf(store), listener)
	go func() { _ = server.Serve(listener) }()
	e.stop = func() {
		e.Close()
		server.Stop()
	}
	w.t.Cleanup(e.stop)
	return e
}

// chatter sends a heartbeat and a message as often as liveness does, for a period.
func (e *end) chatter(to wire.StoreID, period time.Duration) {
	for began := time.Now(); time.Since(began) < period; time.Sleep(250 * time.Millisecond) {
		e.SendHeartbeat(to, &wire.Heartbeat{})
		e.Send(to, &wire.RangeMessage{})
	}
}

func (e *end) drain() (n int) {
	for ; len(e.messages) > 0; n++ {
		<-e.messages
	}
	return n
}

func bulk(bytes int) *wire.RangeMessage {
	return &wire.RangeMessage{Entries: []*wire.Entry{{Data: make([]byte, bytes)}}}
}
