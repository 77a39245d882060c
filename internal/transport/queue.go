package transport

import (
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/probe"
)

var probeQueueFull = probe.New("transport_queue_full")

// maxHeartbeats bounds the heartbeats that wait for one peer. The oldest give way.
const maxHeartbeats = 8

// queue holds what waits for one lane.
type queue struct {
	limits Limits
	// ready holds a token whenever something may be waiting.
	ready chan struct{}

	mu         sync.Mutex
	messages   []*wire.RangeMessage
	bytes      int
	heartbeats []*wire.Heartbeat
}

// weight estimates the memory that a message takes, more cheaply than its encoded size.
func weight(m *wire.RangeMessage) int {
	const perMessage, perEntry = 192, 96
	n := perMessage + len(m.Context)
	for _, e := range m.Entries {
		n += perEntry + len(e.Data)
	}
	return n
}

// addMessage drops the message if the queue is full. One that exceeds the whole limit still passes.
func (q *queue) addMessage(m *wire.RangeMessage) {
	n := weight(m)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= q.limits.QueueBytes {
		probeQueueFull.Hit()
		return
	}
	q.messages, q.bytes = append(q.messages, m), q.bytes+n
	if len(q.messages) == 1 {
		signal(q.ready)
	}
}

func (q *queue) addHeartbeat(h *wire.Heartbeat) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.heartbeats) == maxHeartbeats {
		q.heartbeats = slices.Delete(q.heartbeats, 0, 1)
	}
	q.heartbeats = append(q.heartbeats, h)
	signal(q.ready)
}

// take moves a batch's worth into b, reusing its slices, and reports whether there was anything.
func (q *queue) take(b *wire.PeerBatch) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	b.Heartbeats, q.heartbeats = q.heartbeats, b.Heartbeats[:0]
	if q.bytes <= q.limits.BatchBytes {
		b.Messages, q.messages, q.bytes = q.messages, b.Messages[:0], 0
		return len(b.Messages)+len(b.Heartbeats) > 0
	}
	count, taken := 0, 0
	for ; taken < q.limits.BatchBytes; count++ {
		taken += weight(q.messages[count])
	}
	b.Messages = append(b.Messages[:0], q.messages[:count]...)
	clear(q.messages[:count])
	q.messages, q.bytes = q.messages[count:], q.bytes-taken
	signal(q.ready)
	return true
}

func (q *queue) discard() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.messages, q.bytes, q.heartbeats = nil, 0, nil
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
