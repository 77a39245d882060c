package permit

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/test/bubble"
)

const other wire.StoreID = 2

// support lasts for ever, under one epoch in both directions.
type support struct {
	lease.Peer
	epoch uint64
}

func (s *support) Grant() liveness.Grant                  { return liveness.Grant{Epoch: s.epoch} }
func (s *support) Supported() uint64                      { return s.epoch }
func (*support) Ceilings() (ended, current hlc.Timestamp) { return 0, 1000 }

// store is a book whose notes the test delivers.
type store struct {
	*Book
	support support
	// stood is the time that has passed without the book's running.
	stood atomic.Int64
}

func withStore(t *testing.T, test func(*store)) {
	bubble.Test(t, func(*testing.T) {
		s, began := &store{support: support{epoch: 1}}, time.Now().Add(-time.Second)
		drop := func(wire.StoreID, *wire.PermitNote) {}
		s.Book = NewBook(Config{
			Clock: hlc.NewClock(time.Now), Reactor: reactor.New(), Send: drop, Spare: drop, Arrived: func() {},
			Mono:    func() time.Duration { return time.Since(began) + time.Duration(s.stood.Load()) },
			Support: func(wire.StoreID) lease.Peer { return &s.support },
		})
		defer time.Sleep(time.Minute)
		defer s.Close()
		s.Set(true)
		test(s)
	})
}

func (s *store) answerTo(r *wire.PermitRequest) *wire.PermitAnswer {
	s.Receive(other, &wire.PermitNote{Request: r}, false)
	return s.Rider(other).GetAnswer()
}

func TestStoreThatStoodStillBlamesNobody(t *testing.T) {
	withStore(t, func(s *store) {
		s.Watch(other, nil, func(bool) {})
		time.Sleep(time.Millisecond)
		s.stood.Add(int64(time.Second))
		time.Sleep(2 * lookGap)
		require.False(t, s.Silent(other))
		time.Sleep(shortest / patienceShare)
		require.True(t, s.Silent(other))

		s.stood.Add(int64(100 * time.Millisecond))
		require.False(t, s.Silent(other), "an answer may have come meanwhile")
		time.Sleep(lookGap)
		require.False(t, s.Silent(other))
		time.Sleep(3 * lookGap)
		require.True(t, s.Silent(other))
		s.Heard(other)
		require.False(t, s.Silent(other) || s.Unheard(other))
	})
}

// It runs for less than two looks at a time.
func TestSlowStoreThatKeepsStandingStillFindsAnotherSilent(t *testing.T) {
	for _, hearsOthers := range []bool{true, false} {
		withStore(t, func(s *store) {
			s.cfg.Slow = func() bool { return true }
			s.Watch(other, nil, func(bool) {})
			for stills := range 4 {
				time.Sleep(lookGap + time.Millisecond)
				require.Equal(t, hearsOthers && stills >= stillsUntilSilent, s.Silent(other))
				if hearsOthers {
					s.Heard(other + 1)
				}
				s.stood.Add(int64(135 * time.Millisecond))
			}
			s.Heard(other)
			require.False(t, s.Silent(other))
		})
	}
}

// L4, L12, L13.
func TestRevocationWaitsForThePermitAndIsListedUntilHeeded(t *testing.T) {
	withStore(t, func(s *store) {
		require.Nil(t, s.answerTo(&wire.PermitRequest{Epoch: 7, Length: int64(time.Hour)}), "that epoch is not the one that lasts")
		require.Equal(t, hlc.Timestamp(1000), s.answerTo(&wire.PermitRequest{Epoch: 1, Length: int64(shortest), Ceiling: 2000}).Ceiling)
		time.Sleep(shortest - 1)
		_, revoked := s.With(other).Revoke(1, 10, 3)
		require.False(t, revoked)
		time.Sleep(time.Nanosecond)
		for rangeID := range uint64(2) {
			ceiling, revoked := s.With(other).Revoke(1, rangeID, 3)
			require.True(t, revoked)
			require.Equal(t, hlc.Timestamp(1000), ceiling)
		}
		for _, step := range []struct{ heeded, listed int }{{0, 2}, {0, 2}, {1, 1}, {0, 1}, {2, 0}} {
			answer := s.answerTo(&wire.PermitRequest{Epoch: 1, Heeded: uint64(step.heeded)})
			require.Len(t, answer.Revoked, step.listed)
			require.True(t, step.listed == 0 || answer.Revoked[step.listed-1].Range == 1)
		}
	})
}

func TestOneStallDoesNotLengthenPermits(t *testing.T) {
	withStore(t, func(s *store) {
		lengthAfter := func(trip time.Duration) time.Duration {
			time.Sleep(time.Second)
			r := s.Rider(other).Request
			time.Sleep(trip)
			s.Receive(other, &wire.PermitNote{Answer: &wire.PermitAnswer{Epoch: r.Epoch, Sent: r.Sent, Length: r.Length}}, false)
			require.Less(t, s.With(other).Permit().Until, time.Duration(r.Sent+r.Length), "it counts from the request, on a slower clock")
			return s.With(other).length()
		}
		require.Equal(t, shortest, lengthAfter(time.Millisecond))
		require.Equal(t, shortest, lengthAfter(200*time.Millisecond))
		require.Equal(t, trips*100*time.Millisecond, lengthAfter(100*time.Millisecond))
		require.InDelta(t, trips*highestPeak/2, lengthAfter(time.Millisecond), float64(time.Millisecond))
		time.Sleep(peakHalfLife)
		require.Equal(t, shortest, lengthAfter(time.Millisecond))
	})
}
