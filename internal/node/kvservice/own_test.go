package kvservice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestOwnCallerServesItsRequestButNeverWaitsForTheDisk(t *testing.T) {
	simulate(t, func(c *cluster) {
		answers := make(chan *wire.Response, 1)
		submit := func() { c.nodes[1].server.SubmitHere(get("a"), func(resp *wire.Response) { answers <- resp }) }
		time.Sleep(time.Millisecond) // The workers finish what the cluster's start gave them.
		submit()
		require.Len(c.t, answers, 1)
		require.False(c.t, (<-answers).Redirect)

		c.intercept(1, func(_ *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			time.Sleep(time.Second)
			done(serve())
		})
		submit()
		require.Empty(c.t, answers)
		require.False(c.t, (<-answers).Redirect)
	})
}
