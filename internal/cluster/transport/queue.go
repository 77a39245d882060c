package transport

import (
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var probeQueueFull = probe.New("transport_queue_full")

const (
	// maxHeartbeats bounds the heartbeats that wait for one peer. The oldest give way.
	maxHeartbeats = 8
	// A message of this weight is bulk, such as an import's rows.
	bulkBytes = 128 << 10
)

// queue holds what waits for one lane.
//
// Bulk waits in a line of its own, with whatever follows it in the same range. A batch takes from both
// lines, so neither can fill the other's room or keep it waiting for longer than one batch.
type queue struct {
	limits Limits
	// filled is signalled when there may be something to take.
	filled chan struct{}

	mu          sync.Mutex
	small, bulk line
	inBulk      map[uint64]int // how many messages each range has there
	heartbeats  []*wire.Heartbeat
}

// line is messages in order.
type line struct {
	messages []*wire.RangeMessage
	bytes    int
}

func newQueue(limits Limits) *queue {
	return &queue{limits: limits, filled: make(chan struct{}, 1), inBulk: map[uint64]int{}}
}

func (q *queue) addMessages(messages []*wire.RangeMessage) {
	q.mu.Lock()
	for _, m := range messages {
		q.add(m)
	}
	q.mu.Unlock()
	pace.Signal(q.filled)
}

// add drops the message if its line is full. One that exceeds the whole limit still passes.
func (q *queue) add(m *wire.RangeMessage) {
	n := m.Weight()
	l, isBulk := &q.small, n >= bulkBytes || q.inBulk[m.Range] > 0
	if isBulk {
		l = &q.bulk
	}
	if l.bytes >= q.limits.QueueBytes {
		probeQueueFull.Hit()
		return
	}
	l.messages, l.bytes = append(l.messages, m), l.bytes+n
	if isBulk {
		q.inBulk[m.Range]++
	}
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
	b.Messages = q.small.take(b.Messages[:0], q.limits.BatchBytes)
	small := len(b.Messages)
	// A range's bulk must not pass its own earlier messages, which only a full batch leaves behind.
	if !slices.ContainsFunc(q.small.messages, func(m *wire.RangeMessage) bool { return q.inBulk[m.Range] > 0 }) {
		b.Messages = q.bulk.take(b.Messages, q.limits.BatchBytes)
	}
	for _, m := range b.Messages[small:] {
		if q.inBulk[m.Range]--; q.inBulk[m.Range] == 0 {
			delete(q.inBulk, m.Range)
		}
	}
	if q.small.bytes+q.bulk.bytes > 0 {
		pace.Signal(q.filled)
	}
	return len(b.Messages)+len(b.Heartbeats) > 0
}

// take moves messages to the end of batch, until they weigh limit.
func (l *line) take(batch []*wire.RangeMessage, limit int) []*wire.RangeMessage {
	count, taken := len(l.messages), l.bytes
	if taken > limit {
		for count, taken = 0, 0; taken < limit; count++ {
			taken += l.messages[count].Weight()
		}
	}
	batch = append(batch, l.messages[:count]...)
	l.messages, l.bytes = slices.Delete(l.messages, 0, count), l.bytes-taken
	return batch
}

func (q *queue) discard() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.small, q.bulk, q.heartbeats = line{}, line{}, nil
	clear(q.inBulk)
}
