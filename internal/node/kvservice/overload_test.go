package kvservice_test

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/account"
)

// workers is how many a server has.
func workers() int { return min(max(32, 4*runtime.GOMAXPROCS(0)), 128) }

// hang makes a store's Submit block, as on a disk that does not answer.
func (c *cluster) hang(store wire.StoreID) (release func()) {
	released := make(chan struct{})
	c.intercept(store, func(_ *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
		<-released
		done(serve())
	})
	return func() { close(released) }
}

// throttle makes a store serve one request at a time, at a cost for each.
func (c *cluster) throttle(store wire.StoreID, cost time.Duration) {
	core := make(chan struct{}, 1)
	c.intercept(store, func(_ *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
		core <- struct{}{}
		time.Sleep(cost)
		<-core
		done(serve())
	})
}

// keep makes node 1 keep its answers for one key, without holding up a worker.
func (c *cluster) keep(name string) (release func()) {
	released := make(chan struct{})
	c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
		if string(req.Key) != string(key(name)) {
			done(serve())
			return
		}
		go func() { <-released; done(serve()) }()
	})
	return func() { close(released) }
}

func (c *cluster) requireBudgetIsFree() {
	time.Sleep(time.Second)
	for _, n := range c.nodes {
		require.Zero(c.t, n.budget.Usage())
		require.Zero(c.t, n.book.Usage()[account.Client].Bytes)
	}
}

func TestRequestsPastTheBudgetWaitAndAreSentOnce(t *testing.T) {
	simulate(t, func(c *cluster) {
		const clients, each = 20, 25
		release := c.keep("a")
		var calls sync.WaitGroup
		for range clients {
			r := c.open(1)
			for range each {
				calls.Go(func() {
					_, err := r.Do(c.t.Context(), get("a"))
					assert.NoError(c.t, err)
				})
			}
		}
		time.Sleep(time.Second)
		started := c.takeRequests()
		require.InDelta(c.t, maxInFlight*3/4-each/2, started, each/2+1, "the share of new work")
		release()
		calls.Wait()
		require.Equal(c.t, clients*each, started+c.takeRequests())
		c.requireBudgetIsFree()
	})
}

func TestCommitThatNeverHadCreditAppliedNothing(t *testing.T) {
	simulate(t, func(c *cluster) {
		r, release := c.open(1), c.keep("a")
		var calls sync.WaitGroup
		for range 1000 {
			calls.Go(func() {
				_, err := r.Commit(c.t.Context(), increment("a", 1))
				assert.NoError(c.t, err)
			})
		}
		time.Sleep(10 * time.Millisecond)
		_, err := r.Commit(c.within(50*time.Millisecond), increment("b", 1))
		requireCode(c.t, api.Code_OVERLOADED, err)
		release()
		calls.Wait()
		require.Empty(c.t, c.value("b"))
	})
}

func TestTwiceTheLoadKeepsGoodputAndBoundsWaitingCalls(t *testing.T) {
	simulate(t, func(c *cluster) {
		const cost, perSecond = 250 * time.Microsecond, 4000
		c.throttle(1, cost)
		r := c.open(1)
		c.mustGet(r, "a")
		var calls sync.WaitGroup
		var waiting, served, timely, refusedAtOnce, failed atomic.Int64
		offer := func(rate int, d time.Duration) {
			timely.Store(0)
			refusedAtOnce.Store(0)
			failed.Store(0)
			for range d / time.Millisecond {
				for range rate / 1000 {
					calls.Go(func() {
						began := time.Now()
						waiting.Add(1)
						_, err := r.Do(c.t.Context(), get("a"))
						waiting.Add(-1)
						if err == nil {
							served.Add(1)
						}
						switch took := time.Since(began); {
						case err == nil && took <= 10*time.Millisecond:
							timely.Add(1)
						case api.HasCode(err, api.Code_OVERLOADED) && took == 0:
							refusedAtOnce.Add(1)
						case err != nil:
							failed.Add(1)
						}
					})
				}
				time.Sleep(time.Millisecond)
			}
		}
		offer(2*perSecond, 4*time.Second)
		assert.Greater(c.t, served.Load(), int64(4*perSecond*8/10))
		assert.Less(c.t, waiting.Load(), int64(maxInFlight))
		offer(2*perSecond, time.Second)
		assert.Greater(c.t, timely.Load(), int64(perSecond*8/10))
		assert.Greater(c.t, timely.Load()+refusedAtOnce.Load(), int64(2*perSecond*95/100))

		offer(perSecond/4, 3*time.Second)
		offer(100*perSecond, 5*time.Millisecond)
		calls.Wait()
		assert.Zero(c.t, refusedAtOnce.Load()+failed.Load(), "a burst is absorbed again")
	})
}

