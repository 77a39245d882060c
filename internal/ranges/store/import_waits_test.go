package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

func TestImportDoesNotWaitForAStrandedPartBetweenItsKeys(t *testing.T) {
	if known.Issue(t, "An import waits for an undecided transaction that has none of its keys", "the import still waits") {
		return
	}
	Run(t, 3, func(c *Cluster) {
		defer strand(c, preparePut("k", "mine"))()
		time.Sleep(5 * time.Second)
		_, err := c.DoWithin(5*time.Second, beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingestRequest("m"))
		require.NoError(c.T, err, "the import still waits")
	})
}

func TestImportDoesNotWaitForAPartOutsideItsSpan(t *testing.T) {
	if known.Issue(t, "An import waits for an undecided transaction that has none of its keys", "the import has waited") {
		return
	}
	Run(t, 3, func(c *Cluster) {
		c.Must(preparePut("x", "mine"))
		prepared := time.Now()
		beginLoad(c, 1, "imported", wire.ImportStep_FAIL).ingest("m")
		require.Less(c.T, time.Since(prepared), 50*time.Millisecond, "the import has waited")
	})
}
