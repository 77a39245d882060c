package ingest_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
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

// Bug 4044. Each sheet has one row, whose key a table has twice: in a block and in the index.
func TestBlockOfSheetsEndsAtTheSizeOfItsTable(t *testing.T) {
	s := newScene(t, servertest.Start(t, 3))
	require.NoError(t, s.first.Begin(s.ctx, s.id, s.span, wire.ImportStep_RESERVE))
	w := s.first.NewSheetWriter(s.ctx, s.id, 200, 16)
	for i := range rowCount {
		key := append(s.key(i), bytes.Repeat([]byte("L"), 4000)...)
		var builder sheet.Builder
		builder.Add(&rows.Entry{Key: key, Value: []byte("v"), Timestamp: 1})
		var one sheet.Sheet
		_, err := one.Cut(builder.AppendTo(nil, sheet.Zstd, sheet.Snappy))
		require.NoError(t, err)
		copied, err := w.Copy(&one)
		require.NoError(t, err)
		if !copied {
			require.NoError(t, w.Add(key, []byte("v"), nil))
		}
		unsent, blockBytes := w.Unsent()
		require.Less(t, blockBytes, rowCount*len(key), "the rows must fill several blocks")
		require.LessOrEqual(t, (unsent-1)*2*len(key), blockBytes)
	}
	require.NoError(t, w.Close())
}
