package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/known"
)

// These are the readings of a node that stayed swamped for five minutes (bug 3102). Its CPU went to calls that waited, so it
// served ever less, and balance took no work from it either.
func TestNodeThatStaysSwampedGivesItsLeasesAway(t *testing.T) {
	if known.Issue(t, "A node that a failover overloads can stay overloaded", "it keeps its leases") {
		return
	}
	c := newCluster(0, 1, 2, 0, 1, 2)
	for _, n := range c.nodes {
		n.Cores = 3
	}
	swamped := c.nodes[0]
	swamped.Late, swamped.Cores = 39*ms, 5.3
	c.run(5 * time.Minute)
	require.True(t, swamped.verdict.Slow(), "it keeps its leases")
}
