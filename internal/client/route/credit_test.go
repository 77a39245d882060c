package route

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/test/bubble"
)

// A failover excuses a backlog. In a busy client, no call may get through the other replicas' queues before that is shed.
func TestFailoverIsNotedBeforeTheOtherReplicasHaveAnswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, links := &Router{tasks: NewTasks()}, map[wire.StoreID]*link{}
		defer r.Close()
		route := routeOf(1, "a", "z", 1, 1, 1)
		for _, replica := range route.Range.Replicas {
			links[replica.Store] = &link{router: r, store: replica.Store, tried: make(chan struct{})}
		}
		close(links[route.Holder].tried)
		r.links.Store(&links)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c := call{picker: picker{route: route}, router: r, req: &wire.Request{}}
		go c.take(ctx, hop{store: 2})
		synctest.Wait()
		require.True(t, r.backlog.failover.Load())
	})
}

// A redirected call costs many times what it does in a batch. If those that had waited for credit met redirects, a backlog would
// lower the rate at which it is served, and so never end.
func TestCallWhoseLeaseLeftWhileItWaitedForCreditIsNotSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var node bytes.Buffer
		s := unattendedSession(t, &node)
		r, left, kept := s.link.router, routeOf(1, "a", "m", 1, 1, 1), routeOf(2, "m", "z", 2, 1, 1)
		r.table.Learn(left, kept)
		s.free(admission.Weights{}, admission.Credits{admission.Reads: admission.OneCall})
		enqueue := func(key string, route *wire.Route) *waiter {
			w := r.waiters.Get().(*waiter)
			w.setGet([]byte(key), 0, 0, r.table.Hint([]byte(key), false))
			if route != nil {
				w.to = destination{route: route, store: route.Holder}
			}
			s.enqueue(w)
			return w
		}
		enqueue("opening", nil)
		stale := []*waiter{enqueue("by hint", nil), enqueue("by route", left)}
		enqueue("staying", kept)
		r.table.Move([]*wire.Move{{Range: 1, Start: left.Range.Start, Holder: 2, Term: 2}})
		s.release(admission.Reads.Weight(0))
		synctest.Wait()
		require.Contains(t, node.String(), "staying")
		require.NotContains(t, node.String(), "by ")
		for _, w := range stale {
			c := call{picker: picker{route: left}, router: r, req: &wire.Request{Key: []byte("b"), Get: &wire.Get{}}}
			require.Nil(t, c.responseOf(t.Context(), r.await(t.Context(), s, w)))
			require.EqualValues(t, 2, c.route.Holder)
			require.Equal(t, admission.Moved, c.stage(t.Context()))
			require.False(t, c.doubt)
		}
	})
}

func TestOnlyPlainReadsPassCommitsThatWaitForCredit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := unattendedSession(t, io.Discard)
		s.free(admission.Weights{}, admission.Credits{admission.Writes: admission.OneCall})
		waits := func(ctx context.Context, req *wire.Request) bool {
			req.Key = keys.Users.Start
			w := s.link.router.newCopy(ctx, req, false, admission.Fresh)
			s.enqueue(w)
			return w.short.Load()
		}
		ctx := t.Context()
		require.False(t, waits(ctx, &wire.Request{Commit: &wire.Commit{}}))
		require.True(t, waits(ctx, &wire.Request{Commit: &wire.Commit{}}))
		require.True(t, waits(ctx, &wire.Request{Get: &wire.Get{LockOwner: 1}}))
		require.True(t, waits(MayWrite(ctx), &wire.Request{Get: &wire.Get{}}))
		require.False(t, waits(ctx, &wire.Request{Get: &wire.Get{}}))
		require.False(t, waits(ctx, &wire.Request{Scan: &wire.Scan{}}))
	})
}

func TestCreditOfAnOlderNodeStandsForReadsToo(t *testing.T) {
	require.Equal(t, admission.Credits{7, 7}, creditsOf(&wire.ResponseBatch{Credit: 7}))
}

func TestBacklogIsShedWhetherBothLanesGrowSlowlyOrWritesAmongManyReads(t *testing.T) {
	slowly, served := admission.Flow{Added: 4, Taken: 1, Sent: 1}, admission.Flow{Sent: 1000}
	ordersAfter := func(writes, reads admission.Flow) [2]admission.Order {
		var b backlog
		for tick := range 25 {
			writes.Waiting, reads.Waiting = writes.Waiting+writes.Added-writes.Taken, reads.Waiting+reads.Added-reads.Taken
			b.flows = [admission.Lanes]admission.Flow{admission.Writes: writes, admission.Reads: reads}
			b.tick(time.Duration(tick+1) * tickEvery)
		}
		return [2]admission.Order{b.order(admission.Writes), b.order(admission.Reads)}
	}
	require.Equal(t, [2]admission.Order{admission.Shedding, admission.Shedding}, ordersAfter(slowly, slowly))
	require.Equal(t, [2]admission.Order{admission.Shedding, admission.OldestFirst}, ordersAfter(admission.Flow{Added: 100, Taken: 60, Sent: 60}, served))
}

// Bug 1602.
func TestBacklogGoesOnBeingShedWhileTheDoorFailsItsExcess(t *testing.T) {
	orderAfter := func(refusedInATick int64) admission.Order {
		var b backlog
		flow := admission.Flow{Added: 100, Taken: 60, Sent: 60}
		for tick := range 40 {
			if tick >= 25 {
				flow.Added, flow.Taken = 0, 0
				b.refused[admission.Writes].Add(refusedInATick)
			}
			flow.Waiting += flow.Added - flow.Taken
			b.flows[admission.Writes] = flow
			b.tick(time.Duration(tick+1) * tickEvery)
		}
		return b.order(admission.Writes)
	}
	require.Equal(t, admission.Shedding, orderAfter(40))
	require.NotEqual(t, admission.Shedding, orderAfter(0))
}
