package eventlog

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// Begin is called before an order is carried out. It returns once Keep has saved this event, or ctx ends. The event is
// recorded only if the node stops before end is called, which must come after the order's true event is noted.
func (l *Log) Begin(ctx context.Context, author, message string) (end func()) {
	l.mu.Lock()
	e := l.newEvent(Order, author, message)
	l.begun = append(l.begun, e)
	saved := l.saved
	l.mu.Unlock()
	pace.Signal(l.unsaved)
	select {
	case <-saved:
	case <-ctx.Done():
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.begun = slices.DeleteFunc(l.begun, func(other *api.ClusterEvent) bool { return other == e })
		pace.Signal(l.unsaved)
	}
}

// Keep gives save the orders that are not in the table, whenever those change, and once more when ctx ends.
// It first queues those that were saved last. Storing one of them again changes nothing.
func (l *Log) Keep(ctx context.Context, last []*api.ClusterEvent, save func([]*api.ClusterEvent)) {
	l.recall(last)
	for ended := false; !ended; {
		select {
		case <-l.unsaved:
		case <-ctx.Done():
			ended = true
		}
		l.mu.Lock()
		orders := slices.DeleteFunc(slices.Concat(l.queue, l.begun), func(e *api.ClusterEvent) bool { return e.Kind != Order })
		saved := l.saved
		l.saved = make(chan struct{})
		l.mu.Unlock()
		if !slices.Equal(orders, last) {
			save(orders)
		}
		last = orders
		close(saved)
	}
}

func (l *Log) recall(orders []*api.ClusterEvent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, orders...)
	pace.Signal(l.wake)
}
