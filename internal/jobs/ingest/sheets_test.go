package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestSheetsOfARangeThatHasSplitGoAsRows(t *testing.T) {
	s, declined := newScene(t, servertest.Start(t, 3)), probe.Count("restore_sheets_sent_again_as_rows")
	require.NoError(t, s.first.Begin(s.ctx, s.id, s.span, wire.ImportStep_RESERVE))
	w := s.first.NewSheetWriter(s.ctx, s.id, 200, 4)
	for i := range rowCount {
		require.NoError(t, w.Add(s.key(i), []byte("imported"), nil))
		if i == 20 {
			s.split(10)
		}
	}
	require.NoError(t, w.Close())
	require.Equal(t, declined+1, probe.Count("restore_sheets_sent_again_as_rows"))
	s.requireCommitted(s.commit(s.first))
}
