package driver

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/test/bubble"
)

// refusing gives so many rows of each scan, and fails it if there are more.
type refusing struct {
	keys  []string
	after int
	err   error
}

func (r refusing) Scan(_ context.Context, span waybill.Span, _ ...waybill.ScanOption) iter.Seq2[waybill.Row, error] {
	return func(yield func(waybill.Row, error) bool) {
		given := 0
		for _, key := range r.keys {
			if key < string(span.From) || key >= string(span.To) {
				continue
			}
			if given == r.after {
				yield(waybill.Row{}, r.err)
				return
			}
			given++
			if !yield(waybill.Row{Key: []byte(key)}, nil) {
				return
			}
		}
	}
}

func TestACheckOutlastsAnOverload(t *testing.T) {
	keys := []string{"p/", "p/a", "p/a\x00", "p/ab", "p/b", "p/c"}
	for name, c := range map[string]struct {
		source refusing
		want   []string
		err    error
	}{
		"each row comes once":    {refusing{keys, 1, waybill.ErrOverloaded}, []string{"a", "a\x00", "ab", "b"}, nil},
		"other errors are final": {refusing{keys, 1, waybill.ErrRefused}, []string{"a"}, waybill.ErrRefused},
		"the context ends it":    {refusing{keys, 0, waybill.ErrOverloaded}, nil, waybill.ErrOverloaded},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				var got []string
				err := Scanner(c.source, "p/")(ctx, []byte("a"), []byte("c"), func(row ledger.Row) { got = append(got, string(row.Key)) })
				require.ErrorIs(t, err, c.err)
				require.Equal(t, c.want, got)
			})
		})
	}
}
