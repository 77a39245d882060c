package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/known"
)

// Node 1 is asked. Node 3 reaches both others, and could tell it that node 2 runs.
func TestStatusCallsNoZoneDownForOneCutLink(t *testing.T) {
	if known.Issue(t, "`status` takes a cut link for a zone that is down", "a running zone is called down") {
		return
	}
	inThreeZones := func(s stage) {
		s.placeByHand()
		for i, zone := range []string{"a", "b", "c"} {
			s.machines[i].zone = zone
		}
	}
	onPreparedStage(t, 3, inThreeZones, func(s stage) {
		defer s.network.block(s.pathsBetween(1, 2))()
		defer s.network.block(append(s.pathsToClients(s.node(2)), s.pathsToClients(s.node(3))...))()
		time.Sleep(20 * time.Second)
		require.NotContains(s.t, fmt.Sprint(s.status().Problems), `Zone "b" is down`, "a running zone is called down")
	})
}
