package restore_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

func TestImportThatTheClusterLostWholeIsNotUndecidedForEver(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty, withServer).served()
	saved := c.coldCopy()
	id := c.hold(numbered("m/", 20, 1, "imported"))
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportUndecided}, c.states(id))
	c.putBack(saved)
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportLost}, c.states(id))
}

// A link lists the imports as they are after its exports, which may be long after its end.
func TestImportThatOnlyASlowLinkOfTheOlderChainListsIsNotLost(t *testing.T) {
	c := start(t, 1, blobtest.NewFaulty(blob.Open)).served()
	c.link(waybill.BackupOptions{})
	c.write(state{"k": "for the slow link"})
	slow := c.holdFirst(func(call blobtest.Call) bool { return strings.HasSuffix(call.Name, ".pack") })
	backup, err := c.db.StartBackup(t.Context(), c.url, waybill.BackupOptions{})
	require.NoError(t, err)
	slow.await(t)
	c.link(waybill.BackupOptions{Full: true})
	id := c.hold(numbered("m/", 20, 1, "imported"))
	slow.open()
	late, err := c.db.WaitBackup(t.Context(), backup, nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, late.Chain)
	require.Equal(t, []waybill.ImportState{waybill.ImportUndecided}, c.states(id))
}
