package liveness

import (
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

func TestEachOfAThousandStoresAsksElevenAndIsAskedByEleven(t *testing.T) {
	asked := map[wire.StoreID]int{}
	for n := range uint32(1000) {
		q := newQuestioner(t, n+1, 1000)
		for _, id := range q.chooseWitnesses(q.now(), q.members) {
			asked[id]++
		}
	}
	require.Len(t, asked, 1000)
	for _, times := range asked {
		require.Equal(t, compared, times)
	}
}

func TestWitnessesOnlyMakeUpForMissingPeers(t *testing.T) {
	q := newQuestioner(t, 1, 100)
	for peers := range compared + 2 {
		q.want(q.now(), q.members[1:1+peers])
		require.Len(t, q.chooseWitnesses(q.now(), q.members), max(compared-peers, 0))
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
