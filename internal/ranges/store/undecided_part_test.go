package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

func TestImportDoesNotWaitForAPartOfOtherKeys(t *testing.T) {
	if known.Issue(t, "An undecided transaction holds up imports and restores of other keys in its ranges") {
		return
	}
	Run(t, 3, func(c *Cluster) {
		part := preparePut("x", "mine")
		c.Must(part)
		l := beginLoad(c, 1, "imported", wire.ImportStep_FAIL)
		ingested := c.Start(c.Route("m").Holder, l.ingestRequest("m"))
		time.Sleep(50 * time.Millisecond)
		answered := len(ingested) > 0
		resolveAt(c, part, 0)
		require.NoError(t, (<-ingested).Err())
		require.True(t, answered, "the import waited for the part's outcome")
	})
}
