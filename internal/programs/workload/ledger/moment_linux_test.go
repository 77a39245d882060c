package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharesOfOneMachineCatchAReadThatIsStaleByAMoment(t *testing.T) {
	for name, c := range map[string]struct{ ahead, writer, reader int }{
		"the writer's notes come first":   {0, 0, 1},
		"the reader's notes come first":   {0, 1, 0},
		"the writer is in the next round": {1, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			all := newShares(t, Mixes()[0])
			var sent [][]Notes
			for _, b := range all[:c.ahead] {
				sent = append(sent, b.mail.collect(false))
			}
			all[c.writer].send(post)
			time.Sleep(clock.latest - clock.earliest + 1) // The clock orders nothing closer.
			all[0].store.readLag = 1
			all[c.reader].send(track)
			all.endRound(sent, false)
			all.endRound(nil, false)
			all.endRound(nil, true)
			require.Contains(t, all[0].found()+all[1].found()+all[2].found(), "stale read")
		})
	}
}

func TestMomentsOfDifferentMachinesHaveNoOrder(t *testing.T) {
	require.True(t, Moment{7, 1}.before(Moment{7, 2}))
	require.False(t, Moment{7, 1}.before(Moment{8, 2}))
	require.False(t, Moment{0, 1}.before(Moment{0, 2}))
}
