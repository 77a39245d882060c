package store_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// A node detaches by stopping its server, which waits for every call.
func TestCopyThatWaitsForTheDiskDoesNotHoldUpAStop(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Cut(3, true)
		c.Must(Put("k", "v"))
		c.Transfer("k", 2)
		view, err := c.Engine(2).Pin()
		require.NoError(t, err)
		defer view.Close()
		m, err := replica.Load(view.Local, c.Route("k").Range.Id)
		require.NoError(t, err)
		var body bytes.Buffer
		require.NoError(t, view.WriteSnapshot(&body, m.State.Range.Span()))
		header := &wire.SnapshotHeader{
			State: command.Encode(m.State), Progress: command.Encode(m.Progress), To: m.State.Range.ReplicaOn(3).Serial, LeaderTerm: m.Progress.Term,
		}

		c.Stall(3, true)
		received := make(chan error, 1)
		go func() { received <- c.Store(3).ReceiveSnapshot(t.Context(), 2, header, &body) }()
		time.Sleep(time.Second)
		waited, ended := len(received) == 0, false
		c.Store(3).Stop(false, func() {
			time.Sleep(time.Second)
			ended = len(received) > 0
			c.Stall(3, false)
		})
		require.True(t, waited)
		require.True(t, ended)
	})
}
