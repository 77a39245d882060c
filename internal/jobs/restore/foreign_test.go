package restore_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/test/known"
)

// S11, in all of this file. Each test shows a timestamp that is taken for one of the cluster's present history.

func (c *cluster) takeOver(ctx context.Context) {
	require.NoError(c.t, failureOf(c.db.StartStandby(ctx, chainURL)))
	require.NoError(c.t, failureOf(c.db.PromoteStandby(ctx, waybill.PromoteOptions{})))
}

func TestFeedTakesNoLaterTimeOfTheOldPrimary(t *testing.T) {
	if known.Issue(t, "A cluster that replaces another can take that one's timestamps for its own", `the feed has passed over a write`) {
		return
	}
	primary := seeded(t, 1)
	primary.backUp()
	c := start(t, 1, primary.blobs)
	c.takeOver(t.Context())
	c.write(state{"missed": "v"})
	_, err := c.resume(primary.now("").at)
	require.Error(t, err, "the feed has passed over a write")
}

func TestRestoredClusterTakesNoReadOfTheOldOne(t *testing.T) {
	if known.Issue(t, "A cluster that replaces another can take that one's timestamps for its own", `the commit has overwritten a write`) {
		return
	}
	old := seeded(t, 1)
	old.backUp()
	c := start(t, 1, old.blobs)
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest})
	c.write(state{"sum": "500"})
	body := fmt.Sprintf(`{"read_timestamp":"%s","reads":[{"key":"sum"}],"then":[{"put":{"key":"sum","value":"1"}}]}`, old.now("").at)
	txn, err := apijson.ReadTxn(strings.NewReader(body))
	require.NoError(t, err)
	require.Error(t, failureOf(c.db.Exec(t.Context(), (*waybill.Txn)(txn))), "the commit has overwritten a write")
}

func TestEmptyClustersReadAtALinksEndKeepsItsAnswer(t *testing.T) {
	t.Parallel()
	if known.Issue(t, "An empty cluster's read as of exactly a link's end changes when it becomes a standby", `the past has changed`) {
		return
	}
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	primary := start(t, 1, c.blobs)
	primary.write(state{"k": "v"})
	then := c.db.AsOf(primary.backUp().End)
	require.ErrorIs(t, failureOf(then.Get(t.Context(), []byte("k"))), waybill.ErrNotFound)
	c.takeOver(t.Context())
	require.Error(t, failureOf(then.Get(t.Context(), []byte("k"))), "the past has changed")
}

func TestOldPrimaryTakesNoWritesAfterAPromotion(t *testing.T) {
	if known.Issue(t, "An old primary takes writes after its standby's promotion", `the promoted cluster lacks this write`) {
		return
	}
	primary := seeded(t, 1)
	primary.backUp()
	start(t, 1, primary.blobs).takeOver(t.Context())
	require.Error(t, failureOf(primary.db.Put(t.Context(), []byte("k"), nil)), "the promoted cluster lacks this write")
}

func TestOpenTransactionCommitsOnNoReadThatWasPutBack(t *testing.T) {
	c := seeded(t, 1)
	saved := c.copyDisks(0)
	c.write(state{"stock": "100"})
	tx := c.db.Begin(c.patience())
	require.NoError(t, failureOf(tx.Get([]byte("stock"))))
	c.putBack(saved)
	require.NoError(t, tx.Put([]byte("stock"), []byte("99")))
	require.Error(t, failureOf(tx.Commit()), "the commit rests on a lost read")
}
