package model

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var large = flag.Bool("large", false, "also search the scenes that take minutes and gigabytes")

var three, five, fiveInThreeZones = []uint8{0, 1, 2}, []uint8{0, 1, 2, 3, 4}, []uint8{0, 0, 1, 1, 2}

func TestNoHistoryBreaksAPromise(t *testing.T) {
	for name, c := range map[string]struct {
		scene
		large bool
	}{
		"three voters, hedges, one holder, a restart": {scene{zones: three, offices: 1, restarts: 1, hedges: true, permits: true}, false},
		"three voters, hedges":                        {scene{zones: three, offices: 2, hedges: true, permits: true}, true},
		"three voters, ceilings, two restarts":        {scene{zones: three, offices: 2, restarts: 2, permits: true, ceilings: true}, false},
		"three voters, two elections, a restart":      {scene{zones: three, offices: 3, restarts: 1, permits: true}, false},
		"three voters, hedges, a restart":             {scene{zones: three, offices: 2, restarts: 1, hedges: true, permits: true}, true},
		"five voters, a restart":                      {scene{zones: five, offices: 2, restarts: 1, permits: true}, true},
		"five voters, ceilings":                       {scene{zones: five, offices: 2, permits: true, ceilings: true}, true},
		"five voters, hedges, one holder, a restart":  {scene{zones: five, offices: 1, restarts: 1, hedges: true, permits: true}, true},
		"five voters, an old zone":                    {scene{zones: fiveInThreeZones, offices: 2, restarts: 2, onlyOld: true, permits: true}, true},
	} {
		if c.large && !*large {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := world{scene: c.scene}
			found := w.search(deepestFirst)
			t.Log(found.states, "states")
			require.Zero(t, found.broken, "%v: %s", found.broken, found.history)
			require.True(t, found.played["commits in"] && found.played["acquires"] == (c.offices > 1) && found.played["answers"] == c.hedges && found.played["is vouched for by"] == (c.restarts > 0), "the search is idle")
		})
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for without, c := range map[rule]struct {
		scene
		want breach
	}{
		askMajority:      {scene{zones: three, offices: 1, hedges: true}, staleRead},
		onlySure:         {scene{zones: three, offices: 1, restarts: 1, hedges: true}, staleRead},
		showOnlyAged:     {scene{zones: three, offices: 1, hedges: true}, staleRead},
		vouchCaughtUp:    {scene{zones: three, offices: 2, restarts: 1, hedges: true}, lostWrite},
		waitOutPermit:    {scene{zones: three, offices: 2, permits: true}, staleRead},
		listRevocations:  {scene{zones: three, offices: 2, permits: true}, staleRead},
		permitCeiling:    {scene{zones: three, offices: 2, permits: true, ceilings: true}, writeBeneathRead},
		vouchWithCeiling: {scene{zones: three, offices: 2, restarts: 1, permits: true, ceilings: true}, writeBeneathRead},
		vouchByPermit:    {scene{zones: three, offices: 2, restarts: 1, permits: true}, lostWrite},
		dropOldVotes:     {scene{zones: five, offices: 2, restarts: 1}, lostWrite},
		doubtByZone:      {scene{zones: fiveInThreeZones, offices: 2, restarts: 2, onlyOld: true}, lostWrite},
	} {
		if without == doubtByZone && !*large {
			continue
		}
		t.Run(string(without), func(t *testing.T) {
			t.Parallel()
			w := world{c.scene, without}
			found := w.search(nearestFirst)
			t.Log(found.states, "states:", found.history)
			require.Equal(t, c.want.String(), found.broken.String())
		})
	}
}
