package restore_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// undoInHalves does to ranges that lost nothing what `recover --whole` does: it takes a transaction back in two steps, and records
// the period. It returns a time at which half of the transaction shows.
func (c *cluster) undoInHalves() (whole, torn waybill.Timestamp) {
	whole = c.now("").at
	c.write(state{"pair/a": "v", "pair/b": "v"})
	c.write(state{"pair/a": ""})
	torn = c.now("").at
	c.write(state{"pair/b": ""})
	forfeit := &wire.Forfeit{After: uint64(whole), Until: uint64(c.now("").at), Undone: true}
	require.NoError(c.t, c.KV(0).Router().Each(c.t.Context(), keys.BackedUp, 1,
		func(span.Span) *wire.Request { return &wire.Request{OwnIds: &wire.OwnIDs{Forfeit: forfeit}} },
		func(span.Span, *wire.Response) error { return nil }))
	_, err := c.KV(0).Update(c.t.Context(), func(tx *kv.Tx) error {
		return tx.Put(keys.System("reverted", binary.BigEndian.AppendUint64(nil, uint64(whole))), nil)
	})
	require.NoError(c.t, err)
	return whole, torn
}

// standbyOf returns a standby that has applied a new link of the primary.
func standbyOf(primary *cluster) *cluster {
	c := start(primary.t, 1, primary.blobs)
	end := primary.backUp().End
	require.NoError(c.t, failureOf(c.db.StartStandby(c.t.Context(), chainURL)))
	c.awaitApplied(end)
	return c
}

func (c *cluster) awaitApplied(end waybill.Timestamp) {
	c.eventually("the link", func() bool {
		status, err := c.db.Standby(c.t.Context())
		return err == nil && status.Applied >= end
	})
}

// S11.
func TestStandbyShowsNoStateOfAPeriodThatItsPrimaryReverted(t *testing.T) {
	primary, pair := seeded(t, 1), waybill.Prefix("pair/")
	c := standbyOf(primary)
	whole, torn := primary.undoInHalves()
	primary.write(state{"pair/later": "v"})
	c.awaitApplied(primary.backUp().End)

	check := func() {
		assert.ErrorIs(t, failureOf(c.db.AsOf(torn).Fingerprint(t.Context(), pair)), waybill.ErrNotCovered)
		assert.ErrorIs(t, failureOf(c.db.AsOf(torn).Get(t.Context(), []byte("pair/b"))), waybill.ErrNotCovered)
		assert.ErrorIs(t, endOf(c.db.Changes(t.Context(), pair, whole, torn)), waybill.ErrNotCovered)
		assert.ErrorIs(t, failureOf(c.db.AsOf(whole).Get(t.Context(), []byte("pair/b"))), waybill.ErrNotFound)
		assert.Equal(t, primary.record, c.scan(""))
	}
	check()
	require.NoError(t, failureOf(c.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Drill})))
	c.split("pair/b")
	require.NoError(t, c.db.Merge(t.Context(), []byte("pair/b")))
	assert.ErrorIs(t, failureOf(c.db.Revert(t.Context(), pair, torn)), waybill.ErrNotCovered)
	check()
}

// S11, P7.
func TestNoFeedEndsInAPeriodThatARecoveryReverted(t *testing.T) {
	t.Parallel()
	c, pair := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open)), waybill.Prefix("pair/")
	c.backUp()
	whole, torn := c.undoInHalves()
	end := c.backUp().End
	files := c.auditorsCopy()

	assert.ErrorIs(t, endOf(c.db.Changes(t.Context(), pair, whole, torn)), waybill.ErrNotCovered)
	assert.ErrorIs(t, endOf(files.Changes(t.Context(), whole, torn, &pair)), waybill.ErrNotCovered)
	assert.NoError(t, endOf(c.db.Changes(t.Context(), pair, whole, end)), "the versions stay, for audits")
	assert.NoError(t, endOf(files.Changes(t.Context(), whole, end, &pair)))
}
