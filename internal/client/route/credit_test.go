package route

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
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
