package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
)

// B15, here and below.
func TestRestoreIsProvenWhereALinkHasTheFingerprintOfItsState(t *testing.T) {
	c := seeded(t, 3)
	c.write(numbered("k/", 200, 3, "newer"))
	c.write(numbered("k/", 200, 7, ""))
	full, empty := c.backUp(), c.backUp()
	c.write(state{"k/001": "changed"})
	changed := c.backUp()
	for at, proven := range map[waybill.Timestamp]bool{full.End: true, empty.End: true, full.End - 1: false, changed.End: false} {
		require.Equal(t, proven, c.restore(waybill.RestoreOptions{AsOf: at, IntoPrefix: []byte("~"), DryRun: true}).Proven)
	}
	heir := start(t, 1, c.blobs)
	require.False(t, heir.restore(waybill.RestoreOptions{AsOf: full.End, Span: new(waybill.Prefix("k/1")), DryRun: true}).Proven)
	require.True(t, heir.restore(waybill.RestoreOptions{AsOf: full.End}).Proven)
}

func TestLinkThatLacksRowsFailsItsRestoreAndItsVerification(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	url := c.doctor("s3://backups/doctored", func(m *chainpb.Manifest) { m.Root = m.Root[:len(m.Root)-1] })
	heir := start(t, 1, c.blobs)
	for _, prefix := range []string{"", "~"} {
		_, err := heir.db.Restore(t.Context(), url, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte(prefix)})
		require.ErrorIs(t, err, waybill.ErrDamaged)
		require.ErrorContains(t, err, "the cluster had 200")
		require.Empty(t, heir.scan(""))
	}
	_, err := archive.Verify(t.Context(), c.store(url))
	require.ErrorIs(t, err, waybill.ErrDamaged)
	require.ErrorContains(t, err, "the cluster had 200")
}
