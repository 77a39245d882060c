package transport

import (
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

var probeQueueFull = probe.New("transport_queue_full")

// maxHeartbeats bounds the heartbeats that wait for one peer. The oldest give way.
const maxHeartbeats = 8

// queue holds what waits for one lane, in order.
type queue struct {
	limits Limits
	// filled is signalled when there may be something to take.
	filled chan struct{}

	mu         sync.Mutex
	batches    []batch
	bytes      int
	heartbeats []*wire.Heartbeat
}

// batch is messages that leave together. They are encoded as they come, while they are in the processor's cache.
type batch struct {
	*rpc.Frame
	weight int
}

func newQueue(limits Limits) *queue { return &queue{limits: limits, filled: make(chan struct{}, 1)} }

// addMessages drops those that find the queue full.
func (q *queue) addMessages(messages []*wire.RangeMessage) {
	q.mu.Lock()
	for _, m := range messages {
		if q.bytes >= q.limits.QueueBytes {
			probeQueueFull.Hit()
			continue
		}
		m = withhold(m)
		if n := len(q.batches); n == 0 || q.batches[n-1].weight >= q.limits.BatchBytes {
			q.batches = append(q.batches, batch{Frame: rpc.NewFrame()})
		}
		b, size := &q.batches[len(q.batches)-1], m.SizeVT()
		b.Bytes = wire.AppendMessageHeader(b.Bytes, size)
		b.Append(m, size)
		b.weight, q.bytes = b.weight+m.Weight(), q.bytes+m.Weight()
	}
	q.mu.Unlock()
}

func (q *queue) addHeartbeat(h *wire.Heartbeat) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.heartbeats) == maxHeartbeats {
		q.heartbeats = slices.Delete(q.heartbeats, 0, 1)
	}
	q.heartbeats = append(q.heartbeats, h)
	pace.Signal(q.filled)
}

// take returns a batch's worth of messages, and moves the heartbeats into rest. It returns nil if there is neither.
func (q *queue) take(rest *wire.PeerBatch) *rpc.Frame {
	q.mu.Lock()
	defer q.mu.Unlock()
	rest.Heartbeats, q.heartbeats = q.heartbeats, rest.Heartbeats[:0]
	switch {
	case len(q.batches) > 0:
		first := q.batches[0]
		q.batches, q.bytes = slices.Delete(q.batches, 0, 1), q.bytes-first.weight
		if q.bytes > 0 {
			pace.Signal(q.filled)
		}
		return first.Frame
	case len(rest.Heartbeats) > 0:
		return rpc.NewFrame()
	}
	return nil
}

func (q *queue) discard() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.batches, q.bytes, q.heartbeats = nil, 0, nil
}
