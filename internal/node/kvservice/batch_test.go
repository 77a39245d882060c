package kvservice_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// compact returns a batch of plain gets, whose IDs count from one.
func compact(t *testing.T, wanted ...[]byte) *wire.RequestBatch {
	var encoded []byte
	for i, key := range wanted {
		var d wire.Draft
		d.Set(&wire.Request{Key: key, Get: &wire.Get{}}, 0, false)
		encoded = d.AppendTo(encoded, uint64(i+1))
	}
	batch := &wire.RequestBatch{}
	require.NoError(t, batch.UnmarshalVT(encoded))
	return batch
}

func TestGetsFromMemoryShareAFrameWithTheRestAndPassTheSameChecks(t *testing.T) {
	simulate(t, func(c *cluster) {
		_, err := c.open(1).Commit(c.t.Context(), increment("a", 1))
		require.NoError(c.t, err)
		secret, long := keys.System("table", []byte("row")), key(string(make([]byte, api.MaxKeyBytes+1)))
		c.mu.Lock()
		for _, key := range [][]byte{secret, long} {
			c.rows[string(key)] = &wire.Row{Key: key, Timestamp: 1}
		}
		c.mu.Unlock()

		stream := c.stream()
		require.NoError(c.t, stream.Send(compact(c.t, key("a"), secret, long, key("absent"))))
		in, err := stream.Recv()
		require.NoError(c.t, err)
		require.Len(c.t, in.Found, 1)
		require.Equal(c.t, "1", string((&wire.Answer{Bytes: in.Found[0]}).Found().Value))
		require.Len(c.t, in.Responses, 3)
		require.Equal(c.t, &wire.Response{Id: 4}, in.Responses[2])
		requireCode(c.t, api.Code_PERMISSION_DENIED, in.Responses[0].Err())
		requireCode(c.t, api.Code_INVALID, in.Responses[1].Err())
	})
}

func TestLoneCallerWaitsForNoFlushAfterManyReads(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(1)
		c.mustGet(r, "a")
		responses := r.TryReads(c.t.Context(), slices.Repeat([]*wire.Request{get("a")}, 100))
		require.NotContains(c.t, responses, (*wire.Response)(nil))
		require.Zero(c.t, c.mustGet(r, "a"))
	})
}

func TestLateResponseGoesWithASteadyRoutersNextBatchOrSoonAfter(t *testing.T) {
	simulate(t, func(c *cluster) {
		store := c.nodes[1].store
		store.mu.Lock()
		store.interceptIsBrief = true
		store.mu.Unlock()
		c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			if req.Commit != nil {
				time.AfterFunc(time.Millisecond, func() { done(serve()) })
			} else {
				done(serve())
			}
		})
		stream := c.stream()
		send := func(steady bool, req *wire.Request) {
			require.NoError(c.t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{req}, Steady: steady}))
		}
		await := func(responses int) time.Duration {
			began := time.Now()
			in, err := stream.Recv()
			require.NoError(c.t, err)
			require.Len(c.t, in.Responses, responses)
			return time.Since(began)
		}
		commit := &wire.Request{Key: key("a"), Commit: increment("a", 1)}
		send(false, commit)
		require.Equal(c.t, time.Millisecond, await(1))
		send(true, commit)
		require.Equal(c.t, 5*time.Millisecond, await(1))
		send(true, commit)
		time.Sleep(3 * time.Millisecond)
		send(true, get("a"))
		require.Zero(c.t, await(2))
	})
}
