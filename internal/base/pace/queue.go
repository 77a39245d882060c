package pace

import (
	"container/list"
	"context"
	"sync"
)

// Queue gives turns to a few callers at a time, in order, except that after one has given up, a round of turns goes to the newest.
// In a queue that is longer than its callers' patience, the oldest is always about to give up. In strict order no turn
// would then finish anything, and so the queue would stay that long (P10).
//
// It is safe for concurrent use.
type Queue struct {
	turns   int
	mu      sync.Mutex
	free    int
	waiting list.List // of chan struct{}, which is closed to give the turn
	// round is how many turns are left of such a round. Its last goes to the oldest, so that none waits for ever.
	round int
}

// NewQueue returns a queue with so many turns at a time.
func NewQueue(turns int) *Queue { return &Queue{turns: turns, free: turns} }

// Enter waits for a turn, which the caller must Leave. It returns false if ctx ends or stop is closed first. stop may be nil.
func (q *Queue) Enter(ctx context.Context, stop <-chan struct{}) bool {
	q.mu.Lock()
	if q.free > 0 {
		q.free--
		q.mu.Unlock()
		return true
	}
	turn := make(chan struct{})
	place := q.waiting.PushBack(turn)
	q.mu.Unlock()
	select {
	case <-turn:
		return true
	case <-ctx.Done():
	case <-stop:
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-turn:
		q.pass(true)
	default:
		q.waiting.Remove(place)
	}
	return false
}

// Leave ends a turn. gaveUp says that its caller did not stay for the result.
func (q *Queue) Leave(gaveUp bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pass(gaveUp)
}

func (q *Queue) pass(gaveUp bool) {
	if q.waiting.Len() == 0 {
		q.free, q.round = q.free+1, 0
		return
	}
	if gaveUp && q.round == 0 {
		q.round = q.turns + 1
	}
	next := q.waiting.Front()
	if q.round = max(q.round-1, 0); q.round > 0 {
		next = q.waiting.Back()
	}
	close(q.waiting.Remove(next).(chan struct{}))
}
