package kvservice_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route"
)

const failover = 2 * time.Second

func TestCallsFollowFailoverPromptly(t *testing.T) {
	for name, fail := range map[string]func(*cluster){
		"killed": func(c *cluster) { c.nodes[1].kill() },
		"silent": func(c *cluster) { c.silence(1) },
		"in a minority": func(c *cluster) {
			c.intercept(1, func(req *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
				nobody := &wire.Route{Range: c.route(req.Key).Range}
				time.AfterFunc(100*time.Millisecond, func() { done(&wire.Response{Redirect: true, Routes: []*wire.Route{nobody}}) })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				r := c.open(1)
				c.mustGet(r, "a")
				fail(c)
				time.AfterFunc(failover, func() { c.place(key("a"), 3) })
				require.Less(c.t, c.mustGet(r, "a"), failover+200*time.Millisecond)
				require.Zero(c.t, c.mustGet(r, "a"), "the next call goes straight to the new holder")
				time.Sleep(time.Second)
			})
		})
	}
}

func TestWaitingCallsDoNotEachPoll(t *testing.T) {
	simulate(t, func(c *cluster) {
		const callers = 100
		r := c.open(2)
		c.mustGet(r, "a")
		c.nodes[1].kill()
		time.AfterFunc(failover, func() { c.place(key("a"), 3) })
		var calls sync.WaitGroup
		began := time.Now()
		for range callers {
			calls.Go(func() {
				_, err := r.Do(c.t.Context(), get("a"))
				assert.NoError(c.t, err)
			})
		}
		calls.Wait()
		require.Less(c.t, time.Since(began), failover+200*time.Millisecond)
		require.Less(c.t, c.takeRequests(), 25*callers)
	})
}

func TestSlowRequestsFinish(t *testing.T) {
	simulate(t, func(c *cluster) {
		delay := func(d time.Duration) {
			c.intercept(1, func(_ *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
				time.AfterFunc(d, func() { done(serve()) })
			})
		}
		r := c.open(1)
		delay(2 * time.Second)
		require.Equal(c.t, 2*time.Second, c.mustGet(r, "a"))
		require.Equal(c.t, 1, c.takeRequests(), "a node that answers pings is not silent")
		c.mu.Lock()
		inquiries := c.nodes[2].store.inquiries + c.nodes[3].store.inquiries
		c.mu.Unlock()
		require.Less(c.t, inquiries, 30, "the followers are asked ever more rarely")
		delay(8 * time.Second)
		require.Less(c.t, c.mustGet(r, "a"), 20*time.Second)
	})
}

func TestNodeWithAHungDiskDoesNotKeepCalls(t *testing.T) {
	for _, own := range []bool{false, true} {
		simulate(t, func(c *cluster) {
			r := c.nodes[1].router
			if !own {
				r = c.open(1)
			}
			c.mustGet(r, "a")
			defer c.hang(1)()
			began := time.Now()
			_, err := r.Do(c.within(100*time.Millisecond), get("a"))
			requireCode(c.t, api.Code_UNAVAILABLE, err)
			require.Equal(c.t, 100*time.Millisecond, time.Since(began))

			time.AfterFunc(failover, func() { c.place(key("a"), 3) })
			require.LessOrEqual(c.t, c.mustGet(r, "a"), 3*time.Second)
		})
	}
}

func TestUnusedStreamStaysOpen(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(1)
		c.mustGet(r, "a")
		require.NoError(c.t, c.nodes[1].listener.Close())
		time.Sleep(5 * time.Minute)
		require.Zero(c.t, c.mustGet(r, "a"))
	})
}

func TestRestingNodeNoticesSilenceAsSoonAsABusyOne(t *testing.T) {
	for idle := time.Minute; idle < time.Minute+time.Second; idle += 130 * time.Millisecond {
		simulate(t, func(c *cluster) {
			r := c.nodes[5].router
			c.mustGet(r, "a")
			time.Sleep(idle)
			c.silence(1, 5) // The others hear it, so it keeps its lease.
			took := c.mustGet(r, "a")
			require.Greater(c.t, took, 300*time.Millisecond, "a rest counts against no node")
			require.Less(c.t, took, 600*time.Millisecond)
		})
	}
}

func TestSilentNodeIsUsedAgainOnceItAnswers(t *testing.T) {
	for _, silence := range []time.Duration{time.Second, 30 * time.Second} {
		simulate(t, func(c *cluster) {
			r := c.open(1)
			c.mustGet(r, "a")
			time.AfterFunc(silence, c.silence(1))
			require.Less(c.t, c.mustGet(r, "a"), silence+200*time.Millisecond)
		})
	}
}

func TestClientThatReachesOneNodeIsForwarded(t *testing.T) {
	for _, reached := range []wire.StoreID{2, 5} { // with and without a replica
		simulate(t, func(c *cluster) {
			for _, store := range c.Stores() {
				if store != reached {
					c.silence(store, client)
				}
			}
			r := c.open(reached)
			_, err := r.Commit(c.within(2*time.Second), increment("a", 1))
			require.NoError(c.t, err)
			var total time.Duration
			for range 100 {
				total += c.mustGet(r, "a")
			}
			require.Less(c.t, total, time.Second, "each node that is out of reach is waited for only once")
			require.Equal(c.t, "1", c.value("a"))
		})
	}
}

