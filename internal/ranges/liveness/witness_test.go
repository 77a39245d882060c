package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A questioner is one machine, of whose cluster only witnesses' readings are simulated.
type questioner struct {
	*machine
	members []wire.StoreID
	mono    time.Duration
}

func newQuestioner(t *testing.T, node, nodes uint32) *questioner {
	q := &questioner{}
	for n := range nodes {
		q.members = append(q.members, wire.NewStoreID(n+1, 0))
	}
	var err error
	q.machine, err = newMachine(q.members[node-1], func(string) []byte { return nil }, 0, 1)
	require.NoError(t, err)
	return q
}

func (q *questioner) now() instant {
	wall := hlc.Add(worldEpoch, q.mono)
	return instant{mono: q.mono, wall: wall, clock: wall}
}

// listen has the first few witnesses answer for a while, and returns how many clocks count then.
func (q *questioner) listen(d time.Duration, answering int) (all int) {
	for end := q.mono + d; q.mono < end; q.mono += time.Second {
		now := q.now()
		for _, id := range q.chooseWitnesses(now, q.members)[:answering] {
			q.hearWitness(now, id, now.mono, &wire.ClockReading{Wall: now.wall, Ceiling: hlc.Add(now.wall, Period)})
		}
	}
	_, all = q.readings(q.now())
	return all
}

// vet stands for the word of a majority of all members.
func (q *questioner) vet() { q.bound.vetted = hlc.Add(worldEpoch, Period) }

// hear has all witnesses answer for a while, with clocks that are off as ahead says. It returns how many there are then.
func (q *questioner) hear(d time.Duration, ahead func(wire.StoreID) time.Duration) (witnesses int) {
	for end := q.mono + d; q.mono < end; q.mono += time.Second {
		now := q.now()
		now.wall, now.clock = hlc.Add(now.wall, ahead(q.self.id)), hlc.Add(now.clock, ahead(q.self.id))
		q.agreedCeiling(now) // A tick may come before the next choice.
		ids := q.chooseWitnesses(now, q.members)
		for _, id := range ids {
			wall := hlc.Add(q.now().wall, ahead(id))
			q.hearWitness(now, id, now.mono, &wire.ClockReading{Wall: wall, Ceiling: hlc.Add(wall, Period)})
		}
		witnesses = len(ids)
	}
	return witnesses
}

// only has the first few stores of the questioner's ring off by so much, beginning with itself.
func (q *questioner) only(n int, off time.Duration) func(wire.StoreID) time.Duration {
	wrong := append([]wire.StoreID{q.self.id}, inRingOrder(q.self.id, q.members)...)[:n]
	return func(id wire.StoreID) time.Duration {
		if slices.Contains(wrong, id) {
			return off
		}
		return 0
	}
}

// confirmedAhead returns how far the confirmed time is ahead of the right one.
func (q *questioner) confirmedAhead() time.Duration {
	return time.Duration(q.bound.confirmedAt(q.mono) - hlc.Add(q.now().wall, Period))
}

func TestNoMinorityOfAllMembersMovesTheTime(t *testing.T) {
	for _, wrong := range []int{7, 12, 59} {
		for _, off := range []time.Duration{2 * time.Hour, 5 * time.Second, -2 * time.Hour} {
			for _, running := range []time.Duration{0, time.Minute} {
				q := newQuestioner(t, 1, 120)
				q.hear(running, q.only(0, 0))
				q.hear(time.Minute, q.only(wrong, off))
				require.Zero(t, q.confirmedAhead(), "%d are %v off after %v", wrong, off, running)
				require.False(t, q.clockOK)
				require.Equal(t, compared+1, q.hear(3*time.Second, q.only(0, 0)))
				require.Less(t, q.bound.at(q.mono), hlc.Add(q.now().wall, Period+time.Second))
			}
		}
	}
}

