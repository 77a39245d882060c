package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
)

func appendSheet(block []byte, codec sheet.Codec, versions ...rows.Entry) []byte {
	var b sheet.Builder
	for _, e := range versions {
		b.Add(&e)
	}
	return b.AppendTo(block, sheet.Snappy, codec)
}

func TestTableOfSheetsHoldsWhatATableOfTheirLiveRowsDoes(t *testing.T) {
	const at, id = 50, 7
	var sheets, live []byte
	for n := range 300 {
		var versions []rows.Entry
		for i := range 1 + n%9 {
			e := rows.Entry{Key: keys.User(fmt.Appendf(nil, "%03d/%d", n, i)), Value: bytes.Repeat([]byte{byte(n)}, i*20), Timestamp: 9, Import: 3, Deleted: i%4 == 3}
			if n%3 == 0 && i%2 == 0 {
				e.Author = []byte("billing")
			}
			if !e.Deleted {
				live = rows.Append(live, rows.Entry{Key: e.Key, Value: e.Value, Author: e.Author})
			}
			versions = append(versions, e, rows.Entry{Key: e.Key, Value: []byte("older"), Timestamp: 8})
		}
		sheets = appendSheet(sheets, sheet.Codec(n%2), versions...)
	}
	stored := func(table func(*Engine) ([]byte, error)) (all []byte) {
		e := open(t)
		content, err := table(e)
		require.NoError(t, err)
		require.NoError(t, e.IngestTable(content, "", keys.Users))
		committed := func(uint64) hlc.Timestamp { return at }
		page, err := e.Export(keys.Users, ExportOptions{End: at, Authors: true, Outcomes: committed})
		require.NoError(t, err)
		require.Nil(t, page.Resume)
		existing, err := e.Existing(live, committed)
		require.NoError(t, err)
		return fmt.Appendf(page.Block, "%q", existing)
	}
	want := stored(func(e *Engine) ([]byte, error) { return e.Table(live, at, id) })
	require.Greater(t, len(want), len(live))
	require.Equal(t, want, stored(func(e *Engine) ([]byte, error) { return e.TableOfSheets(nil, sheets, keys.Users, at, id) }))
}

// Every replica would fail on such a table.
func TestSheetsThatNoTableMayHoldAreInvalid(t *testing.T) {
	row := func(key string, valueBytes int) rows.Entry {
		return rows.Entry{Key: keys.User([]byte(key)), Value: make([]byte, valueBytes)}
	}
	e, first := open(t), appendSheet(nil, sheet.Snappy, row("m", 1))
	for name, second := range map[string][]byte{
		"a key again":     first,
		"a lower key":     appendSheet(nil, sheet.Snappy, row("c", 1)),
		"beyond the span": appendSheet(nil, sheet.Snappy, row("n", 1), row("z", 1)),
		"a long key":      appendSheet(nil, sheet.Snappy, row("n"+string(make([]byte, api.MaxKeyBytes)), 1)),
		"a long value":    appendSheet(nil, sheet.Snappy, row("n", 2*api.MaxValueBytes)),
		"zstd":            appendSheet(nil, sheet.Zstd, row("n", 500)),
		"no live row":     appendSheet(nil, sheet.Snappy, rows.Entry{Key: keys.User([]byte("n")), Deleted: true}),
	} {
		_, err := e.TableOfSheets(nil, append(bytes.Clone(first), second...), keys.UserSpan([]byte("b"), []byte("y")), 5, 7)
		require.ErrorIs(t, err, errBadSheets, name)
	}
}
