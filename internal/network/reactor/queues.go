package reactor

import "time"

// Class says which queue a task waits in. The queues take turns, since clients' packets come in
// bursts, and a commit would otherwise wait behind one at each of its steps.
type Class int

// The classes.
const (
	Requests Class = iota
	Replication
	// Answers are those that were not ready with the rest of their packet's.
	Answers
	classes
)

// queues holds the tasks that have been woken, in that order.
type queues struct {
	first, last [classes]*Task
	served      Class
	count       int
}

func (q *queues) empty() bool { return q.count == 0 }

// since returns when the task that has waited longest was woken.
func (q *queues) since() time.Duration {
	at := never
	for _, t := range q.first {
		if t != nil {
			at = min(at, t.queuedAt)
		}
	}
	return at
}

func (q *queues) push(t *Task, now time.Duration) {
	class := t.class
	t.queuedAt = now
	q.count++
	if q.first[class] == nil {
		q.first[class] = t
	} else {
		q.last[class].next = t
	}
	q.last[class] = t
}

// pop needs a task to be there.
func (q *queues) pop() *Task {
	q.count--
	for {
		q.served = (q.served + 1) % classes
		if t := q.first[q.served]; t != nil {
			q.first[q.served], t.next = t.next, nil
			return t
		}
	}
}
