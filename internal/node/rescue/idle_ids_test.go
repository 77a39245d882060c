package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/test/known"
)

// Bug 1329: an idle range's floor is as old as a lagging one's.
func TestIdleOwnIDsOfProtocol4CostAWholeRecoveryNothing(t *testing.T) {
	if known.Issue(t, "`recover --whole` of stores of protocol 4 can go back much too far", "idle own IDs have set the whole time") {
		return
	}
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(0)
	const founded = hlc.Timestamp(1)
	survey := c.survey(0)
	survey.ReceiptsFrom = hlc.Max // as in a store of protocol 4
	for _, r := range survey.Replicas {
		if r.Range().Span().Overlaps(keys.Txns) {
			r.Floor = founded
		}
	}
	require.Greater(t, c.plan([]*rescue.Survey{survey}, 2, 3).Whole, founded, "idle own IDs have set the whole time")
}
