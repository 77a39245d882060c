package rescue_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// An import's rows are stored before its commit, which writes none.
func TestReportedLastWriteCoversAnImportThatIsKept(t *testing.T) {
	c := startWithFirstHolding(t)
	committed := must(c.db.CommitImport(c.ctx, c.holdImport("kept")))

	ranges := slices.DeleteFunc(c.planFor(2, 3).Report().Ranges, func(r *api.RecoveredRange) bool { return r.System })
	require.Len(t, ranges, 1)
	require.GreaterOrEqual(t, ranges[0].LastWrite, uint64(committed))
}