func TestSampleAloneConfirmsNoLeapHoweverSmall(t *testing.T) {
	q := newQuestioner(t, 1, 120)
	q.hear(time.Minute, q.only(0, 0))
	now := q.now()
	for _, w := range q.bound.witnesses.chosen {
		q.hearWitness(now, w.id, now.mono, &wire.ClockReading{Wall: now.wall, Ceiling: hlc.Add(now.wall, Period+5*time.Second)})
	}
	require.LessOrEqual(t, q.confirmedAhead(), hlc.MaxOffset)
}

func TestMajorityOfAllMembersMovesTheTime(t *testing.T) {
	for _, off := range []time.Duration{2 * time.Hour, time.Second, -2 * time.Hour} {
		q := newQuestioner(t, 1, 120)
		q.hear(time.Minute, q.only(0, 0))
		require.Equal(t, compared+1, q.hear(majorityLeap+3*time.Second, q.only(120, off)))
		require.Equal(t, off, q.confirmedAhead())
	}
}

func TestRightClockAmongWrongOnesStaysInService(t *testing.T) {
	q := newQuestioner(t, 1, 120)
	q.hear(time.Minute, q.only(0, 0))
	others := func(id wire.StoreID) time.Duration {
		if id == q.self.id {
			return 0
		}
		return q.only(10, time.Hour)(id)
	}
	q.hear(time.Second, others)
	for range 30 {
		q.hear(time.Second, others)
		require.True(t, q.clockOK)
	}
}

// To the store, all clocks but those of its sample fall behind its monotonic one.
func TestSampleThatIsSlewedAsOneIsFoundOut(t *testing.T) {
	q := newQuestioner(t, 1, 120)
	q.hear(time.Minute, q.only(0, 0))
	slewed := q.only(compared+1, time.Second)
	q.hear(3*time.Second, func(id wire.StoreID) time.Duration { return slewed(id) - time.Second })
	require.False(t, q.clockOK)
	require.Equal(t, -time.Second, q.confirmedAhead())
}

func TestEachOfAThousandStoresAsksTwelveAndIsAskedByTwelve(t *testing.T) {
	asked := map[wire.StoreID]int{}
	for n := range uint32(1000) {
		q := newQuestioner(t, n+1, 1000)
		q.vet()
		for _, id := range q.chooseWitnesses(q.now(), q.members) {
			asked[id]++
		}
	}
	require.Len(t, asked, 1000)
	for _, times := range asked {
		require.Equal(t, compared+1, times)
	}
}

func TestWitnessesOnlyMakeUpForMissingPeers(t *testing.T) {
	q := newQuestioner(t, 1, 100)
	q.vet()
	for peers := range compared + 2 {
		q.want(q.now(), q.members[1:1+peers])
		require.Len(t, q.chooseWitnesses(q.now(), q.members), max(compared-peers, 0)+1, "one more roves")
	}
}

func TestSilentWitnessesStopCountingSoonOnlyBesideAMajority(t *testing.T) {
	q := newQuestioner(t, 1, 7)
	require.Equal(t, 7, q.listen(shortSilence/2, 3))
	require.Equal(t, 4, q.listen(shortSilence, 3))
	require.Equal(t, 7, q.listen(2*time.Second, 6), "they count again once they answer")
	require.Equal(t, 7, q.listen(longSilence-time.Minute, 2))
	require.Equal(t, 3, q.listen(2*time.Minute, 2))

	q = newQuestioner(t, 1, 7)
	require.Equal(t, 7, q.listen(2*longSilence, 2), "its clock was never agreed on")
}

func TestClockFarFromTheMajoritysIsNotPassedOnAsConfirmed(t *testing.T) {
	q := newQuestioner(t, 1, 3)
	q.listen(time.Second, 2)
	for skew, want := range map[time.Duration]bool{0: true, time.Second: false, -time.Hour: false} {
		now := q.now()
		now.wall, now.clock = hlc.Add(now.wall, skew), hlc.Add(now.clock, skew)
		_, confirmed, _ := q.ownReading(now)
		require.Equal(t, want, confirmed, "%v off", skew)
	}
}
