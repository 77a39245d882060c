package kv

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/bubble"
)

// P5, X8: the lock goes only to those for whom the holder's answer is fresh, and only for a short while.
func TestWhoGetsALockHandedOver(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// The second transaction comes 10 ms after the first has asked for the lock.
		queued, used time.Duration
		position     uint32
		want         string
	}{
		"it came before the holder read": {queued: 20 * ms, want: "handed over"},
		"it may have come after":         {queued: 10 * ms, want: "asks"},
		"the batch has had its time":     {queued: 20 * ms, used: batchTime, want: "asks"},
		"the batch is full":              {queued: 20 * ms, position: maxBatch, want: "asks"},
		"the first is stuck":             {queued: 20 * ms, used: batchPatience, want: "alone"},
	} {
		bubble.Test(t, func(t *testing.T) {
			var bs batches
			key, asked, second := []byte("k"), time.Now(), make(chan string, 1)
			first, _ := bs.join(t.Context(), key, nil)
			time.AfterFunc(10*ms, func() {
				switch b, from := bs.join(t.Context(), key, nil); {
				case b == nil:
					second <- "alone"
				case from == nil:
					bs.leave(b, nil)
					second <- "asks"
				default:
					bs.leave(b, nil)
					second <- "handed over"
				}
			})
			time.Sleep(30 * ms)
			bs.granted(first, asked, c.queued)
			time.Sleep(c.used)
			require.Equal(t, c.want == "handed over", bs.leave(first, &handover{position: c.position}), name)
			require.Equal(t, c.want, <-second, name)
			require.Empty(t, bs.byKey)
		})
	}
}

// P10: a holder that is slow to grant the lock breaks up no batch, so the backlog costs few round trips.
func TestBacklogBehindASlowGrantStaysInBatches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const backlog, roundTrip = 1000, 10 * time.Millisecond
		var bs batches
		var callers sync.WaitGroup
		key, trips := []byte("k"), make(chan struct{}, backlog)
		served := time.Now().Add(20 * batchPatience)
		for range backlog {
			callers.Go(func() {
				b, from := bs.join(t.Context(), key, nil)
				if from == nil {
					asked := time.Now()
					time.Sleep(max(time.Until(served), roundTrip))
					trips <- struct{}{}
					if b == nil {
						return
					}
					bs.granted(b, asked, time.Since(asked)/2)
					from = &handover{}
				}
				bs.leave(b, &handover{position: from.position + 1})
			})
		}
		callers.Wait()
		require.LessOrEqual(t, len(trips), backlog/maxBatch+1)
	})
}

// The next batch's lock waits for this one's commits, which would otherwise wait for the router's next flush.
func TestCommitsOfACrowdedBatchAreUrgent(t *testing.T) {
	for waiting, urgent := range []bool{false, false, true} {
		tx := &Tx{db: &DB{}, batch: &batch{}}
		for range waiting {
			tx.batch.waiting = append(tx.batch.waiting, &waiter{turn: make(chan *handover, 1)})
		}
		tx.offer(nil, nil, nil, 1)
		require.Equal(t, urgent, tx.urgent, "%d wait", waiting)
	}
}

// X8: a write that comes with an add goes only where one state has room for that add, and all that both runs have read.
func TestWhatIsHandedOverAfterAnAdd(t *testing.T) {
	hot, total := []byte("hot"), []byte("total")
	for name, c := range map[string]struct {
		known         []byte
		reads         []*wire.Span
		nextReadsMore bool
		// roomy says that all those reads hold at a time when the counter had room.
		roomy  bool
		handed bool
	}{
		"the last commit added there": {known: total, handed: true},
		"it added elsewhere":          {known: []byte("other")},
		"this run has read more":      {known: total, reads: []*wire.Span{{Start: []byte("other")}}},
		"the next run reads more":     {known: total, nextReadsMore: true},
		"both agree with that commit": {known: total, reads: []*wire.Span{{Start: []byte("other")}}, nextReadsMore: true, roomy: true, handed: true},
	} {
		next := &waiter{turn: make(chan *handover, 1)}
		b := &batch{key: hot, readAfter: time.Now(), until: time.Now().Add(time.Hour), waiting: []*waiter{next}}
		tx := &Tx{db: &DB{}, batch: b, early: &wire.Condition{Key: hot}, counters: [][]byte{c.known}}
		if c.nextReadsMore {
			next.guest = &guest{}
			tx.company = &company{guests: map[*guest][]sight{next.guest: {}}, roomy: c.roomy}
		}
		require.NoError(t, tx.Put(hot, nil))
		require.NoError(t, tx.Add(total, 1))
		tx.handOver(&wire.TxnID{Anchor: hot}, &wire.Txn{Reads: c.reads, Writes: tx.writes.list})
		require.Equal(t, c.handed, <-next.turn != nil, name)
	}
}
