package cursor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tallowmere/waybill/api/wire"
)

func TestProofIsJudgedByLaterRuns(t *testing.T) {
	runs := func(life uint32, starts, random, position uint64, nodes ...uint32) (p Proof) {
		for _, node := range nodes {
			p.Add(&wire.Reached{Store: wire.NewStoreID(node, life), Incarnation: starts<<32 | random, Position: position})
		}
		return p
	}
	given := runs(0, 4, 7, 100, 1, 2, 3)
	restarted := runs(0, 5, 8, 500, 1, 2, 3)
	for name, c := range map[string]struct {
		later, ends Proof
		lost        bool
	}{
		"no restart":                   {runs(0, 4, 7, 50, 1, 2, 3), nil, false},
		"a power cut":                  {restarted, runs(0, 4, 7, 100, 1, 2, 3), false},
		"one old disk":                 {restarted, runs(0, 4, 7, 99, 1), false},
		"two old disks":                {restarted, runs(0, 4, 7, 99, 1, 2), true},
		"disks from before the run":    {runs(0, 4, 9, 500, 1, 2), nil, true},
		"disks from two runs before":   {runs(0, 3, 9, 500, 1, 2), nil, true},
		"one disk that was not heard":  {runs(0, 3, 9, 500, 1), nil, false},
		"all disks replaced":           {runs(1, 1, 9, 5, 1, 2, 3), nil, false},
		"an old and a replaced disk":   {runs(1, 1, 9, 5, 2), runs(0, 4, 7, 99, 1), true},
		"an old disk, since replaced":  {runs(1, 1, 9, 5, 1), runs(0, 4, 7, 99, 1), false},
		"a link of an earlier release": {nil, nil, false},
	} {
		assert.Equal(t, c.lost, given.LostBy(Link{c.later, c.ends, 20}, 10), name)
	}

	// A scan of the past gives a cursor whose runs began after the link that covers its time.
	assert.False(t, given.HeardAt(30).LostBy(Link{Reached: runs(0, 3, 9, 500, 1, 2, 3), End: 20}, 10))
}
