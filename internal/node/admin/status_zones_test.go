package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/known"
)

// statusInZones judges four nodes, of which the first three have a range.
func statusInZones(zones ...string) *api.StatusResponse {
	f := healthy()
	f.nodes = append(f.nodes, &api.Node{Id: 4, Live: true})
	for i, zone := range zones {
		f.nodes[i].Zone = zone
	}
	return f.judge()
}

func TestRangeThatNeedlesslySharesAZoneIsNoted(t *testing.T) {
	notes := func(zones ...string) string { return strings.Join(statusInZones(zones...).Notes, "\n") }
	require.NotContains(t, notes(), "zone")
	require.NotContains(t, notes("a", "b", "c", "a"), "zone")
	require.NotContains(t, notes("a", "a", "b", "b"), "zone")
	require.Contains(t, notes("a", "a", "b", "c"), "One zone has most replicas of 1 range: range 7")
}

func TestRangeThatNeedlesslySharesAZoneIsUnhealthy(t *testing.T) {
	if known.Issue(t, "The status can be healthy while a range has two replicas in one zone") {
		return
	}
	require.NotEmpty(t, statusInZones("a", "a", "b", "c").Problems)
}
