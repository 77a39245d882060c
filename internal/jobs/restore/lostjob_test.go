package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

func TestImportThatTheClusterLostWholeIsNotUndecidedForEver(t *testing.T) {
	c := start(t, 1, blobtest.NewMemory().Faulty, withServer).served()
	saved := c.coldCopy()
	id := c.hold(numbered("m/", 20, 1, "imported"))
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportUndecided}, c.states(id))
	c.putBack(saved)
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportLost}, c.states(id))
}
