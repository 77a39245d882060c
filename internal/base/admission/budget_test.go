package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/test/bubble"
)

var small = Cost{Calls: 160, Bytes: 1600, Rows: 160}

func TestEarlierClassesGoFirst(t *testing.T) {
	c, one := NewController(small), Cost{Bytes: 10}
	for class := range Classes {
		c.Charge(class, Cost{Bytes: 400})
	}
	var order []Class
	for _, class := range []Class{Bulk, New, Finishing, Replication} {
		c.Enqueue(class, one, func() { order = append(order, class) })
	}
	require.Empty(t, order)
	for range 30 {
		for class := range Classes {
			c.Release(class, one)
		}
	}
	require.Equal(t, []Class{Replication, Finishing, New, Bulk}, order)
}

func TestBulkKeepsItsReserveUnderAnyLoad(t *testing.T) {
	b := budget{limit: small, loaded: true}
	b.charge(New, small)
	b.enqueue(&Ticket{class: New, cost: Cost{Calls: 1}})
	require.True(t, b.try(Bulk, Cost{Calls: 1, Bytes: 60}))
	require.True(t, b.try(Bulk, Cost{Calls: 1, Bytes: 40}))
	require.False(t, b.try(Bulk, Cost{Calls: 1, Bytes: 1}))
}

func TestAWaiterThatLeavesHoldsNothingAndHoldsUpNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := NewController(small)
		c.Charge(New, Cost{Bytes: 1000})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		left := make(chan error)
		go func() { left <- c.Acquire(ctx, New, Cost{Bytes: 1000}) }()
		synctest.Wait()
		require.False(t, c.TryAcquire(New, Cost{Bytes: 1}), "a large claim is not passed")
		require.NoError(t, c.Acquire(t.Context(), New, Cost{Bytes: 1}))
		require.ErrorIs(t, <-left, context.DeadlineExceeded)
		require.Equal(t, Usage{Held: Cost{Bytes: 1001}}, c.Usage()[New])
	})
}

// Whatever is asked for, memory stays bounded, no class is shut out, and all that waits is admitted in the end.
func TestAnyHistoryIsBoundedAndDrains(t *testing.T) {
	const largest = 2000
	rapid.Check(t, func(t *rapid.T) {
		b, asked := budget{limit: small}, 0
		var held []*Ticket
		settle := func() {
			for next := b.next(); next != nil; next = b.next() {
				held, asked = append(held, next), asked-1
			}
			require.LessOrEqual(t, b.total.Bytes, small.Bytes+int64(Classes)*largest)
			for class := range Classes {
				require.False(t, b.waiting(class) > 0 && b.used[class] == Cost{}, "%v is starved", class)
			}
		}
		finish := func(i int) {
			b.release(held[i].class, held[i].cost)
			held = slices.Delete(held, i, i+1)
		}
		for range rapid.IntRange(1, 200).Draw(t, "steps") {
			b.loaded = rapid.Bool().Draw(t, "loaded")
			if len(held) > 0 && rapid.IntRange(0, 2).Draw(t, "finish") == 0 {
				finish(rapid.IntRange(0, len(held)-1).Draw(t, "which"))
			} else {
				cost := Cost{rapid.Int64Range(0, 30).Draw(t, "calls"), rapid.Int64Range(0, largest).Draw(t, "bytes"), rapid.Int64Range(0, 30).Draw(t, "rows")}
				b.enqueue(&Ticket{class: Class(rapid.IntRange(0, int(Classes)-1).Draw(t, "class")), cost: cost})
				asked++
			}
			settle()
		}
		for ; len(held) > 0; settle() {
			finish(0)
		}
		require.Zero(t, asked)
		require.Zero(t, b.total)
	})
}