func TestOverloadFailsNoCallOfAJob(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.throttle(1, time.Millisecond)
		r := c.open(1)
		c.mustGet(r, "a")
		job, db := retry.LongWork(c.t.Context()), kv.New(r)
		var calls sync.WaitGroup
		var shed, jobsFailed atomic.Int64
		count := func(n *atomic.Int64, call func() error) {
			calls.Go(func() {
				if call() != nil {
					n.Add(1)
				}
			})
		}
		for i := range 5000 {
			for range 3 {
				count(&shed, func() error { _, err := r.Do(c.t.Context(), get("a")); return err })
			}
			if i%100 == 0 {
				count(&jobsFailed, func() error { _, err := r.Do(job, get("a")); return err })
				count(&jobsFailed, func() error { _, err := r.Get(job, key("a"), 0); return err })
				count(&jobsFailed, func() error { _, err := db.View(job, func(*kv.Tx) error { return nil }); return err })
			}
			time.Sleep(time.Millisecond)
		}
		calls.Wait()
		require.Positive(c.t, shed.Load())
		require.Zero(c.t, jobsFailed.Load())
	})
}

func TestOneKeysFullQueueFailsNoOtherCalls(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(1)
		c.mustGet(r, "a")
		c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			if req.Get.GetLockOwner() != 0 {
				done(&wire.Response{Error: api.Errorf(api.Code_OVERLOADED, "the queue is full"), Contended: true})
			} else {
				time.AfterFunc(30*time.Millisecond, func() { done(serve()) })
			}
		})
		ctx, cancel := context.WithCancel(c.t.Context())
		var locking, reading sync.WaitGroup
		var waiting atomic.Int64
		for range 5000 {
			waiting.Add(1)
			locking.Go(func() {
				_, err := r.Do(ctx, &wire.Request{Key: key("hot"), Get: &wire.Get{LockOwner: 1}})
				assert.True(c.t, api.HasCode(err, api.Code_OVERLOADED), err)
				waiting.Add(-1)
			})
			time.Sleep(100 * time.Microsecond)
		}
		time.Sleep(3 * time.Second)
		assert.InDelta(c.t, 2048, waiting.Load(), 100)
		for range 1000 {
			reading.Go(func() { c.mustGet(r, "a") })
			time.Sleep(10 * time.Microsecond)
		}
		reading.Wait()
		cancel()
		locking.Wait()
	})
}

func TestReaderWhoseJobHangsIsRelieved(t *testing.T) {
	simulate(t, func(c *cluster) {
		r, release := c.open(1), make(chan struct{})
		c.mustGet(r, "a")
		c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			if string(req.Key) == string(key("slow")) {
				<-release
			}
			done(serve())
		})
		var slow sync.WaitGroup
		slow.Go(func() { c.mustGet(r, "slow") })
		synctest.Wait()
		require.Less(c.t, c.mustGet(r, "a"), 5*time.Millisecond)
		close(release)
		slow.Wait()
	})
}

func TestCallsThatPileUpInAFailoverAreNotFailed(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(2)
		c.mustGet(r, "a")
		c.throttle(3, 100*time.Microsecond)
		c.nodes[1].kill()
		time.AfterFunc(200*time.Millisecond, func() { c.place(key("a"), 3) })
		var calls sync.WaitGroup
		for range 5000 {
			calls.Go(func() {
				_, err := r.Do(c.t.Context(), get("a"))
				assert.NoError(c.t, err)
			})
		}
		calls.Wait()
	})
}

func TestFullBudgetHoldsNewWorkButNotWhatHasBegun(t *testing.T) {
	simulate(t, func(c *cluster) {
		release, slow := c.keep("slow"), &wire.RequestBatch{}
		for range maxInFlight {
			slow.Requests = append(slow.Requests, get("slow"))
		}
		require.NoError(c.t, c.stream().Send(slow))
		synctest.Wait()
		stream, fresh, begun := c.stream(), get("a"), commitWith(func(c *wire.Commit) { c.Txn.ReadTimestamp = 1 })
		fresh.Id, begun.Id = 1, 2
		require.NoError(c.t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{fresh, begun}}))
		began := time.Now()
		time.AfterFunc(time.Second/2, release)
		for i, id := range []uint64{2, 1} {
			in, err := stream.Recv()
			require.NoError(c.t, err)
			require.Equal(c.t, id, in.Responses[0].Id)
			require.Nil(c.t, in.Responses[0].Error)
			require.Equal(c.t, time.Duration(i)*time.Second/2, time.Since(began))
		}
	})
}

