package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
)

// B10. The link is made as release c0f6c2cb made it. It has only some keys, and so no events that would show the promotion.
func TestClusterCondemnsAChainThatWasTakenAcrossItsPromotion(t *testing.T) {
	primary := seeded(t, 1)
	primary.backUp()
	const url = "s3://test/own"
	c, some := start(t, 1, primary.blobs), waybill.BackupOptions{Span: new(waybill.Prefix("k/"))}
	empty, err := c.db.Backup(t.Context(), url, some)
	require.NoError(t, err)
	_, err = c.db.StartStandby(t.Context(), chainURL)
	require.NoError(t, err)
	_, err = c.db.PromoteStandby(t.Context(), waybill.PromoteOptions{})
	require.NoError(t, err)

	store := c.store(url)
	catalog, err := archive.Load(t.Context(), store)
	require.NoError(t, err)
	across, err := catalog.Draft(catalog[0].Last().Cluster, nil, false)
	require.NoError(t, err)
	across.Job, across.End, across.Witnessed = 7, uint64(c.now("").at), true
	_, err = archive.Publish(t.Context(), store, across)
	require.NoError(t, err)

	_, err = c.db.Restore(t.Context(), url, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("~")})
	require.ErrorIs(t, err, waybill.ErrDamaged)

	next, err := c.db.Backup(t.Context(), url, waybill.BackupOptions{})
	require.NoError(t, err)
	require.Equal(t, empty.Chain+1, next.Chain)
	for range 2 {
		_, err = archive.Verify(t.Context(), store)
		require.ErrorContains(t, err, "lacks rows that the cluster got as a standby")
	}
	require.Equal(t, primary.record, primary.restored(url, waybill.Latest))
}
