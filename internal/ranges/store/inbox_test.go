package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

func TestUrgentEventPassesOnlyOtherReplicas(t *testing.T) {
	var in inbox
	hot, cold := &replica.Replica{}, &replica.Replica{}
	add := func(r *replica.Replica, index uint64, urgent bool) {
		in.add([]event{{replica: r, message: &wire.RangeMessage{Index: index, Urgent: urgent}}})
	}
	take := func(limit int) (indexes []uint64) {
		events, _, _ := in.take(nil, limit)
		for _, e := range events {
			indexes = append(indexes, e.message.Index)
		}
		return indexes
	}
	add(cold, 1, false)
	add(hot, 2, false)
	add(cold, 3, false)
	require.Empty(t, take(9), "before the iteration")
	in.admit()
	require.Equal(t, []uint64{1}, take(1))
	add(hot, 4, true)
	add(hot, 5, false)
	require.Equal(t, []uint64{2, 4}, take(0))
	add(hot, 6, true)
	require.Equal(t, []uint64{5, 6, 3}, take(9))
	require.Zero(t, in.bytes)
}

func TestUrgentEventWaitsBehindALongQueue(t *testing.T) {
	var in inbox
	hot, cold := &replica.Replica{}, &replica.Replica{}
	for range maxPassed + 1 {
		in.add([]event{{replica: cold}})
	}
	in.add([]event{{replica: hot, message: &wire.RangeMessage{Urgent: true}}})
	require.Empty(t, in.urgent)
	in.admit()
	events, _, more := in.take(nil, maxPassed+2)
	require.False(t, more)
	require.Len(t, events, maxPassed+2)
	require.Same(t, hot, events[maxPassed+1].replica)
}
