package kvservice_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// X4: a commit whose reply was lost is sent again, after a lease move and a split, and applies once.
func TestResentCommitAppliesOnce(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(1)
		c.mustGet(r, "n")
		c.silence(1)
		time.AfterFunc(failover, func() {
			c.splitQuietly("m")
			c.place(key("n"), 2)
		})
		resp, err := r.Commit(c.within(time.Minute), increment("n", 1))
		require.NoError(c.t, err)
		require.True(c.t, resp.Repeated)
		require.Equal(c.t, "1", c.value("n"))
	})
}

func TestOutcomeIsUnknownOnlyIfTheCommitWasSent(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(1)
		c.mustGet(r, "a")
		for _, store := range c.Stores() {
			c.silence(store, client)
		}
		_, err := r.Commit(c.within(3*time.Second), increment("a", 1))
		requireCode(c.t, api.Code_OUTCOME_UNKNOWN, err)
		_, err = r.Commit(c.within(3*time.Second), increment("a", 2))
		requireCode(c.t, api.Code_UNAVAILABLE, err)
		_, err = r.Do(c.within(time.Second), get("a"))
		requireCode(c.t, api.Code_UNAVAILABLE, err)
		require.Equal(c.t, "1", c.value("a"))
	})
}

func TestCommitToADeadHolderIsUnavailable(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(2)
		c.mustGet(r, "a")
		c.nodes[1].kill()
		time.Sleep(time.Millisecond)
		_, err := r.Commit(c.within(3*time.Second), increment("a", 1))
		requireCode(c.t, api.Code_UNAVAILABLE, err)
		require.ErrorContains(c.t, err, "node 1 cannot be reached")
	})
}

// lateCopy makes store 1 keep a commit's first copy in doubt and refuse the next few. It returns a
// function that lets the first copy arrive.
func lateCopy(c *cluster, refusals int32, code api.Code) (arrive func() *wire.Response) {
	var copies atomic.Int32
	first := make(chan func() *wire.Response, 1)
	c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
		if req.Commit == nil {
			done(serve())
			return
		}
		switch n := copies.Add(1); {
		case n == 1:
			first <- serve
			done(wire.Failure(api.Errorf(api.Code_OUTCOME_UNKNOWN, "lost the lease")))
		case n <= 1+refusals:
			done(wire.Failure(api.Errorf(code, "refused")))
		default:
			done(serve())
		}
	})
	return func() *wire.Response { return (<-first)() }
}

// P4: a commit that was reported as failed cannot apply later.
func TestRefusalAfterDoubtBarsTheEarlierCopy(t *testing.T) {
	for name, forwarded := range map[string]bool{"direct": false, "forwarded": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				if forwarded {
					c.silence(1, client)
				}
				arrive := lateCopy(c, 100, api.Code_SPAN_BUSY)
				_, err := c.open(2).Commit(c.within(time.Minute), increment("a", 1))
				requireCode(c.t, api.Code_SPAN_BUSY, err)
				requireCode(c.t, api.Code_ABORTED, arrive().Err())
				require.Empty(c.t, c.value("a"))
			})
		})
	}
}

// P4: the same holds under a caller's own ID, which can be used again. Even a conflict may spare an earlier
// copy, which checked its reads before the range's history moved past them.
func TestRefusalAfterDoubtBarsOnlyThatCallOfAnOwnID(t *testing.T) {
	for _, code := range []api.Code{api.Code_SPAN_BUSY, api.Code_CONFLICT} {
		commit := increment("a", 0)
		commit.Id.Born = 0
		simulate(t, func(c *cluster) {
			arrive, router := lateCopy(c, 1, code), c.open(1)
			_, err := router.Commit(c.within(time.Minute), commit)
			requireCode(c.t, code, err)
			requireCode(c.t, api.Code_ABORTED, arrive().Err())
			require.Empty(c.t, c.value("a"))
			_, err = router.Commit(c.within(time.Minute), commit)
			require.NoError(c.t, err)
			require.Equal(c.t, "1", c.value("a"))
		})
	}
}

func TestOwnIDWhoseFirstCopyAppliedIsNotRefused(t *testing.T) {
	commit := increment("a", 0)
	commit.Id.Born = 0
	simulate(t, func(c *cluster) {
		var copies atomic.Int32
		c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			switch {
			case req.Commit == nil || copies.Add(1) > 2:
				done(serve())
			case copies.Load() == 1:
				serve()
				done(wire.Failure(api.Errorf(api.Code_OUTCOME_UNKNOWN, "lost the lease")))
			default:
				done(wire.Failure(api.Errorf(api.Code_SPAN_BUSY, "busy")))
			}
		})
		_, err := c.open(1).Commit(c.within(time.Minute), commit)
		require.NoError(c.t, err)
		require.Equal(c.t, "1", c.value("a"))
	})
}