func TestRedirectsInACircleBackOff(t *testing.T) {
	simulate(t, func(c *cluster) {
		for store, next := range map[wire.StoreID]wire.StoreID{1: 2, 2: 3, 3: 1} {
			c.intercept(store, func(req *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
				done(&wire.Response{Redirect: true, Routes: []*wire.Route{{Range: c.route(req.Key).Range, Holder: next, Term: 1}}})
			})
		}
		_, err := c.open(1).Commit(c.within(time.Second), increment("a", 1))
		requireCode(c.t, api.Code_UNAVAILABLE, err) // only ever redirected, so not OUTCOME_UNKNOWN
		require.Less(c.t, c.takeRequests(), 100)
	})
}

func TestRepliesCarryLeaseMoves(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.splitQuietly("m")
		c.tell(key("z"))
		r := c.open(1)
		c.mustGet(r, "a")
		c.place(key("z"), 2)
		moved := c.route(key("z"))
		c.mu.Lock()
		c.nodes[1].store.moves = []*wire.Move{{Range: moved.Range.Id, Start: moved.Range.Start, Holder: 2, Term: moved.Term}}
		c.mu.Unlock()
		c.mustGet(r, "a")
		c.takeRequests()
		c.mustGet(r, "z")
		require.Equal(c.t, 1, c.takeRequests())
	})
}

func TestSlowDiskReadDoesNotHoldItsBatch(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			if string(req.Key) == string(key("slow")) {
				time.Sleep(time.Second)
			}
			done(serve())
		})
		stream := c.stream()
		batch := &wire.RequestBatch{Requests: []*wire.Request{get("a"), get("slow"), get("slow"), get("b")}}
		began := time.Now()
		require.NoError(c.t, stream.Send(batch))
		for answered := 0; answered < 2; {
			in, err := stream.Recv()
			require.NoError(c.t, err)
			answered += len(in.Responses)
		}
		require.Less(c.t, time.Since(began), 10*time.Millisecond)
		time.Sleep(2 * time.Second)
	})
}

func TestCloseEndsWaitingCalls(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.intercept(1, func(*wire.Request, func() *wire.Response, func(*wire.Response)) {})
		for _, r := range []*route.Router{c.open(1), c.nodes[1].router} {
			failed := make(chan error)
			go func() { _, err := r.Do(c.t.Context(), get("a")); failed <- err }()
			synctest.Wait()
			r.Close()
			requireCode(c.t, api.Code_UNAVAILABLE, <-failed)
		}
	})
}

func TestOpenNeedsOneLiveEndpoint(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.nodes[4].kill()
		c.silence(5)
		endpoints := []string{"nowhere", address(4), address(5)}
		_, err := route.Open(c.within(time.Second), endpoints, c.options(client))
		requireCode(c.t, api.Code_UNAVAILABLE, err)
		require.ErrorContains(c.t, err, fmt.Sprint(endpoints))

		r, err := route.Open(c.within(time.Millisecond), append(endpoints, address(6)), c.options(client))
		require.NoError(c.t, err)
		defer r.Close()
		require.Equal(c.t, c.Stores(), r.Stores())
		require.EqualValues(c.t, time.Now().UnixNano(), r.Time())
	})
}

// A4: the node may be coordinating the commit, and a second copy would get in its way. It may also have been cut off (bug 2730).
func TestNodeThatHandsItsLeaseOffKeepsItsRequestsForAWhile(t *testing.T) {
	const ms = time.Millisecond
	for _, scene := range []struct {
		name                 string
		tells                bool
		answers, least, most time.Duration
	}{
		{"it has lost the lease unawares", false, time.Second, 0, 99 * ms},
		{"it tells of the move, and answers", true, 149 * ms, 149 * ms, 149 * ms},
		{"it tells of the move, and stays silent", true, time.Second, 150 * ms, 400 * ms},
	} {
		simulate(t, func(c *cluster) {
			r := c.open(1)
			c.mustGet(r, "a")
			c.intercept(1, func(_ *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
				resp := serve()
				time.AfterFunc(scene.answers, func() { done(resp) })
			})
			time.AfterFunc(time.Millisecond, func() {
				c.place(key("a"), 3)
				if moved := c.route(key("a")); scene.tells {
					c.mu.Lock()
					defer c.mu.Unlock()
					c.nodes[1].store.moves = []*wire.Move{{Range: moved.Range.Id, Start: moved.Range.Start, Holder: 3, Term: moved.Term}}
				}
			})
			began := time.Now()
			_, err := r.Commit(c.t.Context(), increment("a", 1))
			require.NoError(c.t, err)
			require.GreaterOrEqual(c.t, time.Since(began), scene.least, scene.name)
			require.LessOrEqual(c.t, time.Since(began), scene.most, scene.name)
			require.Equal(c.t, "1", c.value("a"))
		})
	}
}
