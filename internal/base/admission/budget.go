package admission

import "container/list"

// Class is a kind of work. Earlier classes go first.
type Class uint8

const (
	// Replication is what keeps ranges available: liveness, and the log.
	Replication Class = iota
	// Finishing is the rest of a transaction that has begun. Holding it back would waste work and keep locks.
	Finishing
	// New is the requests with which clients begin something.
	New
	// Bulk is imports, restores, backups, collection and copies of ranges.
	Bulk

	// Classes is their number.
	Classes
)

func (c Class) String() string { return [...]string{"replication", "finishing", "new", "bulk"}[c] }

// Cost is what work holds of a node, from when it is admitted until it is released.
// Rows are those of transactions, which take far more memory once decoded than their bytes say.
type Cost struct{ Calls, Bytes, Rows int64 }

// Plus returns the sum.
func (c Cost) Plus(d Cost) Cost { return Cost{c.Calls + d.Calls, c.Bytes + d.Bytes, c.Rows + d.Rows} }

// Minus returns the difference.
func (c Cost) Minus(d Cost) Cost { return Cost{c.Calls - d.Calls, c.Bytes - d.Bytes, c.Rows - d.Rows} }

func (c Cost) sixteenths(n int64) Cost {
	return Cost{c.Calls * n / 16, c.Bytes * n / 16, c.Rows * n / 16}
}

// hasRoom reports whether more can be added within a limit. Calls, bytes and rows are judged apart, and what holds
// none of one has room for any amount of it, so that nothing is too large ever to be admitted.
func (c Cost) hasRoom(more, limit Cost) bool {
	fits := func(used, more, limit int64) bool { return more == 0 || used == 0 || used+more <= limit }
	return fits(c.Calls, more.Calls, limit.Calls) && fits(c.Bytes, more.Bytes, limit.Bytes) && fits(c.Rows, more.Rows, limit.Rows)
}

// shares are in sixteenths of the budget. A class may always hold its reserve, so none is starved. Beyond
// that it is admitted while all classes together stay under its ceiling, and no earlier class waits.
var shares = [Classes]struct{ reserve, ceiling int64 }{
	Replication: {reserve: 2, ceiling: 16},
	Finishing:   {reserve: 2, ceiling: 16},
	New:         {reserve: 2, ceiling: 12},
	Bulk:        {reserve: 1, ceiling: 8},
}

// Ticket is a place in the queue of a class.
type Ticket struct {
	class    Class
	cost     Cost
	admitted func()
	place    *list.Element // nil once it has left the queue
}

// budget decides what is admitted, and in which order. It has no lock and no clock.
type budget struct {
	limit Cost
	// loaded keeps bulk to its reserve.
	loaded bool
	used   [Classes]Cost
	total  Cost
	// queuedCalls counts those of all tickets that wait.
	queuedCalls int64
	// A class has a queue for work of just calls, so that a few large ones hold up no small ones, one for work with
	// bytes, and one for work with rows, which may hold the bytes that the others wait for.
	queues [Classes][3]list.List
}

func (b *budget) queue(class Class, cost Cost) *list.List {
	return &b.queues[class][max(min(cost.Bytes, 1), 2*min(cost.Rows, 1))]
}

func (b *budget) waiting(class Class) (n int) {
	for i := range b.queues[class] {
		n += b.queues[class][i].Len()
	}
	return n
}

func (b *budget) charge(class Class, cost Cost) {
	b.used[class], b.total = b.used[class].Plus(cost), b.total.Plus(cost)
}

func (b *budget) release(class Class, cost Cost) { b.charge(class, Cost{}.Minus(cost)) }

// hasRoom reports whether work need not wait. It passes nothing in its queue.
func (b *budget) hasRoom(class Class, cost Cost) bool {
	return b.queue(class, cost).Len() == 0 && b.allows(class, cost)
}

func (b *budget) try(class Class, cost Cost) bool {
	if !b.hasRoom(class, cost) {
		return false
	}
	b.charge(class, cost)
	return true
}

func (b *budget) allows(class Class, cost Cost) bool {
	share := shares[class]
	if b.used[class].hasRoom(cost, b.limit.sixteenths(share.reserve)) {
		return true
	}
	for earlier := range class {
		if b.queue(earlier, cost).Len() > 0 {
			return false
		}
	}
	return (class != Bulk || !b.loaded) && b.total.hasRoom(cost, b.limit.sixteenths(share.ceiling))
}

func (b *budget) enqueue(t *Ticket) {
	t.place = b.queue(t.class, t.cost).PushBack(t)
	b.queuedCalls += t.cost.Calls
}

// leave reports whether the ticket was still waiting.
func (b *budget) leave(t *Ticket) bool {
	if t.place == nil {
		return false
	}
	b.queue(t.class, t.cost).Remove(t.place)
	t.place = nil
	b.queuedCalls -= t.cost.Calls
	return true
}

// next admits and returns the first ticket that need wait no longer, or returns nil.
func (b *budget) next() *Ticket {
	for class := range Classes {
		for i := range b.queues[class] {
			front := b.queues[class][i].Front()
			if front == nil {
				continue
			}
			if t := front.Value.(*Ticket); b.allows(class, t.cost) {
				b.leave(t)
				b.charge(class, t.cost)
				return t
			}
		}
	}
	return nil
}
