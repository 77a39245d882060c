package store_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func prepareOf(key string) *wire.Request {
	now := uint64(time.Now().UnixNano())
	return &wire.Request{Key: Key(key), Prepare: &wire.Prepare{
		Id: NewID(Key("anchor")), Attempt: &wire.Attempt{Nonce: 1, Born: now, Priority: now}, Txn: increment(key).Commit.Txn,
	}}
}

// askFirst has the second store send a request to the first.
func askFirst(c *Cluster, req *wire.Request) <-chan *wire.Response {
	answer := make(chan *wire.Response, 2)
	require.True(c.T, c.Store(2).AskPeer(1, req, func(resp *wire.Response) { answer <- resp }))
	return answer
}

func TestPeersPreparesEachGetTheirOwnAnswer(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		const many = 600 // more than one parcel holds
		for i := range many {
			c.Must(Put(fmt.Sprint("k", i), fmt.Sprint(i)))
		}
		var answers []<-chan *wire.Response
		for i := range many {
			req := prepareOf(fmt.Sprint("k", i))
			req.Urgent = i%100 == 0
			answers = append(answers, askFirst(c, req))
		}
		for i, answer := range answers {
			require.Equal(t, fmt.Sprint(i+1), Value(<-answer))
		}
		for _, bad := range []*wire.Request{Get("k", 0), {Key: Key("k"), Prepare: &wire.Prepare{}}} {
			require.True(t, api.HasCode((<-askFirst(c, bad)).Err(), api.Code_INVALID))
		}
		require.False(t, c.Store(2).AskPeer(4, prepareOf("k"), nil), "that store is no peer")
	})
}

// A4: a slow answer is waited for, and a lost one or a silent peer is not.
func TestRequestToAPeerEndsOnceWhateverHappens(t *testing.T) {
	isParcel := func(m *wire.RangeMessage) bool { return m.Kind == wire.RangeMessage_PARCEL }
	for name, test := range map[string]struct {
		disturb  func(*Cluster)
		answered bool
		within   time.Duration
	}{
		"slow": {func(c *Cluster) {
			c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
				if from == 1 && isParcel(m) {
					time.AfterFunc(400*time.Millisecond, func() { c.Store(2).Deliver(1, []*wire.RangeMessage{m}) })
				}
				return from != 1 || !isParcel(m)
			})
		}, true, time.Second},
		"late": {func(c *Cluster) { c.Lag(2, 3*time.Second) }, false, 2 * time.Second},
		"lost": {func(c *Cluster) {
			c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return !isParcel(m) })
		}, false, 2 * time.Second},
		"dead store": {func(c *Cluster) { c.Crash(1) }, false, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				test.disturb(c)
				began, answer := time.Now(), askFirst(c, prepareOf("m"))
				require.Equal(t, test.answered, <-answer != nil)
				require.Less(t, time.Since(began), test.within)
				time.Sleep(4 * time.Second)
				require.Empty(t, answer)
			})
		})
	}
}

// X1: the vote for another part must not be taken for this one's.
func TestAnswerToAnEarlierIncarnationIsIgnored(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		var kept atomic.Pointer[wire.RangeMessage]
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if from == 1 && m.Kind == wire.RangeMessage_PARCEL {
				kept.CompareAndSwap(nil, m)
				return false
			}
			return true
		})
		askFirst(c, prepareOf("a"))
		time.Sleep(10 * time.Millisecond)
		c.Crash(2)
		c.Restart(2)
		time.Sleep(3 * time.Second)
		answer := askFirst(c, prepareOf("b"))
		c.Store(2).Deliver(1, []*wire.RangeMessage{kept.Load()})
		require.Nil(t, <-answer)
	})
}

// The votes on a batch of entries are all given by one task.
func TestBurstOfUrgentItemsSharesParcels(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		const many = 100
		c.Must(Put("k", "0"))
		var parcels atomic.Int32
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if from == 1 && m.Kind == wire.RangeMessage_PARCEL {
				parcels.Add(1)
			}
			return true
		})
		var answers []<-chan *wire.Response
		for i := range many {
			req := prepareOf(fmt.Sprint("k", i))
			req.Urgent = true
			answers = append(answers, askFirst(c, req))
		}
		for _, answer := range answers {
			require.Equal(t, "1", Value(<-answer))
		}
		require.Less(t, int(parcels.Load()), many)
	})
}
