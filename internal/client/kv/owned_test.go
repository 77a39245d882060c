package kv_test

import (
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// The slices that the client returns are the caller's: a stream goes on as it would have, whatever becomes of them.
func TestChangingARowChangesNoOther(t *testing.T) {
	f := start(t, 1, []string{"b"}, tinyPages)
	since := f.put("a", "", "b", "")
	for range 3 {
		f.put("a", strings.Repeat("a", 64), "b", strings.Repeat("b", 64), "c", "c")
	}
	spoil := func(rows iter.Seq2[waybill.Row, error]) iter.Seq2[waybill.Row, error] {
		return func(yield func(waybill.Row, error) bool) {
			for row, err := range rows {
				if !yield(row, err) {
					return
				}
				for _, b := range [][]byte{row.Key[:cap(row.Key)], row.Value[:cap(row.Value)]} {
					copy(b, strings.Repeat("a", len(b)))
				}
			}
		}
	}
	tx := f.Begin(f.ctx)
	defer tx.Rollback()
	require.NoError(t, tx.Put([]byte("bb"), []byte("own")))
	for name, rows := range map[string]iter.Seq2[waybill.Row, error]{
		"history":              f.History(f.ctx, []byte("b")),
		"scan":                 f.Scan(f.ctx, waybill.Span{}),
		"reverse scan":         f.Scan(f.ctx, waybill.Span{}, waybill.Reverse()),
		"a transaction's scan": tx.Scan(waybill.Span{}),
		"changes": func(yield func(waybill.Row, error) bool) {
			for event, err := range f.Changes(f.ctx, waybill.Span{}, since, 0) {
				if event.Resolved == 0 && !yield(event.Row, err) {
					return
				}
			}
		},
		"ranges": func(yield func(waybill.Row, error) bool) {
			for r, err := range f.Ranges(f.ctx, waybill.Span{}) {
				if !yield(waybill.Row{Key: r.Span.From, Value: r.Span.To}, err) {
					return
				}
			}
		},
	} {
		want := f.all(rows)
		require.Greater(t, len(want), 1, name)
		require.Equal(t, want, f.all(spoil(rows)), name)
	}
}