func TestLargeCommitsAreNotReadUntilThereIsRoom(t *testing.T) {
	simulate(t, func(c *cluster) {
		const clients = 60
		release := c.keep("a")
		var calls sync.WaitGroup
		for i := range uint64(clients) {
			r, commit := c.open(1), increment("a", i+1)
			commit.Txn.Writes[0] = &wire.Write{Key: key("a"), Value: make([]byte, api.MaxValueBytes)}
			calls.Go(func() {
				_, err := r.Commit(c.t.Context(), commit)
				assert.NoError(c.t, err)
			})
		}
		time.Sleep(time.Second)
		read := c.takeRequests()
		require.InDelta(c.t, budgetBytes/(4*api.MaxValueBytes), read, 2)
		require.Zero(c.t, c.mustGet(c.open(1), "b"), "small requests go on")
		time.Sleep(400 * time.Millisecond)
		release()
		calls.Wait()
		require.Equal(c.t, clients+1, read+c.takeRequests(), "a node that is not reading is not silent")
		c.requireBudgetIsFree()
	})
}

func TestCommitsOfManyRowsAreNotDecodedUntilThereIsRoom(t *testing.T) {
	simulate(t, func(c *cluster) {
		const clients, fit = 12, 4
		release := c.keep("a")
		var calls sync.WaitGroup
		for i := range uint64(clients) {
			r, commit := c.open(1), increment("a", i+1)
			commit.Txn.Gets = slices.Repeat([][]byte{key("a")}, int(c.nodes[1].budget.Limit().Rows/fit)-10)
			calls.Go(func() {
				_, err := r.Commit(c.t.Context(), commit)
				assert.NoError(c.t, err)
			})
		}
		time.Sleep(time.Second)
		require.Equal(c.t, fit, c.takeRequests())
		release()
		calls.Wait()
		c.requireBudgetIsFree()
	})
}

// occupy gives each of node 1's workers a request that hangs, and queues one more.
func (c *cluster) occupy() (release func()) {
	release = c.hang(1)
	for range workers() + 1 {
		c.nodes[1].server.Submit(get("a"), func(*wire.Response) {})
		synctest.Wait()
	}
	return release
}

func TestNodeWhoseWorkersAllHangSendsRequestsAway(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(1)
		c.mustGet(r, "a")
		defer c.occupy()()
		time.Sleep(time.Second)
		c.place(key("a"), 3)
		require.Less(c.t, c.mustGet(r, "a"), 100*time.Millisecond)
	})
}

func TestWorkWhoseCallerHasGivenUpIsDropped(t *testing.T) {
	simulate(t, func(c *cluster) {
		timedOut, closed := c.open(1), c.open(1)
		c.mustGet(timedOut, "a")
		c.mustGet(closed, "a")
		release := c.occupy()
		_, err := timedOut.Commit(c.within(50*time.Millisecond), increment("b", 1))
		requireCode(c.t, api.Code_OUTCOME_UNKNOWN, err)
		time.AfterFunc(50*time.Millisecond, closed.Close)
		_, err = closed.Commit(c.t.Context(), increment("b", 2))
		requireCode(c.t, api.Code_OUTCOME_UNKNOWN, err)
		synctest.Wait()
		release()
		time.Sleep(time.Second)
		require.Empty(c.t, c.value("b"))
	})
}

func TestRouterThatStopsReadingHoldsUpOnlyItself(t *testing.T) {
	simulate(t, func(c *cluster) {
		const asked = 200
		value := make([]byte, api.MaxValueBytes)
		c.intercept(1, func(_ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
			done(&wire.Response{Rows: []*wire.Row{{Value: value}}})
		})
		stream, batch := c.stream(), &wire.RequestBatch{}
		for range asked {
			batch.Requests = append(batch.Requests, get("a"))
		}
		require.NoError(c.t, stream.Send(batch))
		time.Sleep(time.Second)
		require.Less(c.t, c.takeRequests(), 8, "no responses pile up")
		require.Zero(c.t, c.mustGet(c.open(1), "a"))

		for answered := 0; answered < asked; {
			in, err := stream.Recv()
			require.NoError(c.t, err)
			for _, resp := range in.Responses {
				require.Len(c.t, resp.Rows, 1)
				answered++
			}
		}
	})
}

