package transport

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/test/bubble"
)

func simulate(t *testing.T, test func(*testing.T, *world)) {
	bubble.Test(t, func(t *testing.T) { test(t, &world{t: t}) })
}

func TestMessagesOfManyRangesShareBatchesInOrder(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a := w.start(1, func(c *Config) { c.Limits.BatchBytes = 100 * new(wire.RangeMessage).Weight() })
		for i := range uint64(1000) {
			a.Send(2, &wire.RangeMessage{Range: i})
		}
		time.Sleep(attemptEvery / 2)
		b := w.start(2)
		for i := range uint64(1000) {
			require.Equal(t, i, (<-b.messages).Range)
		}
		require.EqualValues(t, 10, b.batches.Load())
	})
}

// R4: every batch carries the sender's log position, and only a checked sender's messages count.
func TestUncheckedSenderIsHeardButNotDelivered(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		a.position.Store(42)
		b.unchecked.Store(true)
		a.chatter(2, time.Second)
		time.Sleep(time.Second)
		require.EqualValues(t, 4, b.heartbeats.Load())
		require.EqualValues(t, 42, b.admittedPosition.Load())
		require.Zero(t, b.drain())

		b.unchecked.Store(false)
		a.chatter(2, time.Second)
		require.Equal(t, 4, b.drain())
	})
}

func TestFirstMessagesWaitForTheCheckThatTheyOvertook(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		b.unchecked.Store(true)
		a.Send(2, &wire.RangeMessage{})
		time.Sleep(50 * time.Millisecond)
		b.unchecked.Store(false)
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, 1, b.drain())
	})
}

// T1: a batch raises the receiver's clock, unless the sender's is far ahead.
func TestBatchesCarryTheClock(t *testing.T) {
	for ahead, raised := range map[time.Duration]bool{hlc.MaxOffset / 2: true, time.Hour: false} {
		simulate(t, func(t *testing.T, w *world) {
			a := w.start(1, func(c *Config) { c.Clock = hlc.NewClock(func() time.Time { return time.Now().Add(ahead) }) })
			b := w.start(2)
			a.Send(2, &wire.RangeMessage{})
			<-b.messages
			require.Equal(t, raised, b.cfg.Clock.Now() > b.cfg.Clock.Wall())
		})
	}
}

func TestHeartbeatsPassAStoreThatTakesNoMessages(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const limit = 1 << 20
		a, b := w.start(1, func(c *Config) { c.Limits.QueueBytes = limit }), w.start(2)
		for range cap(b.messages) {
			b.messages <- nil
		}
		for range 40 {
			a.Send(2, bulk(limit/2))
			synctest.Wait()
		}
		a.chatter(2, 5*time.Second)
		require.EqualValues(t, 20, b.heartbeats.Load())
		q := a.link(2).ranges.queue
		q.mu.Lock()
		defer q.mu.Unlock()
		require.Equal(t, 2*bulk(limit/2).Weight(), q.bytes, "the queue is full, and has dropped the rest")
	})
}

func TestMessageLargerThanTheQueuePasses(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1, func(c *Config) { c.Limits.QueueBytes = 1024 }), w.start(2)
		a.Send(2, bulk(api.MaxTxnBytes))
		require.Len(t, (<-b.messages).Entries[0].Data, api.MaxTxnBytes)
	})
}

func TestPeerIsReachedSoonAfterAnOutage(t *testing.T) {
	for outage := 2 * time.Second; outage < 9*time.Second; outage += 750 * time.Millisecond {
		for _, silent := range []bool{true, false} {
			t.Run(fmt.Sprint(outage, " silent=", silent), func(t *testing.T) {
				simulate(t, func(t *testing.T, w *world) { reachAfterOutage(t, w, outage, silent) })
			})
		}
	}
}

func reachAfterOutage(t *testing.T, w *world, outage time.Duration, silent bool) {
	a, b := w.start(1), w.start(2)
	a.chatter(2, time.Second)
	w.cut.Store(silent)
	if !silent {
		b.stop()
	}
	a.chatter(2, outage)
	w.cut.Store(false)
	if !silent {
		b = w.start(2)
	}
	b.drain()
	b.heartbeats.Store(0)
	a.chatter(2, 300*time.Millisecond)
	require.NotZero(t, b.drain())
	require.NotZero(t, b.heartbeats.Load())
}

func TestIdleConnectionIsClosedAndMadeAgain(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		a.Send(2, &wire.RangeMessage{})
		time.Sleep(3 * idlePeriod)
		require.Error(t, a.link(2).ranges.current.Load().ctx.Err())
		a.Send(2, &wire.RangeMessage{})
		synctest.Wait()
		require.Equal(t, 2, b.drain())
	})
}

// R4: what is meant for a lost disk never reaches the one that replaced it.
func TestStreamForAnotherLifeOrClusterIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a := w.start(1)
		reborn := w.start(wire.NewStoreID(2, 1))
		foreign := w.start(3, func(c *Config) { c.Cluster = 2 })
		a.chatter(2, time.Second)
		a.chatter(3, time.Second)
		for _, e := range []*end{reborn, foreign} {
			require.Zero(t, e.drain())
			require.Zero(t, e.heartbeats.Load())
		}
		a.chatter(reborn.cfg.Self, time.Second)
		require.Equal(t, 4, reborn.drain())
	})
}

func TestOtherWireVersionIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		options := w.start(2).cfg.RPC
		options.Protocol = protocol.Versions{Oldest: protocol.Newest + 1, Newest: protocol.Newest + 1}
		stream, err := rpc.OpenStream(t.Context(), "2", rpc.PeerMessages, options)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&wire.PeerBatch{Hello: &wire.Hello{Cluster: 1, From: 1, To: 2}}))
		require.ErrorContains(t, stream.Recv(&wire.Ack{}), "protocol version")
	})
}

// R4: a superseded store is told so, on a stream that is already open as well.
func TestSupersededSenderIsToldAndCutOff(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		a.chatter(2, time.Second)
		require.False(t, a.toldSuperseded.Load())
		b.supersedes.Store(1)
		a.chatter(2, time.Second)
		require.True(t, a.toldSuperseded.Load())
		b.drain()
		a.chatter(2, 5*time.Second)
		require.Zero(t, b.drain())
	})
}

// R4: the receiver never calls the sender, as if that address led to another process.
func TestSenderHearsWhatIsRememberedOfItOnItsOwnStream(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.start(1), w.start(2)
		b.admittedPosition.Store(5)
		require.NoError(t, a.Greet(t.Context(), 2))
		require.EqualValues(t, 5, a.echoed.Load())
		a.chatter(2, time.Second)
		a.position.Store(9)
		a.chatter(2, 2*time.Second)
		require.EqualValues(t, 9, a.echoed.Load())
	})
}
