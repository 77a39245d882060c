package restore_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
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

// U3.
func TestChainTakesTheNewFormatOnlyOnceAllNodesReadIt(t *testing.T) {
	var old atomic.Bool
	c := seeded(t, 1, lastRelease(&old))
	nextVersion := func() uint32 {
		link := c.backUp()
		require.EqualValues(t, 1, link.Chain)
		file, err := c.store(chainURL).Get(t.Context(), chain.ID{Chain: 1, Link: link.Link}.ManifestName())
		require.NoError(t, err)
		return binary.BigEndian.Uint32(file[8:])
	}
	before := c.now("before the upgrade")
	require.EqualValues(t, 3, nextVersion())
	old.Store(false)
	c.Stop(0)
	c.Restart(0)
	c.write(state{"k/001": "changed"})
	after := c.now("after it")
	require.EqualValues(t, 4, nextVersion())
	c.requireRestores(before, after)

	behind := start(t, 1, c.blobs, lastRelease(new(atomic.Bool)))
	_, err := behind.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: after.at})
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.Nil(t, behind.restore(waybill.RestoreOptions{AsOf: before.at}).Setup)
}
