package transport

import (
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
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
	messages   []*wire.RangeMessage
	bytes      int
	heartbeats []*wire.Heartbeat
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
		q.messages, q.bytes = append(q.messages, m), q.bytes+m.Weight()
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

// take moves a batch's worth into b, reusing its slices, and reports whether there was anything.
func (q *queue) take(b *wire.PeerBatch) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	b.Heartbeats, q.heartbeats = q.heartbeats, b.Heartbeats[:0]
	count, taken := len(q.messages), q.bytes
	if taken > q.limits.BatchBytes {
		for count, taken = 0, 0; taken < q.limits.BatchBytes; count++ {
			taken += q.messages[count].Weight()
		}
	}
	b.Messages = append(b.Messages[:0], q.messages[:count]...)
	if q.messages, q.bytes = slices.Delete(q.messages, 0, count), q.bytes-taken; q.bytes > 0 {
		pace.Signal(q.filled)
	}
	return len(b.Messages)+len(b.Heartbeats) > 0
}

func (q *queue) discard() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.messages, q.bytes, q.heartbeats = nil, 0, nil
}
