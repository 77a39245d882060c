package store

import (
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

var inboxFull = probe.New("raft_message_dropped_at_inbox")

// maxInboxBytes bounds the entries that wait for a loop. Raft sends again what is dropped.
const maxInboxBytes = 128 << 20

// maxPassed is the most events that an urgent one passes. It must look at them all, and behind a long queue
// that would take the CPU that the loop needs to catch up.
const maxPassed = 4096

// event is something for a loop to do: deliver a message or a deferral, or run a function. Its replica, if
// any, is polled afterwards.
type event struct {
	replica  *replica.Replica
	from     wire.StoreID
	weight   int
	message  *wire.RangeMessage
	run      func()
	deferral *replica.Deferral
}

func (e event) urgent() bool {
	return e.replica != nil && (e.message.GetUrgent() || e.replica.Urgent())
}

// inbox holds a loop's events. Urgent ones pass those of other replicas, but each replica's stay in order.
type inbox struct {
	mu     sync.Mutex
	urgent []event
	// Of the ordinary events, the first taken are gone, and the next admitted belong to the present iteration.
	ordinary        []event
	taken, admitted int
	bytes           int
	// queued counts the ordinary events that are left, by a hash of their ranges.
	queued [1021]int32
	// fresh says that events have come since the last were admitted.
	fresh bool
}

// add reports whether the events are the first since any were admitted.
func (in *inbox) add(events []event) (first bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, e := range events {
		if e.message != nil {
			if in.bytes > maxInboxBytes {
				inboxFull.Hit()
				continue
			}
			e.weight = e.message.Weight()
			in.bytes += e.weight
		}
		if e.urgent() && len(in.ordinary)-in.taken <= maxPassed {
			in.hasten(e.replica)
			in.urgent = append(in.urgent, e)
		} else {
			in.ordinary = append(in.ordinary, e)
			*in.count(e.replica)++
		}
	}
	first, in.fresh = !in.fresh, true
	return first
}

func (in *inbox) count(r *replica.Replica) *int32 {
	if r == nil {
		return &in.queued[0]
	}
	return &in.queued[r.ID().Range%uint64(len(in.queued))]
}

// hasten makes a replica's ordinary events urgent.
func (in *inbox) hasten(r *replica.Replica) {
	count := in.count(r)
	if *count == 0 {
		return
	}
	left := slices.DeleteFunc(in.ordinary[in.taken:], func(e event) bool {
		if e.replica == r {
			in.urgent = append(in.urgent, e)
			*count--
		}
		return e.replica == r
	})
	in.ordinary, in.admitted = in.ordinary[:in.taken+len(left)], min(in.admitted, len(left))
}

// admit lets all ordinary events be taken.
func (in *inbox) admit() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.ordinary, in.taken = slices.Delete(in.ordinary, 0, in.taken), 0
	in.admitted, in.fresh = len(in.ordinary), false
}

// waiting reports whether events have come since the last were admitted.
func (in *inbox) waiting() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.fresh
}

// take appends to buffer all urgent events, and then up to limit admitted ones. It reports whether any were
// urgent, and whether admitted ones are left.
func (in *inbox) take(buffer []event, limit int) (events []event, urgent, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	taken := in.ordinary[in.taken:][:min(in.admitted, limit)]
	events, urgent = append(append(buffer, in.urgent...), taken...), len(in.urgent) > 0
	for i := range taken {
		*in.count(taken[i].replica)--
	}
	clear(in.urgent)
	clear(taken)
	in.urgent, in.taken, in.admitted = in.urgent[:0], in.taken+len(taken), in.admitted-len(taken)
	for i := len(buffer); i < len(events); i++ {
		in.bytes -= events[i].weight
	}
	return events, urgent, in.admitted > 0
}
