package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// Bug 2304, I9.
func TestAbortIsLeftForTheLastReleaseUntilTheUpgradeIsFinished(t *testing.T) {
	c := seeded(t, 1, beforeUpgrade)
	c.backUp()
	id := c.hold(state{"m/1": "v"})
	require.NoError(t, c.db.AbortImport(t.Context(), id))
	marker, err := c.store(chainURL).Get(t.Context(), fmt.Sprint("aborted/", id))
	require.NoError(t, err)
	var outcome chainpb.Outcome
	require.NoError(t, chain.Decode(marker, &outcome))
	require.EqualValues(t, id, outcome.Import)
	require.NotZero(t, outcome.GetAborted())
}
