package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

func TestImportsAreListedThoughTheNewestChainIsNarrow(t *testing.T) {
	t.Parallel()
	s := startServed(t)
	id := s.hold(state{"b/1": "imported"})
	s.link(waybill.BackupOptions{})
	s.link(waybill.BackupOptions{Full: true, Span: new(waybill.Prefix("a/"))})
	require.Equal(t, []waybill.ImportState{waybill.ImportUndecided}, s.states(id))
}
