package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

const firstRun, secondRun = 1 << 32, 2 << 32

// restarted returns a store whose position 100 is in question, and whose first run ended at some position.
func restarted(end uint64, saw ...*wire.RecordedLineage_Peer) *suspect {
	return &suspect{
		positions: []*wire.Reached{{Incarnation: firstRun, Position: 100}},
		row:       &wire.RecordedLineage{Runs: []*wire.LogPosition{{Incarnation: firstRun, Position: end}, {Incarnation: secondRun, Position: 200}}, Peers: saw},
	}
}

func sawSecond(run, in uint64) *wire.RecordedLineage_Peer {
	return &wire.RecordedLineage_Peer{Store: 2, Incarnation: run, SeenIn: in}
}

// F5. The first store's disk was put back.
func TestOldDiskIsExcusedOnlyByPeersThatOutlastedIt(t *testing.T) {
	unrecorded := &suspect{positions: restarted(0).positions}
	sole := restarted(99, sawSecond(firstRun, secondRun))
	sole.positions[0].Sole = true
	for name, c := range map[string]struct {
		all     suspects
		excused bool
	}{
		"the peer never stopped":                 {suspects{1: restarted(99, sawSecond(firstRun, secondRun)), 2: unrecorded}, true},
		"the peer restarted with all it had":     {suspects{1: restarted(99, sawSecond(secondRun, secondRun)), 2: restarted(100)}, true},
		"the peer went back afterwards":          {suspects{1: restarted(99, sawSecond(firstRun, secondRun)), 2: restarted(99)}, true},
		"the peer went back at the same time":    {suspects{1: restarted(99, sawSecond(secondRun, secondRun)), 2: restarted(99)}, false},
		"the peer restarted and left no row":     {suspects{1: restarted(99, sawSecond(secondRun, secondRun)), 2: unrecorded}, false},
		"the peer was seen only before the loss": {suspects{1: restarted(99, sawSecond(firstRun, firstRun)), 2: unrecorded}, false},
		"a third was not seen":                   {suspects{1: restarted(99, sawSecond(firstRun, secondRun)), 2: unrecorded, 3: unrecorded}, false},
		"it was an only voter":                   {suspects{1: sole, 2: unrecorded}, false},
	} {
		require.Equal(t, c.excused, len(c.all.healed([]wire.StoreID{1})) == 1, name)
	}
}
