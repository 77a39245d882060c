package clustertime

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const worldEpoch = hlc.Timestamp(1_700_000_000 * time.Second)

// A questioner is one store, of whose cluster only referees' readings are simulated.
type questioner struct {
	*Keeper
	members []wire.StoreID
	// peers share ranges with it, and are never heard.
	peers []wire.StoreID
	// silent are the members that do not answer as referees.
	silent []wire.StoreID
	mono   time.Duration
}

func newQuestioner(node, nodes uint32) *questioner {
	q := &questioner{}
	for n := range nodes {
		q.members = append(q.members, wire.NewStoreID(n+1, 0))
	}
	q.Keeper = NewKeeper(q.members[node-1], q, Kept{})
	return q
}

func (q *questioner) PeerCount() int    { return len(q.peers) }
func (q *questioner) PeerAt(i int) Peer { return q.Peer(q.peers[i]) }
func (q *questioner) Solo() bool        { return false }
func (q *questioner) Settled() bool     { return true }

func (q *questioner) Peer(id wire.StoreID) Peer {
	return Peer{Store: id, Wanted: slices.Contains(q.peers, id)}
}

// hearReferee does what a store does with a reading.
func (q *questioner) hearReferee(now Instant, id wire.StoreID, sent time.Duration, r *wire.ClockReading) {
	q.HearReferee(now, id, sent, r)
	q.Judge(now)
	if behind := q.Weigh(now); behind {
		q.BeginWrite(now)
		q.Synced()
	}
}

func (q *questioner) now() Instant {
	wall := hlc.Add(worldEpoch, q.mono)
	return Instant{Mono: q.mono, Wall: wall, Clock: wall}
}

// vet stands for the word of a majority of all members.
func (q *questioner) vet() { q.bound.vetted = hlc.Add(worldEpoch, Period) }

// hear has the referees answer for a while, with clocks that are off as ahead says. It returns how many there are then.
func (q *questioner) hear(d time.Duration, ahead func(wire.StoreID) time.Duration) (referees int) {
	for end := q.mono + d; q.mono < end; q.mono += time.Second {
		now := q.now()
		now.Wall, now.Clock = hlc.Add(now.Wall, ahead(q.self)), hlc.Add(now.Clock, ahead(q.self))
		q.agreedCeiling(now) // A tick may come before the next choice.
		ids := q.ChooseReferees(now, q.members)
		for _, id := range ids {
			if slices.Contains(q.silent, id) {
				continue
			}
			wall := hlc.Add(q.now().Wall, ahead(id))
			q.hearReferee(now, id, now.Mono, &wire.ClockReading{Wall: wall, Ceiling: hlc.Add(wall, Period)})
		}
		referees = len(ids)
	}
	return referees
}

// only has the first few stores of the questioner's ring off by so much, beginning with itself.
func (q *questioner) only(n int, off time.Duration) func(wire.StoreID) time.Duration {
	wrong := append([]wire.StoreID{q.self}, inRingOrder(q.self, q.members)...)[:n]
	return func(id wire.StoreID) time.Duration {
		if slices.Contains(wrong, id) {
			return off
		}
		return 0
	}
}

// confirmedAhead returns how far the confirmed time is ahead of the right one.
func (q *questioner) confirmedAhead() time.Duration {
	return time.Duration(q.bound.confirmedAt(q.mono) - hlc.Add(q.now().Wall, Period))
}

func TestNoMinorityOfAllMembersMovesTheTime(t *testing.T) {
	for _, wrong := range []int{7, 12, 59} {
		for _, off := range []time.Duration{2 * time.Hour, 5 * time.Second, -2 * time.Hour} {
			for _, running := range []time.Duration{0, time.Minute} {
				q := newQuestioner(1, 120)
				q.hear(running, q.only(0, 0))
				q.hear(time.Minute, q.only(wrong, off))
				require.Zero(t, q.confirmedAhead(), "%d are %v off after %v", wrong, off, running)
				require.False(t, q.clockOK)
				require.Equal(t, compared+1, q.hear(3*time.Second, q.only(0, 0)))
				require.Less(t, q.bound.at(q.mono), hlc.Add(q.now().Wall, Period+time.Second))
			}
		}
	}
}

func TestSampleAloneConfirmsNoLeapHoweverSmall(t *testing.T) {
	q := newQuestioner(1, 120)
	q.hear(time.Minute, q.only(0, 0))
	now := q.now()
	for _, w := range q.referees.chosen {
		q.hearReferee(now, w.id, now.Mono, &wire.ClockReading{Wall: now.Wall, Ceiling: hlc.Add(now.Wall, Period+5*time.Second)})
	}
	require.LessOrEqual(t, q.confirmedAhead(), hlc.MaxOffset)
}

func TestEachOfAThousandStoresAsksTwelveAndIsAskedByTwelve(t *testing.T) {
	asked := map[wire.StoreID]int{}
	for n := range uint32(1000) {
		q := newQuestioner(n+1, 1000)
		q.vet()
		for _, id := range q.ChooseReferees(q.now(), q.members) {
			asked[id]++
		}
	}
	require.Len(t, asked, 1000)
	for _, times := range asked {
		require.Equal(t, compared+1, times)
	}
}

func TestRefereesOnlyMakeUpForMissingPeers(t *testing.T) {
	q := newQuestioner(1, 100)
	q.vet()
	for peers := range compared + 2 {
		q.peers = q.members[1 : 1+peers]
		require.Len(t, q.ChooseReferees(q.now(), q.members), max(compared-peers, 0)+1, "one more roves")
	}
}

func TestClockFarFromTheMajoritysIsNotPassedOnAsConfirmed(t *testing.T) {
	q := newQuestioner(1, 3)
	q.hear(time.Second, q.only(0, 0))
	for skew, want := range map[time.Duration]bool{0: true, time.Second: false, -time.Hour: false} {
		now := q.now()
		now.Wall, now.Clock = hlc.Add(now.Wall, skew), hlc.Add(now.Clock, skew)
		require.Equal(t, want, q.OwnReading(now).Confirmed, "%v off", skew)
	}
}
