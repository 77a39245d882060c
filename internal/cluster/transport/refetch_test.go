package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