func TestReadsAnsweredAllAtOnceCannotOutgrowTheBound(t *testing.T) {
	simulate(t, func(c *cluster) {
		const asked = 100
		value := make([]byte, api.MaxValueBytes)
		c.intercept(1, func(_ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
			time.AfterFunc(time.Second, func() { done(&wire.Response{Rows: []*wire.Row{{Value: value}}}) })
		})
		stream, batch := c.stream(), &wire.RequestBatch{}
		for range asked {
			batch.Requests = append(batch.Requests, get("a"))
		}
		require.NoError(c.t, stream.Send(batch))
		time.Sleep(2 * time.Second)
		require.Less(c.t, c.nodes[1].book.Usage()[account.Client].Bytes, int64(asked/4*len(value)))
		for answered := 0; answered < asked; {
			in, err := stream.Recv()
			require.NoError(c.t, err)
			for _, resp := range in.Responses {
				require.Len(c.t, resp.Rows, 1)
				answered++
			}
		}
		c.requireBudgetIsFree()
	})
}

func TestBulkGivesWayToClientsButGoesOn(t *testing.T) {
	simulate(t, func(c *cluster) {
		const pageTime = 10 * time.Millisecond
		exporters := max(4, runtime.GOMAXPROCS(0))
		var pages atomic.Int64
		c.intercept(1, func(req *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
			time.Sleep(pageTime)
			if req.Export != nil {
				pages.Add(1)
			}
			done(&wire.Response{})
		})
		ctx, cancel := context.WithCancel(c.t.Context())
		var calls sync.WaitGroup
		repeat := func(callers int, do func()) {
			for range callers {
				calls.Go(func() {
					for ctx.Err() == nil {
						do()
					}
				})
			}
		}
		export := &wire.Request{Key: key("a"), End: key("b"), Export: &wire.Export{End: 1}}
		repeat(exporters, func() { _, _ = c.nodes[2].router.Do(ctx, export) })
		time.Sleep(time.Second)
		assert.Greater(c.t, pages.Load(), int64(75*exporters), "an idle node holds nothing back")

		r := c.open(1)
		repeat(2*workers(), func() { _, _ = c.nodes[1].router.Do(ctx, get("a")) })
		repeat(1, func() { _, _ = r.Do(ctx, get("a")) })
		time.Sleep(time.Second)
		pages.Store(0)
		time.Sleep(time.Second)
		assert.Less(c.t, pages.Load(), int64(50*exporters))
		assert.Greater(c.t, pages.Load(), int64(15*exporters), "none waits much longer than 50 ms")
		cancel()
		calls.Wait()
		time.Sleep(time.Second)
	})
}

func TestSlowRequestIsSentOnce(t *testing.T) {
	for _, own := range []bool{false, true} {
		simulate(t, func(c *cluster) {
			r := c.nodes[1].router
			if !own {
				r = c.open(1)
			}
			var copies atomic.Int64
			c.intercept(1, func(_ *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
				copies.Add(1)
				time.AfterFunc(20*time.Second, func() { done(serve()) })
			})
			c.mustGet(r, "a")
			require.EqualValues(c.t, 1, copies.Load())
		})
	}
}

// A transaction asks for credit where it first reads, which here is not the node that cannot keep up.
func TestTransactionsThatPileUpAtTheirCommitsAreNotBegun(t *testing.T) {
	simulate(t, func(c *cluster) {
		const perSecond = 1000
		c.splitQuietly("m")
		c.place(key("z"), 2)
		c.throttle(2, time.Second/perSecond)
		c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			if req.Get == nil {
				done(serve())
				return
			}
			done(&wire.Response{Timestamp: 1, Rows: []*wire.Row{{Timestamp: 1}}})
		})
		db := kv.New(c.open(1))
		var calls sync.WaitGroup
		var waiting, committed atomic.Int64
		offer := func(perMilli int, d time.Duration) {
			committed.Store(0)
			for range d / time.Millisecond {
				for range perMilli {
					waiting.Add(1)
					calls.Go(func() {
						defer waiting.Add(-1)
						_, err := db.Update(c.t.Context(), func(tx *kv.Tx) error {
							if _, err := tx.Get(key("a")); err != nil {
								return err
							}
							return tx.Put(key("z"), nil)
						})
						if err == nil {
							committed.Add(1)
						}
					})
				}
				time.Sleep(time.Millisecond)
			}
		}
		offer(3, 10*time.Second)
		offer(3, 10*time.Second)
		assert.Greater(c.t, committed.Load(), int64(10*perSecond*8/10))
		assert.Less(c.t, waiting.Load(), int64(6*perSecond), "of an excess of 40 seconds' worth")
		calls.Wait()
	})
}
