package storetest

import (
	"bytes"
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Filter sees each range message, and returns false to drop it. A snapshot shows as a message with
// only its range set and the type Snapshot.
type Filter func(from, to wire.StoreID, m *wire.RangeMessage) bool

// Snapshot is the Raft message type that stands for a snapshot in a Filter.
const Snapshot = 7

// SetFilter replaces the filter. A nil one passes everything.
func (c *Cluster) SetFilter(f Filter) { c.filter.Store(&f) }

func (c *Cluster) passes(from, to wire.StoreID, m *wire.RangeMessage) bool {
	f := c.filter.Load()
	return f == nil || *f == nil || (*f)(from, to, m)
}

// HeartbeatFilter sees each heartbeat, and returns false to drop it.
type HeartbeatFilter func(from, to wire.StoreID, h *wire.Heartbeat) bool

// SetHeartbeatFilter replaces the filter of heartbeats.
func (c *Cluster) SetHeartbeatFilter(f HeartbeatFilter) { c.heartbeatFilter.Store(&f) }

// Delay makes every message that is sent from now on take this long.
func (c *Cluster) Delay(d time.Duration) { c.delay.Store(int64(d)) }

// Lag makes range messages, but not heartbeats, take so much longer to reach a store.
func (c *Cluster) Lag(id wire.StoreID, by time.Duration) { c.node(id).lag.Store(int64(by)) }

// Mute drops the heartbeats and range messages of one store to another, or lets them pass again. Calls are not affected.
func (c *Cluster) Mute(from, to wire.StoreID, muted bool) {
	c.muted.Store([2]wire.StoreID{from, to}, muted)
}

// network is one process's view of the others.
type network struct {
	cluster *Cluster
	node    *node
	process *process
}

func (n network) reach(to wire.StoreID) *process {
	other := n.cluster.node(to)
	switch own, theirs := n.node.beside.Load(), other.beside.Load(); {
	case own != nil && own.id == to:
		other = own
	case n.node != n.cluster.node(n.node.id), theirs != nil && theirs.id == n.node.id:
		return nil
	}
	if n.ended() || n.cluster.parted(n.node.id, to) {
		return nil
	}
	return other.running.Load()
}

func (n network) ended() bool {
	return n.node.running.Load() != n.process && !n.process.stopping.Load()
}

func (n network) deliver(to wire.StoreID, receive func(p *process, admitted bool)) {
	p := n.reach(to)
	if muted, _ := n.cluster.muted.Load([2]wire.StoreID{n.node.id, to}); p == nil || muted == true {
		return
	}
	position, due := n.process.log.Position(), time.Now().Add(time.Duration(n.cluster.delay.Load()))
	select {
	case p.inbox <- func() {
		time.Sleep(time.Until(due))
		receive(p, p.live.Admit(n.node.id, n.process.live.Incarnation(), position))
	}:
	default:
	}
}

func (n network) heartbeat(to wire.StoreID, h *wire.Heartbeat) {
	h = h.CloneVT()
	if f := n.cluster.heartbeatFilter.Load(); f != nil && *f != nil && !(*f)(n.node.id, to, h) {
		return
	}
	n.deliver(to, func(p *process, _ bool) { p.live.Receive(n.node.id, h) })
}

func (n network) Queue(to wire.StoreID, messages ...*wire.RangeMessage) { n.Send(to, messages...) }

func (n network) Send(to wire.StoreID, messages ...*wire.RangeMessage) {
	for _, m := range messages {
		m, receiver := m.CloneVT(), n.cluster.node(to)
		if receiver.throttle.each.Load() > 0 && m.Kind != wire.RangeMessage_PERMIT {
			n.sendThrottled(receiver, m)
		} else if lag := receiver.lag.Load(); lag > 0 {
			time.AfterFunc(time.Duration(lag), func() { n.send(to, m) })
		} else {
			n.send(to, m)
		}
	}
}

func (n network) send(to wire.StoreID, m *wire.RangeMessage) {
	if n.cluster.passes(n.node.id, to, m) {
		n.deliver(to, func(p *process, admitted bool) {
			if admitted {
				p.store.Deliver(n.node.id, []*wire.RangeMessage{m})
			}
		})
	}
}

func (n network) SendSnapshot(ctx context.Context, to wire.StoreID, write wire.SnapshotSource) error {
	var h *wire.SnapshotHeader
	var body bytes.Buffer
	if err := write(func(header *wire.SnapshotHeader) error { h = header; return nil }, &body); err != nil {
		return err
	}
	p := n.reach(to)
	if p == nil || !n.cluster.passes(n.node.id, to, &wire.RangeMessage{Range: h.Range.Id, Type: Snapshot}) {
		return api.Errorf(api.Code_UNAVAILABLE, "store %d cannot be reached", to)
	}
	return p.store.ReceiveSnapshot(ctx, n.node.id, h.CloneVT(), &body)
}

// Asks counts the requests that a store has made of its own accord.
func (c *Cluster) Asks(id wire.StoreID) int64 { return c.node(id).asks.Load() }

// LagAnswers makes the answers to those requests take so long to reach it.
func (c *Cluster) LagAnswers(id wire.StoreID, by time.Duration) {
	c.node(id).answerLag.Store(int64(by))
}

func (n network) Do(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	n.node.asks.Add(1)
	defer time.Sleep(time.Duration(n.node.answerLag.Load()))
	return n.cluster.do(ctx, req, func(to wire.StoreID) bool { return to == n.node.id || n.reach(to) != nil })
}
