package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
)

// S12, in all of this file.

func TestStandbyOfACopyCannotFenceThePrimary(t *testing.T) {
	const copyURL = "s3://test/copy"
	primary := seeded(t, 1)
	primary.backUp()
	for _, name := range primary.objects("") {
		file, err := primary.store(chainURL).Get(t.Context(), name)
		require.NoError(t, err)
		require.NoError(t, primary.store(copyURL).Put(t.Context(), name, file))
	}
	standby := start(t, 1, primary.blobs)
	require.NoError(t, failureOf(standby.db.StartStandby(t.Context(), copyURL)))
	require.ErrorContains(t, standby.promoteBy(waybill.Takeover), "a copy of its backup")
	require.ErrorContains(t, standby.promoteBy(waybill.Switch), "no copy")
	require.NoError(t, standby.promoteBy(waybill.Unfenced))
}

func TestStandbyFencesThroughAnotherNameOfTheStorage(t *testing.T) {
	primary := seeded(t, 1)
	primary.backUp()
	standby := start(t, 1, primary.blobs)
	require.NoError(t, failureOf(standby.db.StartStandby(t.Context(), chainURL+"?endpoint=http://127.0.0.1:1"))) // The tests' storage passes over endpoints.
	primary.eventually("the primary's answer", func() bool {
		last, err := archive.LastWord(t.Context(), primary.store(chainURL), nil)
		return err == nil && last.Kind == chainpb.Word_ALIVE
	})
	primary.Stop(0)
	require.NoError(t, standby.promoteBy(waybill.Takeover))
}
