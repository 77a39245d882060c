package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/known"
)

func TestEntriesThatCameWhileTheirFetchWaitedDoNotCrossAgain(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		leader, follower := w.start(1), w.start(2)
		leader.fetchTime.Store(int64(time.Second))
		for other := range uint64(fetchesPerPeer) {
			leader.Send(2, appendOf(2+other, 9, largeBytes))
		}
		synctest.Wait()
		leader.Send(2, appendOf(1, 1, largeBytes))
		time.Sleep(time.Second / 2)
		follower.has.Store(1) // as from the range's next leader
		time.Sleep(time.Minute)
		require.Equal(t, fetchesPerPeer+1, follower.drain())
		require.EqualValues(t, fetchesPerPeer, leader.served.Load())
	})
}

func TestEntryThatTwoLeadersAnnounceAtOnceCrossesOnce(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		old, next, follower := w.start(1), w.start(2), w.start(3)
		for _, leader := range []*end{old, next} {
			leader.fetchTime.Store(int64(time.Second))
			leader.Send(3, appendOf(1, 1, largeBytes))
			time.Sleep(time.Second / 4)
		}
		<-follower.messages
		follower.has.Store(1)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, old.served.Load()+next.served.Load())
	})
}

func TestRangeThatAwaitsAFollowerDoesNotWaitForItsOldLeadersLink(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		old, next, follower := w.start(1), w.start(2), w.start(3)
		old.fetchTime.Store(int64(fetchPatience / 2))
		old.Send(3, appendOf(1, 1, largeBytes))
		synctest.Wait()
		next.Send(3, appendOf(1, 1, largeBytes))
		synctest.Wait()
		began, awaited := time.Now(), appendOf(1, 2, 1)
		awaited.Awaited = true
		next.Send(3, awaited)
		require.Len(t, (<-follower.messages).Entries, 1)
		require.LessOrEqual(t, time.Since(began), lookAtCrossing)
	})
}

// A node that gives its leases away loses what it has of each unfinished block.
func TestSlowLinkHasOneUnfinishedBlockAtATime(t *testing.T) {
	if known.Issue(t, "A lease move can send an import's rows over a slow link twice", "bytes of unfinished blocks") {
		return
	}
	simulate(t, func(t *testing.T, w *world) {
		const blockBytes = 20
		receiver, link := w.start(1), time.NewTicker(100*time.Millisecond)
		defer link.Stop()
		var unfinished atomic.Int64
		var fetches sync.WaitGroup
		for i := range wire.StoreID(fetchesAtOnce) {
			w.start(2+i).ServeRows(func(_ *wire.Fetch, send func([]byte) error) (err error) {
				for n := 0; n < blockBytes && err == nil; n++ {
					<-link.C
					unfinished.Add(1)
					err = send([]byte{0})
				}
				return err
			}, nil)
			fetches.Go(func() {
				bytes, _ := receiver.fetchBlock(2 + i)
				unfinished.Add(-int64(bytes))
			})
		}
		time.Sleep(6 * time.Second)
		atRisk := unfinished.Load()
		fetches.Wait()
		require.LessOrEqual(t, atRisk, int64(blockBytes), "bytes of unfinished blocks")
	})
}
