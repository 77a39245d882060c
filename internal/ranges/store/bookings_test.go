package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// rival has an anchor of its own, so that it shares no key (X9).
func rival(keys ...string) *wire.Request {
	part := partThatWrites(keys...)
	part.Prepare.Id.Anchor = Key(fmt.Sprint("a", part.Prepare.Attempt.Nonce))
	return part
}

// asBooking also lets time pass, so that the next transaction is younger.
func asBooking(part *wire.Request) *wire.Request {
	time.Sleep(time.Millisecond)
	booking := part.CloneVT()
	booking.Prepare.Books, booking.Prepare.Alone = true, true
	booking.Prepare.Attempt.Nonce += 2
	return booking
}

// X10.
func TestBookingKeepsOnlyYoungerPartsAway(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		older := rival("s")
		time.Sleep(time.Millisecond)
		own := rival("r", "s")
		require.False(t, c.Must(asBooking(own)).Behind)
		require.True(t, c.Must(rival("r")).Yielded)
		began := time.Now()
		c.Must(Put("r", "beside"))
		require.Equal(t, "beside", Value(c.Must(Get("r", 0))))
		for _, part := range []*wire.Request{older, own, rival("r")} {
			require.NotZero(t, c.Must(part).Timestamp)
			c.Must(&wire.Request{Key: part.Key, Resolve: &wire.Resolve{Attempt: part.Prepare.Attempt.Nonce}})
		}
		require.Less(t, time.Since(began), txn.BookingTime/2)
	})
}

func TestBookingOfADeadCoordinatorLapses(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		c.Must(asBooking(rival("r")))
		next, began := asBooking(rival("r")), time.Now()
		require.True(t, c.Must(next).Behind)
		require.True(t, c.Must(next).Behind)
		require.False(t, c.Must(next).Behind)
		require.InDelta(t, txn.BookingTime, time.Since(began), float64(100*time.Millisecond))
	})
}

func TestCancelledBookingEndsAtOnceAndForGood(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		booking := asBooking(rival("r"))
		cancel := booking.CloneVT()
		cancel.Prepare.Txn = &wire.Txn{}
		c.Must(booking)
		c.Must(cancel)
		require.True(t, c.Must(booking).Yielded, "a late copy")
		require.NotZero(t, c.Must(rival("r")).Timestamp)
	})
}

// X12.
func TestBookingYieldsIfItsWaitWouldBeLongOrInVain(t *testing.T) {
	for name, spoil := range map[string]func(*Cluster) *wire.Request{
		"an older one's lock": func(c *Cluster) *wire.Request {
			get := Get("r", 0)
			get.Get.LockOwner, get.Get.Claim = 1, &wire.Claim{Since: 1}
			c.Must(get)
			return rival("r")
		},
		"a read that has changed": func(c *Cluster) *wire.Request {
			part := partThatReads(c)
			c.Must(Put("r", "new"))
			return part
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Split("k")
				require.True(t, c.Must(asBooking(spoil(c))).Yielded)
			})
		})
	}
}
