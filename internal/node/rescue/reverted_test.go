package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// X7: a revert leaves the outcomes alone, so the range of the own IDs has missed nothing though it has been idle since.
func TestRevertOfAllKeysIsNotTakenForARestore(t *testing.T) {
	c := start(t, 3)
	c.stopThird()
	kept, undone := c.pay(0), c.pay(1)
	require.Equal(t, 1, must(c.db.Revert(source.Force(c.ctx), waybill.Span{}, kept)).Deletes)
	want := c.sum()

	plan := c.planFor(2, 3)
	require.NoError(t, plan.ChoosePartial(false))
	c.startNode1With(plan)
	require.Equal(t, undone, c.pay(1), "its outcome stands")
	require.Equal(t, want, c.sum())
}
